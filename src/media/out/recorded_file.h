#pragma once

#include <span>

#include "media/out/record_state.h"
#include "media/out/recording_folder.h"

// One camera's files on the disk. Each write ends in a mark, a box that readers skip, which says how to go on from
// there. So a file that is ahead of the checkpoint is continued, and nothing that it holds is ever cut off.
namespace framealign::media {

struct Mark {
  FileState file;
  ClusterTime noted_until{};  // as in the checkpoint
  uint64_t hole_frames = 0;
  FRAMEALIGN_FIELDS(file, noted_until, hole_frames)
};

// Appends and syncs. If that fails, the file is left as it was. A `length` of zero makes a new file.
Result<> append_to(const std::filesystem::path& file, uint64_t length, ByteView bytes);

// Of one cut. `mark.file.reel` has the state after it, and `part` was being written before. A new part passes over the
// number of any file that exists, so `mark.file` tells where the passages went.
Result<> write_passages(const Destination& to, uint32_t part, std::span<const CameraFileWriter::Passage> passages,
                        Mark& mark);

struct Recovery {
  Mark mark;              // the last, or else the one given
  bool can_go_on = true;  // in that part
};
// Finds what was written after a checkpoint, and takes away a write that was not finished.
Result<Recovery> recover(const Destination& to, Mark checkpoint);

}  // namespace framealign::media
