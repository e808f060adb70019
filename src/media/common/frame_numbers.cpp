#include "media/common/frame_numbers.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ctime>
#include <tuple>

extern "C" {
#include <libavutil/mathematics.h>
#include <libavutil/rational.h>
#include <libavutil/timecode.h>
}

namespace framealign::media {
namespace {

constexpr int64_t kNsPerSecond = 1'000'000'000;
constexpr uint32_t kLargestNumerator = 240'000;  // an hour of such ticks fits a sample's duration
constexpr uint32_t kMinTimecodeRate = 1;
constexpr uint32_t kMaxTimecodeRate = 255;

Duration zone_offset_at(WallTime time) {
  const std::time_t seconds = time.time_since_epoch() / 1s;
  std::tm local{};
  localtime_r(&seconds, &local);
  return local.tm_gmtoff * 1s;
}

Duration since_local_midnight(WallTime time) { return (time.time_since_epoch() + zone_offset_at(time)) % 24h; }

uint32_t whole_rate(FrameRate rate) { return static_cast<uint32_t>(std::lround(1.0 * rate.frames / rate.seconds)); }

// Nearer than a camera's crystal keeps its rate.
bool is_about(FrameRate rate, FrameRate other) {
  return std::abs(1.0 * rate.frames * other.seconds / rate.seconds / other.frames - 1) < 20e-6;
}

FrameRate slowed(uint32_t whole) { return {whole * 1000, 1001}; }

bool drops_frames(FrameRate rate) {
  const uint32_t whole = whole_rate(rate);
  return whole > 0 && whole % 30 == 0 && is_about(rate, slowed(whole));
}

// How many frames count as one in finding midnight. Drop-frame rates all go by 29.97, since it falls between frames,
// and rates that each rounded it would disagree.
uint32_t frames_in_step(FrameRate rate) { return drops_frames(rate) ? whole_rate(rate) / 30 : 1; }

int64_t first_frame_of_day(WallTime time, FrameRate rate, Duration jam = {}) {
  const uint32_t step = frames_in_step(rate);
  return step *
         frame_number_at(time - (since_local_midnight(time) - jam + 24h) % 24h, {rate.frames, rate.seconds * step});
}

int64_t first_frame_of_its_day(int64_t number, FrameRate rate) {
  return first_frame_of_day(time_of_frame(number - number % frames_in_step(rate), rate), rate);
}

AVTimecode counter_at(FrameRate rate) {
  return {.start = 0,
          .flags = AV_TIMECODE_FLAG_24HOURSMAX | (drops_frames(rate) ? uint32_t{AV_TIMECODE_FLAG_DROPFRAME} : 0U),
          .rate = {static_cast<int>(rate.frames), static_cast<int>(rate.seconds)},
          .fps = whole_rate(rate)};
}

}  // namespace

int64_t frame_number_at(WallTime time, FrameRate rate) {
  return av_rescale(to_ns(time), rate.frames, kNsPerSecond * rate.seconds);
}

WallTime time_of_frame(int64_t number, FrameRate rate) {
  return WallTime(Duration(av_rescale(number, kNsPerSecond * rate.seconds, rate.frames)));
}

FrameRate rate_for_files(FrameRate rate) {
  if (rate.frames <= kLargestNumerator) return rate;
  const uint32_t whole = whole_rate(rate);
  if (whole > 0 && whole * 1000 <= kLargestNumerator && is_about(rate, slowed(whole))) return slowed(whole);
  AVRational near{};
  av_reduce(&near.num, &near.den, rate.frames, rate.seconds, kLargestNumerator);
  return {static_cast<uint32_t>(near.num), static_cast<uint32_t>(near.den)};
}

FrameRate timecode_rate(FrameRate rate) {
  return drops_frames(rate) || whole_rate(rate) == 0 ? rate : FrameRate{whole_rate(rate), 1};
}

bool timecode_counts_on(int64_t from, int64_t to, FrameRate rate) {
  const WallTime first = time_of_frame(from, rate);
  const WallTime second = time_of_frame(to, rate);
  return zone_offset_at(first) == zone_offset_at(second) &&
         (!drops_frames(rate) || first_frame_of_its_day(from, rate) == first_frame_of_its_day(to, rate));
}

std::string timecode_of(int64_t number, FrameRate frame_rate) {
  const FrameRate rate = timecode_rate(frame_rate);
  number = frame_number_at(time_of_frame(number, frame_rate), rate);
  const AVTimecode timecode = counter_at(rate);
  if (timecode.fps < kMinTimecodeRate || timecode.fps > kMaxTimecodeRate) return {};
  const int64_t today = number - first_frame_of_its_day(number, rate);
  std::array<char, AV_TIMECODE_STR_SIZE> text{};
  return av_timecode_make_string(&timecode, text.data(), static_cast<int>(today));
}

WallTime nearest_local_time(Duration wanted, WallTime now) {
  // The clocks may change in between, and then have one time twice.
  const auto by_offset_at = [&](WallTime then) {
    const Duration local = (now.time_since_epoch() + zone_offset_at(then)) % 24h;
    const WallTime time = now + (wanted - local + 36h) % 24h - 12h;
    return std::tuple(zone_offset_at(time) != zone_offset_at(then), std::chrono::abs(time - now), time);
  };
  return std::get<WallTime>(std::min({by_offset_at(now - 12h), by_offset_at(now), by_offset_at(now + 12h)}));
}

std::optional<WallTime> time_of_timecode(int64_t second, int64_t frame, FrameRate rate, WallTime now, Duration jam) {
  const int64_t fps = whole_rate(rate);
  const int64_t counted = (second * 1s - jam + 24h) % 24h / 1s;
  const int64_t minutes = counted / 60;
  // Drop-frame skips the first numbers of nine minutes in ten.
  const int64_t skipped = drops_frames(rate) ? fps / 15 : 0;
  if (frame >= fps || (second % 60 == 0 && minutes % 10 != 0 && frame < skipped)) return std::nullopt;
  const int64_t today = counted * fps + frame - skipped * (minutes - minutes / 10);
  return time_of_frame(first_frame_of_day(nearest_local_time(second * 1s, now), rate, jam) + today, rate);
}

}  // namespace framealign::media
