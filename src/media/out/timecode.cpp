#include "media/out/timecode.h"

#include <regex>

namespace framealign::media {
<<<<<<< HEAD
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

int64_t first_frame_of_day(WallTime time, FrameRate rate) {
  const uint32_t step = frames_in_step(rate);
  return step * frame_number_at(time - since_local_midnight(time), {rate.frames, rate.seconds * step});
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
=======
>>>>>>> parent of f57666db (Go on from the tree of 19e255a8)

Result<WallTime> parse_time_of_day(std::string_view text, WallTime now) {
  const std::regex form(R"(([01]?\d|2[0-3]):([0-5]\d):([0-5]\d(\.\d{1,9})?))");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, form)) {
    return failure("'{}' is neither a time of day, such as 20:15:03.5, nor a timecode, such as 20:15:03:30", text);
  }
  const Duration wanted = std::stoi(parts[1]) * 1h + std::stoi(parts[2]) * 1min + from_seconds(std::stod(parts[3]));
  return nearest_local_time(wanted, now);
}

Result<WallTime> parse_time(std::string_view text, WallTime now, const RateAt& rate_at) {
  const std::regex form(R"((([01]\d|2[0-3]):([0-5]\d):([0-5]\d))[:;](\d{1,3}))");
  std::match_results<std::string_view::const_iterator> parts;
  if (!std::regex_match(text.begin(), text.end(), parts, form)) return parse_time_of_day(text, now);
  const WallTime about = *parse_time_of_day(parts.str(1), now);
  return rate_at(about).and_then([&](FrameRate frame_rate) -> Result<WallTime> {
    const FrameRate rate = timecode_rate(frame_rate);
    const int second = (std::stoi(parts[2]) * 60 + std::stoi(parts[3])) * 60 + std::stoi(parts[4]);
    const std::optional<WallTime> time = time_of_timecode(second, std::stoi(parts[5]), rate, now);
    if (!time) return failure("there is no timecode {} at {:.5g} frames a second", text, 1 / to_seconds(rate.period()));
    return time_of_frame(frame_number_at(*time, frame_rate), frame_rate);
  });
}

Result<WallTime> parse_start(std::string_view text, WallTime now, const RateAt& rate_at) {
  const Result<WallTime> about = parse_time(text, now, [](WallTime /*about*/) { return FrameRate{1000, 1}; });
  return parse_time(text, about.value_or(now) > now + 1h ? now - 12h : now, rate_at);
}

}  // namespace framealign::media
