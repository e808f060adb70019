#include "media/out/timecode.h"

#include <regex>

namespace framealign::media {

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
