#include "playout/barrier/supply/load_balance.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAveragingTime = 1s;
constexpr Duration kEveningTime = 800ms;  // several times the age of a store's figure, or outputs would overshoot
constexpr double kEvenEnough = 0.05;
constexpr double kShareToLeaveANetwork = 4;  // all cameras, within a quarter of the evening time
constexpr double kAtPace = 0.8;
constexpr Duration kLongQueue = 100ms;  // more than a burst of keyframes makes
constexpr Duration kOwnQueue = 40ms;
constexpr Duration kQueueToLeave = 750ms;  // within the evening time

double chance(Host& host) { return static_cast<double>(host.random() >> 11) * 0x1p-53; }

bool is_contended(const ReaderLink& link) {
  return link.figures().wire_full && link.load() > 2 * link.figures().carried;
}

// Even the quietest link waits in it, and no others fill the source's wire. A move would only send frames twice.
bool queue_is_our_own(const ReaderLink& source, const ReaderLink& quietest, MachineTime now) {
  return (source.outputs_link_is_full || quietest.extra_lag(now) > kOwnQueue) && !is_contended(source);
}

// Each gives the part of the source's cameras that should go to `other`.
double share_for_queue(const ReaderLink& source, const ReaderLink& other) {
  // The queue is then the output's own, and any other link would have the same.
  const bool keeps_its_pace = source.pace > 0 && static_cast<double>(source.figures().carried) > kAtPace * source.pace;
  if (source.output_is_short && (keeps_its_pace || (!is_contended(source) && !source.far()))) return 0;
  const Duration longer = source.figures().queue - other.figures().queue;
  if (longer < kLongQueue) return 0;
  // A link that loses its share of a full wire collapses, and must be left before its queue is long enough to shed for.
  // Another full wire is no refuge: all cameras would go to and fro, and each move sends some frames twice.
  const bool has_refuge = other.figures().queue == 0ns && !other.figures().lossy() && !is_contended(other);
  // One that is held back for a higher priority has not collapsed, and would be held back at the other node too.
  const bool has_collapsed = is_contended(source) && !source.figures().yielded;
  const double haste = has_collapsed && has_refuge ? to_seconds(longer) / to_seconds(kLongQueue) : 1;
  return haste * to_seconds(longer) / to_seconds(kQueueToLeave);
}

double share_for_load(const ReaderLink& source, const ReaderLink& other, double camera_rate) {
  // A node whose path loses packets has little load only because cameras have left it.
  if (other.figures().lossy() && !source.figures().lossy()) return 0;
  const auto load = static_cast<double>(source.load());
  const double difference = load - static_cast<double>(other.load());
  return other.figures().queue < kLongQueue && difference > std::max(kEvenEnough * load, 2 * camera_rate)
             ? difference / load
             : 0;
}

}  // namespace

void LoadBalance::review(CameraFetcher& supply, Host& host, MachineTime now) {
  const Duration elapsed = std::min(now - std::exchange(last_review_, now), kEveningTime / 2);
  const auto bytes = static_cast<double>(std::exchange(new_bytes_, 0));
  rate_ += (bytes - rate_ * to_seconds(elapsed)) / to_seconds(kAveragingTime);
  if (bytes == 0 || supply.source() == nullptr) return;

  ReaderLink* quietest = nullptr;
  for (const CameraFetcher::Holder& holder : supply.holders()) {
    if (supply.could_take_over(holder, now) && (quietest == nullptr || holder.store->load() < quietest->load())) {
      quietest = holder.store;
    }
  }
  const ReaderLink& source = *supply.source();
  if (quietest == nullptr || queue_is_our_own(source, *quietest, now)) return;
  const double share = source.is_shaky(now)
                           ? kShareToLeaveANetwork
                           : std::max(share_for_queue(source, *quietest), share_for_load(source, *quietest, rate_));
  if (share == 0 || chance(host) >= share * to_seconds(elapsed) / to_seconds(kEveningTime)) return;
  host.count("source_moved_for_load");
  supply.choose_source(quietest);
}

}  // namespace framealign
