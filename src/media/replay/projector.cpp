#include "media/replay/projector.h"

#include <algorithm>

#include "media/common/video_syntax.h"

namespace framealign::media {
namespace {

constexpr double kPicturesAhead = 6;
constexpr int kMostReordered = 16;
// Backward, each pass from a keyframe fills half of this room while the other half plays.
constexpr size_t kBytesBackward = size_t{256} << 20;
constexpr size_t kFewestInAPass = 4;
constexpr size_t kMostInAPass = 64;

// How many frames a keyframe of intra refresh takes to cross the picture. It is 0 for any other.
size_t refresh_of(const Entry& keyframe) {
  const std::optional<Codec> codec = codec_of(keyframe.header.format);
  if (!codec || !is_video(*codec)) return 0;
  const PictureHead head = read_picture_head(*codec, keyframe.payload.view());
  return head.instant_refresh ? 0 : static_cast<size_t>(std::max(head.recovers_after.value_or(0), 0));
}

size_t size_of(const AVFrame& picture) {
  size_t bytes = 1;
  for (const AVBufferRef* buffer : picture.buf) bytes += buffer != nullptr ? buffer->size : 0;
  return bytes;
}

}  // namespace

Lineage Lineage::of(const Entry& frame, const Tape& tape) {
  Lineage lineage;
  bool is_refreshed = false;  // libavcodec may drop the first frame that it is given, so it needs a keyframe more
  for (const Entry* each = &frame; each != nullptr && !lineage.is_whole; each = tape.decoded_before(*each)) {
    lineage.frames.push_back(each);
    if (!each->header.key || (each->header.run == frame.header.run && each->header.seq > frame.header.seq)) continue;
    const size_t refresh = refresh_of(*each);
    lineage.is_whole = refresh == 0 || is_refreshed;
    is_refreshed = lineage.frames.size() > refresh;
  }
  return lineage;
}

std::vector<const Entry*> Projector::wanted_from(const Tape& tape, ClusterTime position, double speed) const {
  const size_t pass = std::clamp(kBytesBackward / 2 / picture_bytes_, kFewestInAPass, kMostInAPass);
  const size_t most = speed < 0 ? 2 * pass : static_cast<size_t>(kPicturesAhead * std::max(speed, 1.0));
  std::vector<const Entry*> wanted;
  for (const Entry* frame = tape.frame_at(position); frame != nullptr && wanted.size() < most;) {
    wanted.push_back(frame);
    if (speed < 0 && wanted.size() >= pass && frame->header.seq % pass == 0) break;
    frame = speed < 0 ? tape.frame_at(frame->header.instant - 1ns) : tape.frame_after(frame->header.instant);
  }
  return wanted;
}

bool Projector::has_begun_early_enough(const Lineage& lineage) const {
  return lineage.is_whole && start_ <= lineage.frames.back()->header.instant;
}

const Entry& Projector::next_toward(const Lineage& lineage) {
  const std::vector<const Entry*>& frames = lineage.frames;
  const auto last = std::ranges::find(frames, last_, [](const Entry* frame) { return frame->header.position(); });
  if (has_begun_early_enough(lineage) && last != frames.begin() && last != frames.end()) {
    const Entry& next = **std::prev(last);
    decoder_.note_nothing_missing_before(next.header.position());
    return next;
  }
  decoder_.forget_references();
  start_ = frames.back()->header.instant;
  return *frames.back();
}

bool Projector::work(const Tape& tape, ClusterTime position, double speed) {
  const std::vector<const Entry*> wanted = wanted_from(tape, position, speed);
  if (wanted.empty()) return false;
  const auto [first, last] = std::minmax(wanted.front()->header.instant, wanted.back()->header.instant);
  const auto is_far = [first, end = last + kMostReordered * wanted.front()->header.rate.period()](const Name& name) {
    return name.first < first || name.first > end;
  };
  std::erase_if(pictures_, [&](const auto& each) { return is_far(each.first); });
  for (const Entry* target : wanted) {
    if (pictures_.contains(name_of(*target))) continue;
    const Lineage lineage = Lineage::of(*target, tape);
    if (!lineage.is_whole) continue;
    const Entry& frame = next_toward(lineage);
    Picture picture = decoder_.decode(frame).value_or(nullptr);
    last_ = frame.header.position();
    if (picture) picture_bytes_ = size_of(*picture);
    if (&frame == target || (!is_far(name_of(frame)) && has_begun_early_enough(Lineage::of(frame, tape))))
      pictures_[name_of(frame)] = std::move(picture);
    return true;
  }
  return false;
}

std::optional<Picture> Projector::picture_of(const Entry& frame) const {
  const auto found = pictures_.find(name_of(frame));
  return found == pictures_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace framealign::media
