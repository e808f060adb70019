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
  PictureStream(std::unique_ptr<Feed> feed, PictureChoices choices)
      : feed_(std::move(feed)),
        rate_(choices.rate),
        keeps_last_picture_(choices.keeps_last_picture),
        may_tell_of_fields_(choices.may_tell_of_fields) {}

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
  void restart() override { tick_ = 0; }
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
    // Some cameras mix both kinds of picture, and a muxer would not follow caps that changed with them.
    has_had_fields_ = has_had_fields_ || shown_->interlaced_frame != 0;
    if (shown_->interlaced_frame != 0 && !may_tell_of_fields_) {
      const media::Scan scan = shown_->top_field_first != 0 ? media::Scan::top_first : media::Scan::bottom_first;
      copy_ = copy_of(*media::progressive_from(*shown_, scan), rate_, false);
      return;
    }
    copy_ = copy_of(*shown_, rate_, has_had_fields_ && may_tell_of_fields_);
  }

  std::unique_ptr<Feed> feed_;
  FrameRate rate_;
  bool keeps_last_picture_;
  bool may_tell_of_fields_;
  bool has_been_live_ = false;
  bool has_had_fields_ = false;
  uint64_t tick_ = 0;
  Picture shown_;
  Described copy_;
  std::string problem_;
};

class SoundStream final : public Stream {
 public:
  SoundStream(std::unique_ptr<Feed> feed, std::function<int(int)> choose_channels)
      : feed_(std::move(feed)), choose_channels_(std::move(choose_channels)) {}

  // Each buffer starts where the last one ended, so what counts samples agrees with what reads stamps.
  std::optional<Described> next(SwitcherTime base, SwitcherTime now) override {
    const Sight sight = feed_->sight_at(now, kSoundLookInterval);
    if (!start_) start_ = std::max(now - base, 0ns);
    while (waiting_ || (waiting_ = feed_->take_sound())) {
      if (channels_ == 0) channels_ = choose_channels_(waiting_->channels);
      const auto hole = std::chrono::round<Samples>(waiting_->time - base - end());
      if (hole > Samples(1)) return give_silence(hole);
      Sound sound = *std::exchange(waiting_, std::nullopt);
      if (hole < -Samples(1)) sound.skip(-hole);  // silence has taken its place
      if (sound.samples.empty()) continue;
      heard_at_ = now;
      problem_.clear();
      return give(sound);
    }
    if (now < base + end() + kWaitForSound) return std::nullopt;
    if (channels_ == 0) {
      // A muxer keeps the pictures waiting meanwhile.
      if (now - base < end() + kTimeToStart && !feed_->had_pictures_by(now - kFollowsPicturesWithin))
        return std::nullopt;
      channels_ = choose_channels_(Sound().channels);
    }
    if (now > heard_at_ + kMissedAfter) problem_ = why_silent(sight);
    return give_silence(kSoundLookInterval);
  }

  SwitcherTime next_look(SwitcherTime /*base*/, SwitcherTime now) const override { return now + kSoundLookInterval; }
  const std::string& problem() const override { return problem_; }

  void restart() override {
    start_.reset();
    given_ = {};
  }

 private:
  static constexpr Duration kMissedAfter = 1s;
  static constexpr Duration kFollowsPicturesWithin = 300ms;

  static std::string why_silent(const Sight& sight) {
    if (sight.presence == Presence::starting) return "";
    if (sight.presence == Presence::live) return "it has pictures; for its sound, add .audio to the name";
    return sight.presence == Presence::absent ? sight.reason : "its sound does not come, or cannot be decoded";
  }

  Duration end() const { return start_.value_or(0ns) + std::chrono::round<Duration>(given_); }

  Described give(const Sound& sound) {
    const Duration start = end();
    given_ += sound.length();
    return timed(copy_of(sound, channels_), start, end());
  }

  Described give_silence(Samples most) {
    const Samples length = std::min<Samples>(most, kSoundLookInterval);
    return give({{}, channels_, std::vector<float>(static_cast<size_t>(length.count() * channels_))});
  }

  std::unique_ptr<Feed> feed_;
  std::function<int(int)> choose_channels_;
  std::optional<Duration> start_;  // in running time
  Samples given_{};
  std::optional<Sound> waiting_;  // for the silence before it
  SwitcherTime heard_at_ = SwitcherTime::min();
  int channels_ = 0;  // until they are chosen
  std::string problem_;
};

}  // namespace

std::unique_ptr<Stream> picture_stream(std::unique_ptr<Feed> feed, PictureChoices choices) {
  return std::make_unique<PictureStream>(std::move(feed), choices);
}

std::unique_ptr<Stream> sound_stream(std::unique_ptr<Feed> feed, std::function<int(int)> choose_channels) {
  return std::make_unique<SoundStream>(std::move(feed), std::move(choose_channels));
}

}  // namespace framealign::switcher::gstreamer
