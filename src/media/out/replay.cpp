#include "media/out/replay.h"

#include <algorithm>
#include <utility>

#include "media/out/camera_scout.h"
#include "media/out/lead_ins.h"
#include "media/out/outlet.h"
#include "media/out/serve.h"
#include "media/out/ts_batcher.h"

namespace framealign::media {
namespace {

constexpr Duration kPatience = 5s;  // for a camera whose frames have not been saved yet
constexpr Duration kLookInterval = 20ms;
constexpr Duration kLongestBundle = 1s;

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
    if (selection.with_sound) scout_.emplace(feed, selection.output.name);
  }

  Result<> run() {
    wait_until(MachineTime::min());
    while (!stopped()) {
      if (auto found = find_new_sound(); !found) return found;
      const Group* group = feed_.next();
      if (group == nullptr) continue;
      if (span_.end && group->instant > *span_.end + kLongestBundle) break;
      stop_waiting_for_sound(feed_, span_.start, group->instant);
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
    if (!scout_) return {};
    for (const std::string& name : scout_->look(span_.start)) {
      if (auto expected = feed_.expect(name, span_.start); !expected) return expected;
    }
    return {};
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
  std::optional<CameraScout> scout_;
  std::optional<Origin> origin_;
  int64_t lead_in_dts_ = 0;  // how far it has come toward the start
};

}  // namespace

Result<> replay(Selection selection, const Endpoint& to, const PastTimes& times, double speed) {
  const Result<PastSpan> span = check_stream(selection, to).and_then([&] { return find_span(selection, times); });
  if (!span) return tl::unexpected(span.error());
  if (span->start > span->now) return failure("that time has not come yet");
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
