#include "playout/plain/early_frames.h"

namespace framealign {
namespace {

constexpr uint64_t kMostBytes = 2 * EarlyFrames::kRoom;  // two nodes may be sending

uint64_t cost_of(const Frame& frame) { return sizeof frame + frame.payload.size(); }

}  // namespace

Result<> EarlyFrames::keep(Frame frame) {
  const uint64_t cost = cost_of(frame);
  const Key key(*frame.camera, frame.header);
  if (frames_.emplace(key, std::move(frame)).second) bytes_ += cost;
  if (bytes_ <= kMostBytes) return {};
  forget_through(ClusterTime::max());
  return failure("it sent more early frames than there is room for");
}

std::optional<Bytes> EarlyFrames::payload_of(const Camera& camera, const EntryHeader& header) const {
  const auto found = frames_.find({camera, header});
  if (found == frames_.end() || found->second.header.hash != header.hash) return std::nullopt;
  return found->second.payload;
}

void EarlyFrames::forget_through(ClusterTime instant) {
  for (; !frames_.empty() && frames_.begin()->first.instant <= instant; frames_.erase(frames_.begin())) {
    bytes_ -= cost_of(frames_.begin()->second);
  }
}

std::vector<HeldFrames> EarlyFrames::list() const {
  std::map<std::string_view, RangeSet> by_camera;
  for (const auto& [key, frame] : frames_) by_camera[frame.camera->name].add(Range::of(frame.header.position()));
  std::vector<HeldFrames> held;
  for (const auto& [camera, frames] : by_camera) {
    for (const Range& range : frames.ranges()) held.push_back({std::string(camera), range});
  }
  return held;
}

}  // namespace framealign
