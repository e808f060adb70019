#include "media/out/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "media/out/camera_reels.h"
#include "media/out/lead_ins.h"
#include "media/out/outlet.h"
#include "media/out/serve.h"
#include "media/out/ts_batcher.h"

namespace framealign::media {
namespace {

constexpr Duration kPatience = 5s;  // for a camera whose frames have not been saved yet
constexpr Duration kLookInterval = 20ms;
constexpr Duration kLongestBundle = 1s;
constexpr Duration kWaitForAbsentSound = 5s;  // that a complete output may make
constexpr Duration kMostLateStart = 2s;       // of a replay that is still the one that was asked for

LedgerQuery query_for(const Selection& selection, const PastSpan& span) {
  std::vector<Term> terms;
  terms.reserve(selection.cameras.size());
  for (const std::string& camera : selection.cameras)
    terms.push_back({camera, span.start, span.end.value_or(ClusterTime::max())});
  return Scope(std::move(terms), sound_names(selection.with_sound)).query();
}

// A viewer cannot tell that a replay shows another moment, or that a camera is missing from it.
Result<> check_that_it_exists(LedgerClient& client, const Selection& selection, const PastSpan& span, bool is_exact) {
  if (auto listed = client.list(query_for(selection, span)); !listed) return listed;
  const Listing& listing = client.listing();
  ClusterTime first = ClusterTime::max();
  std::vector<std::string> absent;
  for (const std::string& camera : selection.cameras) {
    const ClusterTime its_first =
        std::min(first_picture(listing, camera, span.start).value_or(ClusterTime::max()),
                 first_picture(listing, track_name(camera, 1), span.start).value_or(ClusterTime::max()));
    if (its_first == ClusterTime::max() || its_first > span.end.value_or(its_first)) absent.push_back(camera);
    first = std::min(first, its_first);
  }
  if (!absent.empty()) {
    const std::string text =
        fmt::format("history has no pictures then from {}. {}", fmt::join(absent, ", "), what_exists(client));
    // A camera may yet begin before an end that is still to come.
    if (span.end.value_or(span.now) <= span.now) return tl::unexpected(text);
    client.host().log(Severity::warning, text);
    if (first == ClusterTime::max()) return {};
  }
  if (first <= span.start + kMostLateStart) return {};
  const View& view = client.reader().view();
  const std::string text = fmt::format("history has no pictures at {}, and its next are at {}",
                                       clock_text(view, span.start), clock_text(view, first));
  if (is_exact && !span.end) return failure("{}. {}", text, what_exists(client));
  client.host().log(Severity::warning, text);
  return {};
}

Result<PastSpan> find_replay(const Selection& selection, const PastTimes& times) {
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  return LedgerClient::open(selection, true).and_then([&](const std::unique_ptr<LedgerClient>& client) {
    return find_span(*client, selection.cameras.front(), times).and_then([&](const PastSpan& span) -> Result<PastSpan> {
      if (span.start > span.now) return failure("that time has not come yet");
      return check_that_it_exists(*client, selection, span, !times.start.empty()).map([&] { return span; });
    });
  });
}

class Replay {
 public:
  Replay(const Selection& selection, Feed& feed, const Endpoint& to, const PastSpan& span, double speed)
      : feed_(feed),
        span_(span),
        outlet_(to, selection.host.logger),
        timeline_(span.start, speed),
        batcher_(selection.cameras, std::bind_front(&Feed::place_of, &feed), timeline_, feed.host(),
                 TsBatcher::Opening::kept),
        lead_ins_(span.start) {
    if (!selection.with_sound) return;
    const OutputOptions& output = selection.output;
    if (auto reader =
            LedgerReader::open(feed.host(), {output.name, output.nodes, true}, [this] { has_news_ = true; })) {
      sound_finder_ = std::move(*reader);
      sound_finder_->list(query_for(selection, span));
    }
  }

  Result<> run() {
    wait_until(MachineTime::min());
    while (!stopped()) {
      if (auto found = find_new_sound(); !found) return found;
      const Group* group = feed_.next();
      if (group == nullptr) continue;
      if (span_.end && group->instant > *span_.end + kLongestBundle) break;
      stop_waiting_for_sound(group->instant);
      play(batcher_.take(part_to_play(*group), feed_.output().view()));
    }
    play(batcher_.take_kept(feed_.output().view()));
    while (!stopped() && !outlet_.finish()) pause(MachineTime::max());
    if (auto outcome = outlet_.outcome()) return *outcome;
    return origin_ || feed_.stopping() ? Result<>() : failure("history has no pictures then");
  }

 private:
  // The stream's time and the machine's, at the first sample.
  struct Origin {
    int64_t dts = 0;
    MachineTime played;
  };

  bool stopped() const { return feed_.stopping() || outlet_.outcome(); }
  void pause(MachineTime most) { feed_.host().run_until(std::min(most, feed_.host().now() + kLookInterval)); }

  Result<> find_new_sound() {
    if (!std::exchange(has_news_, false)) return {};
    for (const RunKey& key : sound_finder_->listing().runs | std::views::keys) {
      if (auto expected = feed_.expect(key.camera, span_.start); !expected) return expected;
    }
    return {};
  }

  // Near the present, the output would wait for sound that does not exist.
  void stop_waiting_for_sound(ClusterTime reached) {
    const std::optional<ClockReading> now = feed_.output().now();
    const bool would_wait = now && reached + kWaitForAbsentSound > now->estimate;
    if (would_wait && reached > span_.start + kSoundShowsWithin) feed_.drop_absent_sound();
  }

  // And then while there is no reader.
  void wait_until(MachineTime due) {
    while (!stopped() && feed_.host().now() < due) pause(due);
    while (!stopped() && !outlet_.has_reader()) {
      origin_.reset();
      pause(MachineTime::max());
    }
  }

  Group part_to_play(Group group) {
    std::erase_if(group.to_decode,
                  [&](const Frame& frame) { return span_.end && frame.header.bundle_time > *span_.end; });
    group.to_decode = lead_ins_.pass(std::move(group.to_decode));
    return group;
  }

  // A lead-in may end long before the start, and that pause is no part of the replay.
  void skip_still_before_start(int64_t dts) {
    const int64_t reached = std::min(dts, timeline_.pts_of(span_.start));
    if (origin_ && reached - lead_in_dts_ > timeline_.length_of(LeadIns::kLongestPause))
      origin_->dts += reached - lead_in_dts_;
    lead_in_dts_ = origin_ ? std::max(lead_in_dts_, reached) : reached;
  }

  void play(std::optional<TsBatch> batch) {
    if (!batch) return;
    std::ranges::stable_sort(batch->samples, {}, [](const auto& entry) { return entry.second.dts; });
    for (auto& entry : batch->samples) {
      const int64_t dts = entry.second.dts;
      skip_still_before_start(dts);
      wait_until(origin_ ? origin_->played + Duration(av_rescale_q(dts - origin_->dts, kTsTick, kNanoseconds))
                         : MachineTime::min());
      if (!origin_) origin_ = {dts, feed_.host().now()};
      outlet_.push({batch->programs, {std::move(entry)}});
    }
  }

  Feed& feed_;
  PastSpan span_;
  Outlet outlet_;
  TsTimeline timeline_;
  TsBatcher batcher_;
  LeadIns lead_ins_;
  std::unique_ptr<LedgerReader> sound_finder_;
  bool has_news_ = false;
  std::optional<Origin> origin_;
  int64_t lead_in_dts_ = 0;  // how far it has come toward the start
};

}  // namespace

Result<> replay(Selection selection, const Endpoint& to, const PastTimes& times, double speed) {
  const Result<PastSpan> span = check_stream(selection, to).and_then([&] { return find_replay(selection, times); });
  if (!span) return tl::unexpected(span.error());
  selection.with_sound = selection.with_sound && speed == 1;
  OutputOptions options = selection.output;
  options.mode = OutputMode::complete;
  options.start = span->start;
  options.patience = kPatience;
  options.decode_order = options.instant_picture = true;
  const auto feed = Feed::open(selection, options);
  if (!feed) return tl::unexpected(feed.error());
  Result<> played = Replay(selection, **feed, to, *span, speed).run();
  (*feed)->output().close();  // or `framealign finish` would take it for a recorder that stopped early
  return played;
}

}  // namespace framealign::media
