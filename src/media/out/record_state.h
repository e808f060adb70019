#pragma once

#include <optional>
#include <vector>

#include "media/out/camera_file_writer.h"
#include "media/out/fragments.h"

namespace framealign::media {

struct FileState {
  CameraFileWriter::State reel;
  Fragments fragments;
  uint64_t bytes = 0;  // of its current part; anything beyond is from after the checkpoint, and will be written again
  FRAMEALIGN_FIELDS(reel, fragments, bytes)
};

// The files' lengths and the cursor, replaced together. The cursor is from before every frame that is not in a file
// yet.
template <class File, uint32_t kVersion>
struct CheckpointOf {
  uint32_t version = kVersion;
  Container container = Container::mp4;
  ClusterTime start{};  // for as long as there is no cursor
  std::vector<std::byte> cursor;
  ClusterTime noted_until{};
  uint64_t index_bytes = 0;
  bool with_sound = true;
  std::vector<File> files;
  wire::AppendedList<HoleTotal> holes;  // so that a later run reports them too
  FRAMEALIGN_FIELDS(version, container, start, cursor, noted_until, index_bytes, with_sound, files, holes)
};
using Checkpoint = CheckpointOf<FileState, 2>;

std::optional<Checkpoint> decode_checkpoint(ByteView bytes);  // of this version or an earlier one

}  // namespace framealign::media
