#pragma once

#include <optional>
#include <vector>

#include "media/out/camera_file_writer.h"
#include "media/out/fragments.h"

namespace framealign::media {

struct FileState {
  CameraFileWriter::State reel;
  Fragments fragments;
  uint64_t bytes = 0;  // of its current part; anything beyond is from after the checkpoint
  FRAMEALIGN_FIELDS(reel, fragments, bytes)
};

bool well_formed(const FileState& file);

// A name or a pattern, and from when the recording is owed its cameras.
struct Selected {
  std::string cameras;
  ClusterTime since{};
  FRAMEALIGN_FIELDS(cameras, since)
};

// The files' lengths and the cursor, replaced together. The cursor is from before every frame that is not in a file
// yet.
template <class File, uint32_t kVersion>
struct CheckpointOf {
  uint32_t version = kVersion;
  Container container = Container::mp4;
  ClusterTime start{};  // zero until the cluster's time is known
  std::vector<std::byte> cursor;
  ClusterTime noted_until{};
  uint64_t index_bytes = 0;
  bool with_sound = true;
  std::vector<File> files;
  wire::AppendedList<HoleTotal> holes;  // so that a later run reports them too
  std::vector<Selected> selected;
  ClusterTime end{};  // zero unless it was told to stop
  bool reached_end = false;
  WallTime asked_from{};  // by this machine's clock; it stands in for a `start` that no run has learnt
  FRAMEALIGN_FIELDS(version, container, start, cursor, noted_until, index_bytes, with_sound, files, holes,
                    wire::kMayEnd, selected, end, reached_end, wire::kMayEnd, asked_from)
};
using Checkpoint = CheckpointOf<FileState, 2>;

std::optional<Checkpoint> decode_checkpoint(ByteView bytes);  // of this version or an earlier one

Result<std::optional<Checkpoint>> load_checkpoint(const std::filesystem::path& folder);  // empty if it has none
// A power loss leaves the old checkpoint or the new one. One that `must_last` is the new one once this returns.
Result<> save_checkpoint(const std::filesystem::path& folder, const Checkpoint& checkpoint, bool must_last);

}  // namespace framealign::media
