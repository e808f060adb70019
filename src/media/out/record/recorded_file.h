#pragma once

#include <set>
#include <span>

#include "media/out/record/destination.h"
#include "media/out/record/record_state.h"

// One camera's files on the disk. Each write ends in a mark, a box that readers skip, which says how to go on from
// there. So a file that is ahead of the checkpoint is continued, and nothing that it holds is ever cut off.
namespace framealign::media {

// Appends and syncs. If that fails, the file is left as it was. A `length` of zero makes a new file.
Result<> append_to(const std::filesystem::path& file, uint64_t length, ByteView bytes);

// Of one cut of a reel, after which `state` and `written` hold. A new part takes a number above all of the camera's,
// and passes over that of any file that exists. `camera` then tells where the passages went.
Result<> write_passages(const Destination& to, std::span<const CameraFileWriter::Passage> passages, size_t reel,
                        const CameraFileWriter::State& state, const Reel& written, CameraState& camera,
                        const std::filesystem::path& current_part_at = {});

// In its header. A file that has been moved or changed is left as it is, and plays all the same.
void state_length(const std::filesystem::path& file, const PartContents& contents);

bool says_too_large(const std::string& why);  // of a failed write: the disk takes no file of that size
// Has the reel go on in a new part once it is recovered, from its last keyframe, so that no picture lacks that. A part
// that has only one keyframe is left as it is, since nothing would be gained.
void end_full_part(CameraState& camera, size_t reel);

// Brings a checkpoint's camera up to what was written after it, takes away a write that was not finished, and forgets
// what any file has lost. It gives the reels that cannot go on in their parts.
Result<std::set<size_t>> recover(const Destination& to, CameraState& camera);

}  // namespace framealign::media
