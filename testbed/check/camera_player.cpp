#include "testbed/check/camera_player.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAnchorInterval = 1s;
constexpr size_t kAnchorsKept = 4;
constexpr uint32_t kGeneratedFormat = 0x304e4547;  // "GEN0"
// Past these, as when the agent is paused for many minutes, the encoder drops frames up to a keyframe.
constexpr size_t kMaxQueuedBytes = size_t{8} << 30;
constexpr size_t kMaxUnansweredFrames = size_t{1} << 16;

}  // namespace

CameraPlayer::CameraPlayer(PlayerContext& context, CameraPlan camera, uint32_t slot)
    : context_(context),
      camera_(std::move(camera)),
      slot_(slot),
      model_(camera_, context.clock),
      timer_(context.host.make_timer([this] { wake(); })) {
  model_.start_timeline(context_.true_now());
  timer_->set(context_.host.now());
}

template <class Message>
void CameraPlayer::send(Message message, Bytes payload) {
  message.slot = slot_;
  if (context_.link) wire::send(*context_.link, message, std::move(payload));
}

void CameraPlayer::capture(TrueTime start, TrueTime end) {
  start_ = start;
  end_ = end;
  model_.encode(start, end);
  wake();
}

void CameraPlayer::stop() {
  give_up();
  end_ = std::min(end_, context_.true_now());
  wake();
}

void CameraPlayer::stall(std::optional<Duration> length) {
  if (length) {
    held_until_ = std::max(held_until_, context_.true_now() + *length);
  } else {
    give_up();
  }
}

void CameraPlayer::restart(std::optional<Duration> length, bool closes) {
  if (closed_) return;
  const TrueTime now = context_.true_now();
  give_up();
  if (closes && std::exchange(opened_, false)) send(CloseCamera{});
  restarts_at_ = std::max(restarts_at_.value_or(now), length ? now + *length : TrueTime::max());
  wake();
}

// No more frames come from this timeline.
void CameraPlayer::give_up() { model_.encode(start_, start_); }

void CameraPlayer::on_connected() {
  if (!closed_ && !restarts_at_) open(context_.true_now());
}

void CameraPlayer::on_disconnected() {
  while (!unanswered_.empty()) give_up_oldest_answer();
  opened_ = false;
}

void CameraPlayer::give_up_oldest_answer() {
  context_.rows.unanswered.push_back(unanswered_.front().row);
  unanswered_.pop_front();
}

Result<> CameraPlayer::on_taken(const FrameTaken& taken) {
  while (!unanswered_.empty() && unanswered_.front().tag < taken.tag) give_up_oldest_answer();
  if (unanswered_.empty() || unanswered_.front().tag != taken.tag) {
    return failure("the agent took frame {} of {} twice, or out of order", taken.tag, camera_.name);
  }
  TakenRow& row = context_.rows.taken.emplace_back(unanswered_.front().row);
  row.run = taken.run;
  row.seq = taken.seq;
  row.index = taken.index;
  row.on_air = taken.on_air;
  unanswered_.pop_front();
  return {};
}

void CameraPlayer::wake() {
  if (closed_) return;
  const TrueTime now = context_.true_now();
  if (restarts_at_ && now >= *restarts_at_ && now < end_) {
    restarts_at_.reset();
    recent_anchors_.clear();
    model_.start_timeline(now);
    model_.encode(std::max(now, start_), end_);
    open(now);
  }
  if (!restarts_at_ && now >= next_anchor_) send_anchor(now);
  while (next_output() <= now) {
    if (!model_.next_bundle_due()) {
      if (!camera_.pts_is_a_clock) send_anchor(now);  // nothing else can clear its last frames of a drop
      if (opened_) send(CloseCamera{});
      closed_ = true;
      return;
    }
    model_.take_bundle(bundle_);
    for (const ModelFrame& frame : bundle_) hand_over(frame, now);
  }
  const TrueTime next = std::min(next_output(), restarts_at_.value_or(next_anchor_));
  timer_->set(context_.clock.machine_time(next) + 1ns);
}

// When the next bundle leaves the encoder, or else when the camera closes.
TrueTime CameraPlayer::next_output() const {
  const std::optional<TrueTime> due = model_.next_bundle_due();
  return due ? std::max(*due, held_until_) : end_;
}

void CameraPlayer::open(TrueTime now) {
  opened_ = context_.link != nullptr;
  send(OpenCamera{.name = camera_.name,
                  .rate = camera_.rate,
                  .format = kGeneratedFormat,
                  .ticks_per_second = EncoderModel::kTicksPerSecond,
                  .wrap_bits = EncoderModel::kWrapBits,
                  .genlock = camera_.declared,
                  .pts_is_a_clock = camera_.pts_is_a_clock});
  awaits_keyframe_ = true;
  for (const Anchor& anchor : recent_anchors_) send(anchor);
  if (recent_anchors_.empty()) send_anchor(now);
}

void CameraPlayer::send_anchor(TrueTime now) {
  next_anchor_ = now + std::max(kAnchorInterval, camera_.rate.period());
  if (recent_anchors_.size() == kAnchorsKept) recent_anchors_.pop_front();
  send(recent_anchors_.emplace_back(model_.anchor(now)));
}

void CameraPlayer::hand_over(const ModelFrame& frame, TrueTime now) {
  const bool blocked =
      !context_.link || context_.link->queued_bytes() > kMaxQueuedBytes || unanswered_.size() >= kMaxUnansweredFrames;
  awaits_keyframe_ = blocked || (awaits_keyframe_ && !frame.key);
  if (awaits_keyframe_) return;

  const uint64_t tag = next_tag_++;
  Bytes payload = context_.payloads.make({frame.captured, camera_.index, tag}, frame.bytes);
  const uint64_t hash = hash_of(payload.view());
  last_handed_ = std::max(now, last_handed_ + 1ns);  // so that the record shows the decode order
  unanswered_.push_back({tag,
                         {.camera = camera_.index,
                          .captured = frame.captured,
                          .handed = last_handed_,
                          .hash = hash,
                          .bytes = static_cast<uint32_t>(payload.size()),
                          .key = frame.key}});
  send(EncodedFrame{.tag = tag, .pts = frame.pts, .dts = frame.dts, .key = frame.key, .hash = hash},
       std::move(payload));
}

}  // namespace framealign
