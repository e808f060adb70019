#include "switcher/gstreamer/streams.h"

#include <utility>

namespace framealign::switcher::gstreamer {
namespace {

Described timed(Described described, Duration start, Duration end) {
  GST_BUFFER_PTS(described.buffer.get()) = to_gst(start);
  GST_BUFFER_DURATION(described.buffer.get()) = to_gst(end - start);
  return described;
}

// Its ticks are counted from running time zero, so sources of one rate share their stamps, and a mixer's frames.
class PictureStream final : public Stream {
 public:
  PictureStream(std::unique_ptr<Feed> feed, FrameRate rate, bool keeps_last_picture)
      : feed_(std::move(feed)), rate_(rate), keeps_last_picture_(keeps_last_picture) {}

  std::optional<Described> next(SwitcherTime base, SwitcherTime now) override {
    if (now - next_look(base, now) > kLongestBacklog)
      tick_ = gst_util_uint64_scale_ceil(to_gst(now - base), rate_.frames, rate_.seconds * GST_SECOND);
    if (now < next_look(base, now)) return std::nullopt;
    const Duration start = time_of(tick_++);
    take(feed_->sight_at(base + start, rate_.period()));
    if (!shown_) return std::nullopt;
    return timed({Held<GstBuffer>(gst_buffer_copy(copy_.buffer.get())), Held<GstCaps>(gst_caps_ref(copy_.caps.get()))},
                 start, time_of(tick_));
  }

  SwitcherTime next_look(SwitcherTime base, SwitcherTime /*now*/) const override { return base + time_of(tick_); }
  const std::string& problem() const override { return problem_; }

 private:
  Duration time_of(uint64_t tick) const {
    return span_of(gst_util_uint64_scale(tick, rate_.seconds * GST_SECOND, rate_.frames));
  }

  void take(const Sight& sight) {
    problem_ = sight.presence == Presence::starting ? "" : sight.reason;
    if (problem_.empty() && sight.rough_ms > 0) problem_ = fmt::format("rough: it may be {} ms off", sight.rough_ms);
    has_been_live_ = has_been_live_ || sight.presence == Presence::live;
    const bool keeps_last = keeps_last_picture_ && has_been_live_ && sight.presence != Presence::live;
    if (!sight.picture || sight.picture == shown_ || keeps_last) return;
    shown_ = sight.picture;
    copy_ = copy_of(*shown_, rate_);
  }

  std::unique_ptr<Feed> feed_;
  FrameRate rate_;
  bool keeps_last_picture_;
  bool has_been_live_ = false;
  uint64_t tick_ = 0;
  Picture shown_;
  Described copy_;
  std::string problem_;
};

class SoundStream final : public Stream {
 public:
  explicit SoundStream(std::unique_ptr<Feed> feed) : feed_(std::move(feed)) {}

  std::optional<Described> next(SwitcherTime base, SwitcherTime now) override {
    const Sight sight = feed_->sight_at(now, kLookInterval);
    if (!end_) end_ = std::max(now - base, 0ns);
    while (const std::optional<Sound> sound = feed_->take_sound()) {
      if (sound->time - base < *end_ - Samples(1)) continue;  // silence has taken its place
      heard_at_ = now;
      problem_.clear();
      return give(*sound, base);
    }
    if (now < base + *end_ + kWaitForSound) return std::nullopt;
    if (now > heard_at_ + kMissedAfter) problem_ = why_silent(sight);
    const auto samples = static_cast<size_t>(Samples(kLookInterval).count() * channels_);
    return give({base + *end_, channels_, std::vector<float>(samples)}, base);
  }

  SwitcherTime next_look(SwitcherTime /*base*/, SwitcherTime now) const override { return now + kLookInterval; }
  const std::string& problem() const override { return problem_; }

 private:
  static constexpr auto kLookInterval = 10ms;
  static constexpr Duration kWaitForSound = 100ms;
  static constexpr Duration kMissedAfter = 1s;

  static std::string why_silent(const Sight& sight) {
    if (sight.presence == Presence::starting) return "";
    if (sight.presence == Presence::live) return "it has pictures; for its sound, add .audio to the name";
    return sight.presence == Presence::absent ? sight.reason : "its sound does not come, or cannot be decoded";
  }

  Described give(const Sound& sound, SwitcherTime base) {
    channels_ = sound.channels;
    end_ = sound.time - base + std::chrono::round<Duration>(sound.length());
    return timed(copy_of(sound), sound.time - base, *end_);
  }

  std::unique_ptr<Feed> feed_;
  std::optional<Duration> end_;  // in running time
  SwitcherTime heard_at_ = SwitcherTime::min();
  int channels_ = 2;
  std::string problem_;
};

}  // namespace

std::unique_ptr<Stream> picture_stream(std::unique_ptr<Feed> feed, FrameRate rate, bool keeps_last_picture) {
  return std::make_unique<PictureStream>(std::move(feed), rate, keeps_last_picture);
}

std::unique_ptr<Stream> sound_stream(std::unique_ptr<Feed> feed) {
  return std::make_unique<SoundStream>(std::move(feed));
}

}  // namespace framealign::switcher::gstreamer
