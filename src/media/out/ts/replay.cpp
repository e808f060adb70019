#include "media/out/ts/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "media/out/record/camera_reels.h"
#include "media/out/record/sound_names.h"
#include "media/out/ts/lead_ins.h"
#include "media/out/ts/outlet.h"
#include "media/out/ts/serve.h"
#include "media/out/ts/ts_batcher.h"
#include "playout/copier/overtaken_cameras.h"

namespace framealign::media {
namespace {

constexpr Duration kPatience = 5s;  // for a camera whose frames have not been saved yet
constexpr Duration kLookInterval = 20ms;
constexpr Duration kTimeToAskTwice = 1s;
constexpr Duration kLongestBundle = 1s;
constexpr Duration kWaitForAbsentSound = 5s;  // that a complete output may make
constexpr Duration kMostLateStart = 2s;       // of a replay that is still the one that was asked for

struct ReplaySpan : PastSpan {
  std::vector<Term> overtaken;        // as OvertakenCameras takes them
  std::set<std::string> empty_sound;  // tracks with no frames; the output would wait for one that `ingest` refuses
  std::set<RunId> carry_on;           // as LeadIns takes them
};

LedgerQuery query_for(const Selection& selection, const PastSpan& span) {
  std::vector<Term> terms;
  terms.reserve(selection.cameras.size());
  for (const std::string& camera : selection.cameras)
    terms.push_back({camera, span.start, span.end.value_or(ClusterTime::max())});
  return Scope(std::move(terms), sound_names(selection.with_sound)).query();
}

std::vector<Term> find_overtaken(LedgerClient& client, const Selection& selection, const PastSpan& span) {
  const ClusterTime end = span.end.value_or(ClusterTime::max());
  const auto starts = OvertakenCameras::find(client.listing(), client.reader().view(), span.start, end);
  std::vector<Term> terms;
  for (const std::string& camera : selection.cameras) {
    const auto start = starts.find(starts.contains(camera) ? camera : track_name(camera, 1));
    if (start != starts.end()) terms.push_back({camera, start->second, end});
  }
  return terms;
}

// A viewer cannot tell that a replay shows another moment, or that a camera is missing from it.
Result<> check_that_it_exists(LedgerClient& client, const Selection& selection, const ReplaySpan& span, bool is_exact) {
  const Listing& listing = client.listing();
  // Overwritten frames count as pending until the nodes have been asked twice.
  const auto may_have_expired = [&](const auto& run) {
    return std::ranges::any_of(run.second.stretches, [&](const Stretch& stretch) {
      return stretch.standing == Standing::pending && stretch.earliest < listing.horizon;
    });
  };
  if (span.start < listing.horizon)
    client.wait([&] { return std::ranges::none_of(listing.runs, may_have_expired); }, kTimeToAskTwice);
  ClusterTime first = ClusterTime::max();
  std::vector<std::string> absent;
  for (const std::string& camera : selection.cameras) {
    const auto overtaken = std::ranges::find(span.overtaken, camera, &Term::cameras);
    const ClusterTime start = overtaken != span.overtaken.end() ? overtaken->since : span.start;
    const ClusterTime its_first =
        std::min(first_picture(listing, camera, start).value_or(ClusterTime::max()),
                 first_picture(listing, track_name(camera, 1), start).value_or(ClusterTime::max()));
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

std::set<std::string> find_empty_sound(const Listing& listing, const Selection& selection) {
  std::set<std::string> tracks;
  for (const std::string& camera : selection.cameras) {
    for (size_t track = 1; track < kMaxTracks; ++track) tracks.insert(track_name(camera, track));
  }
  for (const std::string& named : selection.cameras) tracks.erase(named);
  for (const auto& [key, run] : listing.runs) {
    if (run.entries > 0) tracks.erase(key.camera);
  }
  return tracks;
}

Result<ReplaySpan> list_replay(LedgerClient& client, const Selection& selection, const PastSpan& asked) {
  LedgerQuery query = query_for(selection, asked);
  return client.list(query).and_then([&] {
    ReplaySpan span{asked, find_overtaken(client, selection, asked)};
    for (const Term& term : span.overtaken) query.from = std::min(query.from, term.since);
    return (span.overtaken.empty() ? Result<>() : client.list(query)).map([&] {
      span.empty_sound = find_empty_sound(client.listing(), selection);
      for (const auto& [key, run] : client.listing().runs) {
        if (run.follows.run != 0) span.carry_on.insert(key.run);
      }
      return span;
    });
  });
}

Result<ReplaySpan> find_replay(const Selection& selection, const PastTimes& times) {
  if (auto named = selection.places(); !named) return tl::unexpected(named.error());
  return LedgerClient::open(selection, true).and_then([&](const std::unique_ptr<LedgerClient>& client) {
    return find_span(*client, selection.cameras.front(), times)
        .and_then([&](const PastSpan& span) -> Result<ReplaySpan> {
          if (span.start > span.now) return failure("that time has not come yet");
          return list_replay(*client, selection, span).and_then([&](const ReplaySpan& listed) {
            return check_that_it_exists(*client, selection, listed, !times.start.empty()).map([&] { return listed; });
          });
        });
  });
}

class Replay {
 public:
  Replay(const Selection& selection, Feed& feed, const Endpoint& to, const ReplaySpan& span, double speed)
      : feed_(feed),
        span_(span),
        outlet_(to, selection.host.logger),
        timeline_(span.start, speed),
        batcher_(selection.cameras, std::bind_front(&Feed::place_of, &feed), timeline_, feed.host(),
                 TsBatcher::Opening::kept),
        lead_ins_(span.start, span.carry_on) {
    if (!selection.with_sound) return;
    const OutputOptions& output = selection.output;
    if (auto reader =
            LedgerReader::open(feed.host(), {output.name, output.nodes, true}, [this] { has_news_ = true; })) {
      sound_finder_ = std::move(*reader);
      sound_finder_->list(query_for(selection, span));
    }
  }

  Result<> take_over_overtaken_cameras(const Selection& selection) {
    if (span_.overtaken.empty()) return {};
    const OutputOptions& output = selection.output;
    auto reader = LedgerReader::open(feed_.host(), {output.name, output.nodes, true, output.clock}, [] {});
    if (!reader) return tl::unexpected(reader.error());
    overtaken_reader_ = std::move(*reader);
    overtaken_.emplace(feed_.host(), *overtaken_reader_, span_.start,
                       CopierOptions{span_.overtaken, sound_names(selection.with_sound), kPatience, true});
    return {};
  }

  Result<> run() {
    wait_until(MachineTime::min());
    while (!stopped()) {
      if (auto found = find_new_sound(); !found) return found;
      const Group* group = feed_.next();
      if (group == nullptr) continue;
      const ClusterTime instant = group->instant;
      stop_waiting_for_sound(instant);
      Group part = part_to_play(*group);
      const bool is_over = span_.end && instant > *span_.end + kLongestBundle;
      if (is_over) part.gaps.clear();
      play(batcher_.take(part, feed_.output().view()));
      if (is_over) break;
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
    for (const auto& [key, run] : sound_finder_->listing().runs) {
      if (run.entries == 0 && span_.empty_sound.contains(key.camera)) continue;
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
    while (overtaken_ && !stopped() && !overtaken_->has_reached(group.instant)) pause(MachineTime::max());
    if (overtaken_) overtaken_->supply(group);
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
  ReplaySpan span_;
  Outlet outlet_;
  TsTimeline timeline_;
  TsBatcher batcher_;
  LeadIns lead_ins_;
  std::unique_ptr<LedgerReader> sound_finder_;
  std::unique_ptr<LedgerReader> overtaken_reader_;
  std::optional<OvertakenCameras> overtaken_;
  bool has_news_ = false;
  std::optional<Origin> origin_;
  int64_t lead_in_dts_ = 0;  // how far it has come toward the start
};

}  // namespace

Result<> replay(Selection selection, const Endpoint& to, const PastTimes& times, double speed) {
  const Result<ReplaySpan> span = check_stream(selection, to).and_then([&] { return find_replay(selection, times); });
  if (!span) return tl::unexpected(span.error());
  selection.with_sound = selection.with_sound && speed == 1;
  OutputOptions options = selection.output;
  options.mode = OutputMode::complete;
  options.start = span->start;
  options.patience = kPatience;
  options.decode_order = options.instant_picture = true;
  const auto feed = Feed::open(selection, options, span->empty_sound);
  if (!feed) return tl::unexpected(feed.error());
  Replay player(selection, **feed, to, *span, speed);
  Result<> played = player.take_over_overtaken_cameras(selection).and_then([&] { return player.run(); });
  (*feed)->output().close();  // or `framealign finish` would take it for a recorder that stopped early
  return played;
}

}  // namespace framealign::media
