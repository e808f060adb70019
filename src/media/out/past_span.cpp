#include "media/out/past_span.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "media/common/codec.h"
#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kAnswerWithin = 10s;
constexpr Duration kMaxWaitForEnd = 1h;
constexpr Duration kRateLookBack = 1s;  // a gap's timecode can be a little after the camera's last frame
constexpr size_t kMostCamerasNamed = 20;

// The first stretch of a camera that is held and reaches `time`, with its run.
std::optional<std::pair<RunId, Stretch>> first_held(const Listing& listing, const std::string& camera,
                                                    ClusterTime time) {
  std::optional<std::pair<RunId, Stretch>> first;
  for (const auto& [key, run] : listing.runs) {
    for (const Stretch& stretch : run.stretches) {
      if (key.camera != camera || stretch.standing != Standing::held || stretch.latest < time) continue;
      if (!first || stretch.earliest < first->second.earliest) first = {key.run, stretch};
    }
  }
  return first;
}

// The camera's first saved frame from about that time on, if there is one.
Result<std::optional<EntryHeader>> frame_at(LedgerClient& client, const std::string& camera, ClusterTime time) {
  const ClusterTime from = std::max(time - kRateLookBack, ClusterTime(1ns));
  if (auto listed = client.list({{camera}, from, ClusterTime::max(), false}); !listed)
    return tl::unexpected(listed.error());
  const auto fetched = std::make_shared<std::optional<std::vector<Entry>>>();
  if (const auto first = first_held(client.listing(), camera, from)) {
    client.reader().fetch(camera, Range::of({first->first, first->second.first}),
                          [fetched](std::vector<Entry> entries) { *fetched = std::move(entries); });
    client.wait([&] { return fetched->has_value(); }, kAnswerWithin);
  }
  return *fetched && !(*fetched)->empty() ? std::optional((*fetched)->front().header) : std::nullopt;
}

// At which its timecodes count.
Result<FrameRate> rate_at(LedgerClient& client, const std::string& camera, ClusterTime time) {
  return frame_at(client, camera, time).and_then([&](const std::optional<EntryHeader>& frame) -> Result<FrameRate> {
    if (!frame) {
      return failure("a timecode counts the first camera's frames, but history has no pictures then from {}. {}",
                     camera, what_exists(client));
    }
    if (!is_sound(frame->format)) return frame->rate;
    return rate_of_its_picture(client, camera, time).map([](auto rate) { return rate.value_or(FrameRate{}); });
  });
}

// Only an archive may still know how the time of day ran then.
ClusterTime look_up(LedgerClient& client, const std::string& camera, WallTime time, ClusterTime now) {
  const View& view = client.reader().view();
  if (time < view.day.front().wall) std::ignore = client.list({{camera}, {}, ClusterTime(1ns)});
  return cluster_time_of(view, time, now).value_or(now);
}

}  // namespace

Result<std::optional<FrameRate>> rate_of_its_picture(LedgerClient& client, const std::string& track, ClusterTime time) {
  const std::string camera = camera_of(track);
  if (camera == track || !client.may_watch(camera)) return std::nullopt;
  return frame_at(client, camera, time).map([](const std::optional<EntryHeader>& frame) {
    return frame && !is_sound(frame->format) ? std::optional(frame->rate) : std::nullopt;
  });
}

std::string clock_text(const View& view, ClusterTime time) {
  const auto since_1970 = time_of_day(view, time).value_or(WallTime{}).time_since_epoch();
  return fmt::format("{:%H:%M:%S}", fmt::localtime(std::chrono::floor<std::chrono::seconds>(since_1970).count()));
}

std::string what_exists(LedgerClient& client) {
  const Listing& listing = client.listing();
  std::vector<std::string> cameras = listing.known_cameras;
  std::erase_if(cameras, [&](const std::string& name) {
    return camera_of(name) != name && std::ranges::count(listing.known_cameras, camera_of(name)) > 0;
  });
  if (cameras.size() > kMostCamerasNamed) {
    const size_t others = cameras.size() - kMostCamerasNamed;
    cameras.resize(kMostCamerasNamed);
    cameras.back() += fmt::format(" and {} more", others);
  }
  std::string text =
      listing.start_of_history() == ClusterTime{} || cameras.empty()
          ? "The history has nothing that this key may watch"
          : fmt::format("The history goes back to {}, and has {}",
                        clock_text(client.reader().view(), listing.start_of_history()), fmt::join(cameras, ", "));
  if (!listing.silent_members.empty())
    text += fmt::format("; there is no answer from {}", fmt::join(listing.silent_members, ", "));
  if (!listing.silent_archives.empty())
    text += fmt::format("; there is no answer from the archive of {}", fmt::join(listing.silent_archives, ", "));
  if (listing.least_delay > 0ns)
    text += fmt::format("; this key gets frames only after {} s", listing.least_delay / 1s);
  return text;
}

std::optional<ClusterTime> first_picture(const Listing& listing, const std::string& camera, ClusterTime from) {
  std::optional<ClusterTime> first;
  for (const auto& [key, run] : listing.runs) {
    if (key.camera != camera) continue;
    const auto source = listing.sources.find(run.source);
    const bool is_heard = source != listing.sources.end() && source->second.heard;
    for (const Stretch& stretch : run.stretches) {
      const bool exists = stretch.standing == Standing::held || (stretch.standing == Standing::pending && is_heard);
      if (!exists || stretch.latest < from) continue;
      // A run that goes on from a still shows that meanwhile.
      const ClusterTime time =
          run.follows.run != 0 && listing.runs.contains({camera, run.follows.run}) ? from : stretch.earliest;
      first = std::min(first.value_or(ClusterTime::max()), std::max(time, from));
    }
  }
  return first;
}

std::map<std::string, ClusterTime> ends_of_stills(LedgerClient& client, ClusterTime after) {
  struct Answers {
    size_t awaited = 0;
    std::map<std::string, std::map<ClusterTime, bool>> goes_on;  // by camera, and the time of a run's next frame
  };
  const auto answers = std::make_shared<Answers>();
  std::map<std::string, std::map<ClusterTime, std::pair<RunId, const ListedRun*>>> runs;
  for (const auto& [key, run] : client.listing().runs) {
    const Stretch* next = run.stretch_at(run.first_within);
    if (next != nullptr && next->standing == Standing::held) runs[key.camera][next->earliest] = {key.run, &run};
  }
  for (const auto& [camera, in_order] : runs) {
    // The first may have only its end left.
    for (const auto& [id, run] : in_order | std::views::values | std::views::take(2)) {
      ++answers->awaited;
      client.reader().fetch(
          camera, Range::of({id, run->first_within}),
          [answers, name = camera, follows = run->follows.run != 0](const std::vector<Entry>& entries) {
            --answers->awaited;
            if (entries.empty() || entries.front().header.kind == EntryKind::end) return;
            const EntryHeader& next = entries.front().header;
            answers->goes_on[name][next.bundle_time] = follows || next.index > 0;
          });
    }
  }
  client.wait([&] { return answers->awaited == 0; }, kAnswerWithin);
  std::map<std::string, ClusterTime> ends;
  for (const auto& [camera, frames] : answers->goes_on) {
    if (const auto [time, goes_on] = *frames.begin(); goes_on && time >= after) ends[camera] = time;
  }
  return ends;
}

Result<PastSpan> find_span(LedgerClient& client, const std::string& first_camera, const PastTimes& times) {
  if (!client.wait([&] { return client.now().has_value(); }, kAnswerWithin))
    return client.stopping() ? failure("stopped")
                             : failure("the cluster does not answer. {}", client.reader().problem());
  const View& view = client.reader().view();
  PastSpan span{.now = *client.now()};
  const auto on_cluster = [&](WallTime time) {
    const ClusterTime past = look_up(client, first_camera, time, span.now);
    return past > span.start ? past : *cluster_time_of(view, time);  // an end may be still to come
  };
  std::optional<FrameRate> rate;
  const auto find = [&](const std::string& text, ClusterTime near, const auto& parse, WallTime& day) {
    const auto camera_rate = [&](WallTime about) -> Result<FrameRate> {
      if (rate) return *rate;
      return rate_at(client, first_camera, std::min(on_cluster(about), span.now)).map([&](FrameRate found) {
        return *(rate = found);
      });
    };
    return parse(text, *time_of_day(view, near), camera_rate).map([&](WallTime time) {
      return on_cluster(day = time);
    });
  };
  span.end_day = *time_of_day(view, span.now);
  span.start_day = span.end_day - times.ago;
  const Result<ClusterTime> start = times.start.empty() ? rewound(view, span.now, times.ago)
                                                        : find(times.start, span.now, parse_start, span.start_day);
  if (!start) return tl::unexpected(start.error());
  if (*start <= ClusterTime{}) return failure("that is before the cluster started");
  span.start = *start;
  if (times.end.empty()) return span;
  const Result<ClusterTime> end = find(times.end, span.start, parse_time, span.end_day);
  if (!end) return tl::unexpected(end.error());
  // Both have one time if the view has none for that part of the day.
  if (*end < span.start || (*end == span.start && span.end_day <= span.start_day))
    return failure("it must start before it ends");
  if (*end > span.now + kMaxWaitForEnd) return failure("it ends more than an hour from now");
  span.end = *end;
  return span;
}

}  // namespace framealign::media
