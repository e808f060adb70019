#include "agent/uplink/shortage.h"

#include <algorithm>
#include <utility>

namespace framealign {

using namespace uplink;

constexpr double kRoomForTwoCopies = 2.2;

void Shortage::update(const Sample& sample, MachineTime now) {
  choose_copies(sample, now);
  // Large frames of a backlog can take all of a lull to leave.
  const bool may_go_on = next_multiple(now + kLull, kLullPeriod) - now > kLullPeriod * 2 / 3;
  if (in_lull(now) && sample.is_draining && may_go_on) lull_until_ = now + kLull;
  span_bytes_ += sample.carried;
  live_waited_ &= sample.live_waits;
  if (now - span_began_ < kRateSpan) return;
  const double seconds = to_seconds(now - std::exchange(span_began_, now));
  spans_.push_back({static_cast<double>(std::exchange(span_bytes_, 0)) / seconds, std::exchange(live_waited_, true)});
  if (spans_.size() > kSpansToJudge) spans_.pop_front();
  if (spans_.size() == kSpansToJudge) choose_live_limit(sample);
}

void Shortage::choose_copies(const Sample& sample, MachineTime now) {
  // Sockets fill in an outage too, but one copy would be no help then, and would leave frames exposed afterwards.
  full_for_ = !sample.full ? 0ns : full_for_ + (sample.carried > 0 ? kTick : 0ns);
  if (!two_copies_since_ && sample.live_rate > 0) two_copies_since_ = now;
  if (one_copy_) usual_path_queue_ = sample.path_queue;
  // Until two copies have shown that they fit, the first sign of a queue ends them.
  const Duration trial = hold_ > 0ns ? kLeastOneCopyHold : kFirstTrial;
  const bool on_trial = !one_copy_ && two_copies_since_ && now - *two_copies_since_ < trial;
  const bool queues = sample.brimming && sample.carried > 0;
  // The round trip also grows when the nodes' links are full, so it counts only on an uplink that has been short.
  const bool queues_on_path = hold_ > 0ns && sample.path_queue > usual_path_queue_ + kPathQueue;
  const bool failed = on_trial && (queues || queues_on_path || full_for_ > kTick);
  const bool is_short = failed || full_for_ > kFullAfter;
  if (is_short && !std::exchange(one_copy_, true)) {
    hold_ = on_trial ? std::clamp<Duration>(2 * hold_, kLeastOneCopyHold, kMostOneCopyHold) : kLeastOneCopyHold;
  }
  if (is_short || (sample.full && sample.behind) || live_limit_) last_short_ = now;
  const bool may_fit = sample.train_rate == 0 || sample.train_rate > kRoomForTwoCopies * sample.live_rate;
  if (one_copy_ && may_fit && now - last_short_ > hold_) {
    one_copy_ = false;
    two_copies_since_ = now;
  }
}

// While cameras are left out, their backlog fills what the others leave, and so goes on measuring the uplink.
void Shortage::choose_live_limit(const Sample& sample) {
  double mean = 0;
  for (const Span& span : spans_) mean += span.rate / static_cast<double>(spans_.size());
  // A span that carried nothing is an outage, after which every camera may still be in time.
  const bool too_small = std::ranges::all_of(spans_, [&](const Span& span) {
    return span.live_waited && span.rate > 0 && span.rate * kShareToStay < sample.live_rate;
  });
  if (too_small) {
    live_limit_ = first_limit_ = kShareToStay * mean;
    spans_.clear();
  } else if (!sample.behind) {
    live_limit_.reset();
  } else if (live_limit_) {
    // One that is plainly larger than it seemed, as when it was recovering from an outage, needs no margin for that.
    const bool misjudged = kShareToReturn * mean > first_limit_;
    if (misjudged) live_limit_ = std::max(*live_limit_, kShareToStay * mean);
  }
}

bool Shortage::in_lull(MachineTime now) const {
  return one_copy_ && (now < lull_until_ || next_multiple(now, kLullPeriod) - now <= kLull);
}

}  // namespace framealign
