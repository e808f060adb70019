#include "media/out/past_span.h"

#include <algorithm>

#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kAnswerWithin = 10s;
constexpr Duration kMaxWaitForEnd = 1h;
constexpr Duration kRateLookBack = 1s;  // a gap's timecode can be a little after the camera's last frame

// Of the camera's first saved frame from about that time on.
Result<FrameRate> rate_at(const Selection& selection, ClusterTime time, ClusterTime now) {
  const std::string& camera = selection.cameras.front();
  OutputOptions options = selection.output;
  options.cameras = {camera};
  options.mode = OutputMode::complete;
  options.start = std::max(std::min(time, now) - kRateLookBack, ClusterTime(1ns));
  options.patience = kAnswerWithin / 2;
  options.keep_unaligned = options.instant_picture = true;
  options.listed = false;
  const auto subscriber = Subscriber::open(options, selection.host);
  if (!subscriber) return tl::unexpected(subscriber.error());
  while (const Group* group = (*subscriber)->next(kAnswerWithin)) {
    for (const auto* frames : {&group->frames, &group->unaligned, &group->to_decode}) {
      if (!frames->empty()) return frames->back().header.rate;
    }
    if (group->instant > now) break;
  }
  return failure("a timecode counts the first camera's frames, but history has no pictures then from {}", camera);
}

}  // namespace

Result<PastSpan> find_span(const Selection& selection, const PastTimes& times) {
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  OutputOptions options = selection.output;
  options.listed = false;
  const auto subscriber = Subscriber::open(options, selection.host);
  if (!subscriber) return tl::unexpected(subscriber.error());
  const Output& output = (*subscriber)->output();
  RealHost& host = (*subscriber)->host();
  if (!host.run_until([&] { return output.now() && output.view().era != 0; }, host.now() + kAnswerWithin)) {
    return failure("the cluster does not answer. {}", output.problem());
  }
  PastSpan span{.now = output.now()->estimate};
  const auto on_cluster = [&](WallTime time) {
    const ClusterTime past = *cluster_time_of(output.view(), time, span.now);
    return past > span.start ? past : *cluster_time_of(output.view(), time);  // an end may be still to come
  };
  std::optional<FrameRate> rate;
  const auto find = [&](const std::string& text, ClusterTime near, const auto& parse) {
    const auto camera_rate = [&](WallTime about) -> Result<FrameRate> {
      return rate ? *rate : rate_at(selection, on_cluster(about), span.now).map([&](FrameRate found) {
        return *(rate = found);
      });
    };
    return parse(text, *time_of_day(output.view(), near), camera_rate).map(on_cluster);
  };
  const Result<ClusterTime> start =
      times.start.empty() ? rewound(output.view(), span.now, times.ago) : find(times.start, span.now, parse_start);
  if (!start) return tl::unexpected(start.error());
  if (*start <= ClusterTime{}) return failure("that is before the cluster started");
  span.start = *start;
  if (times.end.empty()) return span;
  const Result<ClusterTime> end = find(times.end, span.start, parse_time);
  if (!end) return tl::unexpected(end.error());
  if (*end <= span.start) return failure("it must start before it ends");
  if (*end > span.now + kMaxWaitForEnd) return failure("it ends more than an hour from now");
  span.end = *end;
  return span;
}

void stop_waiting_for_sound(Feed& feed, ClusterTime start, ClusterTime reached) {
  const std::optional<ClockReading> now = feed.output().now();
  const bool would_wait = now && reached + kWaitForAbsentSound > now->estimate;
  if (would_wait && reached > start + kSoundShowsWithin) feed.drop_absent_sound();
}

}  // namespace framealign::media
