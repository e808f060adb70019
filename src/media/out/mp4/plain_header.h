#pragma once

#include "media/out/mp4/sample_tables.h"

namespace framealign::media {

// Makes the `moov` of a plain file from that of a fragmented one, and its fragments. The samples stay where they are.
class PlainHeader {
 public:
  explicit PlainHeader(std::vector<std::byte> fragmented_header);

  Result<> add_fragment(ByteView fragment, uint64_t offset, uint64_t file_bytes);
  Result<std::vector<std::byte>> finish();

 private:
  // Its times are in the movie's ticks, but for `hidden`.
  struct Edit {
    uint64_t delay = 0;
    uint64_t hidden = 0;
    uint64_t shown = 0;
  };

  SampleTable* table_of(ByteView track);
  Edit edit_of(ByteView track, const SampleTable& table) const;
  void write_track_part(ByteView box, const SampleTable& table, Edit edit, BoxWriter& out, size_t depth) const;

  std::vector<std::byte> header_;
  uint32_t movie_ticks_;                    // in a second
  std::map<uint64_t, SampleTable> tables_;  // by track id
};

}  // namespace framealign::media
