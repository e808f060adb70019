#pragma once

#include "base/files/descriptor.h"
#include "media/out/record/record_state.h"

namespace framealign::media {

// Ends each write of a recorded file, and says how to go on from there.
struct Mark {
  FileState file;
  ClusterTime noted_until{};  // only earlier releases set it
  uint64_t missing_pictures = 0;
  uint32_t reel = 0;
  Reel latest;                      // empty in the marks of earlier releases
  std::vector<PartContents> parts;  // that this write added to, with their latest frames
  std::vector<int64_t> counts;      // of each track's sound, for which `file` has no room here
  FRAMEALIGN_FIELDS(file, noted_until, missing_pictures, wire::kMayEnd, reel, latest, wire::kMayEnd, parts, counts)
};

void add_mark(std::vector<std::byte>& written, Mark mark);
Reel as_it_was(Reel written, const Mark& mark);  // when its reel made that mark, whose `latest` is not empty

// What a file holds from some place on.
struct Tail {
  std::optional<Mark> mark;  // the last that is whole, with all that was written with it
  int heads = 0;             // of fragments, whole, after that mark
  int bodies = 0;

  // Any more has no marks because an earlier release or another program wrote it.
  bool is_one_write_at_most() const { return bodies <= std::min(heads, 1); }
};

Result<Tail> read_tail(const Descriptor& file, uint64_t from, uint64_t until = UINT64_MAX);

}  // namespace framealign::media
