#include "testbed/check/encoder_model.h"

#include <algorithm>
#include <cmath>

namespace framealign {
namespace {

constexpr uint64_t kTickMask = (uint64_t{1} << EncoderModel::kWrapBits) - 1;
constexpr double kPpm = 1e-6;
constexpr double kSizeSwing = 0.25;
constexpr double kBytesPerMegabit = 1e6 / 8;
constexpr Duration kAnchorError = 100us;
constexpr Duration kHalfTick = Duration(1s) / (2 * EncoderModel::kTicksPerSecond) + 1ns;

}  // namespace

void EncoderModel::start_timeline(TrueTime now) {
  timeline_start_ = clock_.machine_time(now);
  first_tick_ = random_.next();
  if (camera_.wrap_after) first_tick_ = -static_cast<uint64_t>(to_seconds(*camera_.wrap_after) * kTicksPerSecond);
}

void EncoderModel::encode(TrueTime start, TrueTime end) {
  next_ = next_key_ = first_exposure_from(start);
  end_ = first_exposure_from(end);
  gop_frames_ = camera_.first_gop_frames;
  plan_bundle();
}

Anchor EncoderModel::anchor(TrueTime now) {
  const TrueTime latest = exposure(first_exposure_from(now - camera_.stamp_delay) - 1);
  const Duration error = from_seconds(random_.between(-1, 1) * to_seconds(kAnchorError - kHalfTick));
  return {.ticks = ticks_at(latest),
          .time = clock_.machine_time(latest + camera_.stamp_delay) + error,
          .error = kAnchorError};
}

std::optional<TrueTime> EncoderModel::next_bundle_due() const {
  return next_ < end_ ? std::optional(bundle_due_) : std::nullopt;
}

void EncoderModel::take_bundle(std::vector<ModelFrame>& frames) {
  const bool key = next_ == next_key_;
  const int64_t reorder_depth = camera_.b_frames > 0 ? 1 : 0;
  frames.clear();
  for (int64_t place = 0; place < bundle_size_; ++place) {
    const TrueTime captured = exposure(next_ + (place == 0 ? bundle_size_ : place) - 1);
    const uint64_t pts = ticks_at(captured);
    const uint64_t dts = reorder_depth == 0 ? pts : ticks_at(exposure(next_ + place - reorder_depth));
    frames.push_back({.captured = captured, .pts = pts, .dts = dts, .bytes = draw_size(key), .key = key});
  }
  if (key) next_key_ += std::exchange(gop_frames_, camera_.gop_frames);
  next_ += bundle_size_;
  plan_bundle();
}

void EncoderModel::plan_bundle() {
  const int64_t room = std::min(next_key_, end_) - next_;
  bundle_size_ = std::clamp<int64_t>(room, 1, camera_.b_frames + 1);
  Duration jitter = from_seconds(random_.fraction() * to_seconds(camera_.buffer_jitter));
  if (camera_.hiccup_share > 0 && random_.fraction() < camera_.hiccup_share)
    jitter += from_seconds(random_.fraction() * to_seconds(camera_.hiccup));
  bundle_due_ = std::max(bundle_due_, exposure(next_ + bundle_size_ - 1) + camera_.buffer + jitter);
}

TrueTime EncoderModel::exposure(int64_t number) const {
  // Whole cycles first, so that a ratio such as 60000/1001 gathers no error and the product cannot overflow.
  const int64_t frames = camera_.rate.frames;
  const Duration cycle = std::chrono::seconds(camera_.rate.seconds);
  const double part = static_cast<double>(number % frames) / static_cast<double>(frames);
  const Duration nominal = (cycle * (number / frames)) + from_seconds(to_seconds(cycle) * part);
  return TrueTime(camera_.exposure_offset + nominal + from_seconds(to_seconds(nominal) * camera_.exposure_ppm * kPpm));
}

int64_t EncoderModel::first_exposure_from(TrueTime time) const {
  const double period = (1 + (camera_.exposure_ppm * kPpm)) * camera_.rate.seconds / camera_.rate.frames;
  auto number = static_cast<int64_t>(to_seconds(time.time_since_epoch() - camera_.exposure_offset) / period) - 1;
  while (exposure(number) < time) ++number;
  return number;
}

uint64_t EncoderModel::ticks_at(TrueTime time) const {
  const double seconds = to_seconds(clock_.machine_time(time) - timeline_start_);
  const int64_t ticks = std::llround(seconds * (1 + (camera_.encoder_drift_ppm * kPpm)) * kTicksPerSecond);
  return (first_tick_ + static_cast<uint64_t>(ticks)) & kTickMask;
}

size_t EncoderModel::draw_size(bool key) {
  const double gop_bytes = camera_.mbps * kBytesPerMegabit * to_seconds(camera_.rate.period()) * camera_.gop_frames;
  const double usual = gop_bytes / (camera_.gop_frames - 1 + camera_.keyframe_ratio);
  const double bytes = usual * (key ? camera_.keyframe_ratio : 1) * random_.between(1 - kSizeSwing, 1 + kSizeSwing);
  return std::min(static_cast<size_t>(bytes), kMaxFrameBytes);
}

}  // namespace framealign
