#include "media/framing/stamp_filler.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framealign::media {
namespace {

constexpr size_t kMaxUnstamped = 256;  // MPEG-TS has a stamp every 0.7 s
constexpr Duration kLongestPeriod = 1s;
constexpr int64_t kMaxOrderStep = 1 << 10;

}  // namespace

void StampFiller::add(Frame frame, std::deque<Packet>& out) {
  if (frame.packet.after_loss) {
    flush(out);
    last_.reset();
  }
  if (last_ && !frame.restarts_order) {
    reorders_ = reorders_ || frame.order_count < (held_.empty() ? last_order_count_ : held_.back().order_count);
  }
  if (!frame.stamped) {
    held_.push_back(std::move(frame));
    if (!last_ || held_.size() == kMaxUnstamped) flush(out);
    return;
  }
  if (last_) {
    const Duration period = (frame.packet.timing.dts() - last_->dts()) / (std::ssize(held_) + 1);
    if (period > 0ns && period <= kLongestPeriod) period_ = period;
    if (!frame.restarts_order && std::ranges::none_of(held_, &Frame::restarts_order)) learn_order_step(frame);
  }
  flush(out);
  release(std::move(frame), out);
}

void StampFiller::learn_order_step(const Frame& stamped) {
  if (!last_ || period_ == 0ns) return;
  const int64_t frames = std::llround(to_seconds(stamped.packet.timing.pts - last_->pts) / to_seconds(period_));
  const int64_t counts = int64_t{stamped.order_count} - last_order_count_;
  if (frames != 0 && counts % frames == 0 && counts / frames > 0) order_step_ = counts / frames;
}

void StampFiller::flush(std::deque<Packet>& out) {
  for (Frame& frame : std::exchange(held_, {})) {
    if (!last_ || period_ == 0ns) {
      lost_ = true;
      continue;
    }
    Duration step = period_;
    if (reorders_ && frame.restarts_order) {
      step += greatest_pts_ - last_->pts;
    } else if (reorders_) {
      step *= std::clamp((int64_t{frame.order_count} - last_order_count_) / order_step_, -kMaxOrderStep, kMaxOrderStep);
    }
    frame.packet.timing = last_->later_by(step);
    frame.packet.timing.decode_lead = std::max(last_->decode_lead + step - period_, 0ns);
    release(std::move(frame), out);
  }
}

void StampFiller::release(Frame frame, std::deque<Packet>& out) {
  last_ = frame.packet.timing = bursts_.sort(frame.packet.timing, frame.restarts_order, frame.order_count);
  last_order_count_ = frame.order_count;
  greatest_pts_ = frame.packet.key ? last_->pts : std::max(greatest_pts_, last_->pts);
  if (std::exchange(lost_, false)) frame.packet.after_loss = true;
  out.push_back(std::move(frame.packet));
}

}  // namespace framealign::media
