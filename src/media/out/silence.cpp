#include "media/out/silence.h"

#include "media/common/codec.h"
#include "media/common/sound_syntax.h"
#include "media/out/silent_frames.h"

namespace framealign::media {
namespace {

constexpr Duration kMostSilenceAtOnce = 1s;  // time can jump

}  // namespace

Bytes silence_like(const Frame& sound) {
  const auto format_of = [&](ByteView frame) { return TrackFormat::of(sound.header.format, sound.header.rate, frame); };
  const std::optional<TrackFormat> format = format_of(sound.payload.view());
  if (!format || is_video(format->codec)) return {};
  std::vector<std::byte> silence = silent_frame(*format, sound.payload.view());
  const std::optional<TrackFormat> made = format_of(silence);
  return made && made->continues(*format) && made->rate == format->rate ? Bytes::adopt(std::move(silence)) : Bytes();
}

void SilenceFiller::note(const Frame& sound) {
  last_ = sound;
  silence_.reset();
  // Opus may change its frames' length within a run.
  if (const auto head = read_sound_head(sound.header.format, sound.payload.view())) last_->header.rate = head->rate;
  sent_until_ = sound.header.capture + last_->header.rate.period();
}

void SilenceFiller::fill(ClusterTime until, const Camera& track, Group& group) {
  if (!last_ || sent_until_ + last_->header.rate.period() > until) return;
  if (!silence_) silence_ = silence_like(*last_);
  if (silence_->empty()) return;
  sent_until_ = std::max(sent_until_, until - kMostSilenceAtOnce);
  for (EntryHeader header = last_->header; sent_until_ + header.rate.period() <= until;) {
    header.capture = header.instant = sent_until_;
    group.to_decode.push_back({&track, header, *silence_});
    resumes_at_ = sent_until_ += header.rate.period();
  }
}

std::optional<Frame> Muter::mute(Frame sound) {
  const std::optional<TrackFormat> format =
      TrackFormat::of(sound.header.format, sound.header.rate, sound.payload.view());
  if (!format) return std::nullopt;
  if (!format_ || !format->continues(*format_) || format->rate != format_->rate) silence_ = silence_like(sound);
  format_ = format;
  sound.payload = silence_;
  return silence_.empty() ? std::nullopt : std::optional(std::move(sound));
}

}  // namespace framealign::media
