#pragma once

#include "media/out/mp4/movie.h"

namespace framealign::media {

// A fragmented file, which plays at any length. This is all that is needed to continue one.
//
// Its header keeps room for sound that starts later, as boxes that readers skip.
struct Fragments {
  struct Track {
    int32_t id = 0;  // zero until the header has it
    int64_t first_dts = 0;
    FRAMEALIGN_FIELDS(id, first_dts)
  };
  struct Room {
    uint64_t offset = 0;
    uint32_t size = 0;
    FRAMEALIGN_FIELDS(offset, size)
  };
  struct Patch {
    uint64_t offset = 0;
    std::vector<std::byte> bytes;
  };
  struct Writes {
    std::vector<Patch> patches;  // first, each synced before the next; the file plays after any of them
    std::vector<std::byte> appended;
  };

  // Where the start of a file has eight bytes for its length, in its picture's ticks. They are zero at first.
  static std::optional<size_t> place_of_length(ByteView start);
  static constexpr size_t kLengthWithin = size_t{64} << 10;

  Result<Writes> next(Container container, const MovieLayout& layout, std::span<const Sample> samples);

  uint32_t count = 0;
  std::vector<Track> tracks = std::vector<Track>(kMaxTracks);
  Room for_tracks;    // of size 0 unless they share it, as in the files of earlier releases
  Room for_defaults;  // each track's, for its fragments
  FRAMEALIGN_FIELDS(count, tracks, for_tracks, for_defaults)

 private:
  Result<std::vector<std::byte>> mux(Container container, const MovieLayout& layout,
                                     std::span<const Sample> samples) const;
  std::vector<std::byte> with_room(ByteView file);
  void append_header(std::vector<std::byte>& out, ByteView moov);
  void append_sound_tracks(std::vector<std::byte>& out, const std::vector<ByteView>& boxes);
  Result<> add_to_header(ByteView header, int32_t id, std::vector<Patch>& patches);
};

}  // namespace framealign::media
