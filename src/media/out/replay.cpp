#include "media/out/replay.h"

#include <algorithm>
#include <utility>

#include "media/out/outlet.h"
#include "media/out/serve.h"
#include "media/out/ts_batcher.h"

namespace framealign::media {
namespace {

constexpr Duration kPatience = 5s;  // for a camera whose frames have not been saved yet
constexpr Duration kLookInterval = 20ms;
constexpr Duration kLongestBundle = 1s;
constexpr Duration kLongestPause = 2s;  // between two frames of a camera that is running

class Replay {
 public:
  Replay(const Selection& selection, Feed& feed, const Endpoint& to, const PastSpan& span, double speed)
      : feed_(feed),
        span_(span),
        outlet_(to, selection.host.logger),
        timeline_(span.start, speed),
        batcher_(selection.cameras, std::bind_front(&Feed::place_of, &feed), timeline_, feed.host(),
                 TsBatcher::Opening::kept) {}

  Result<> run() {
    wait_until(MachineTime::min());
    while (!stopped()) {
      const Group* group = feed_.next();
      if (group == nullptr) continue;
      if (span_.end && group->instant > *span_.end + kLongestBundle) break;
      stop_waiting_for_sound(feed_, span_.start, group->instant);
      play(batcher_.take(part_to_play(*group), feed_.output().view()));
    }
    play(batcher_.take_kept());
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

  // And then while there is no reader.
  void wait_until(MachineTime due) {
    while (!stopped() && feed_.host().now() < due) pause(due);
    while (!stopped() && !outlet_.has_reader()) {
      origin_.reset();
      pause(MachineTime::max());
    }
  }

  Group part_to_play(Group group) const {
    // The lead-in of a camera that had already stopped leads to nothing.
    std::set<const Camera*> running;
    for (const Frame& frame : group.to_decode) {
      if (frame.header.instant > span_.start - kLongestPause) running.insert(frame.camera);
    }
    std::erase_if(group.to_decode, [&](const Frame& frame) {
      return !running.contains(frame.camera) || (span_.end && frame.header.bundle_time > *span_.end);
    });
    return group;
  }

  void play(std::optional<TsBatch> batch) {
    if (!batch) return;
    std::ranges::stable_sort(batch->samples, {}, [](const auto& entry) { return entry.second.dts; });
    for (auto& entry : batch->samples) {
      const int64_t dts = entry.second.dts;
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
  std::optional<Origin> origin_;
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
