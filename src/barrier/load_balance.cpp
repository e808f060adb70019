#include "barrier/load_balance.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kAveragingTime = 1s;
constexpr Duration kEveningTime = 800ms;  // several times the age of a store's figure, or outputs would overshoot
constexpr double kEvenEnough = 0.05;

double chance(Host& host) { return static_cast<double>(host.random() >> 11) * 0x1p-53; }

}  // namespace

void LoadBalance::review(Supply& supply, Host& host, MachineTime now) {
  const Duration elapsed = std::min(now - std::exchange(last_review_, now), kEveningTime / 2);
  const auto bytes = static_cast<double>(std::exchange(new_bytes_, 0));
  rate_ += (bytes - rate_ * to_seconds(elapsed)) / to_seconds(kAveragingTime);
  if (bytes == 0 || supply.source() == nullptr) return;

  ReaderLink* quietest = nullptr;
  for (const Supply::Holder& holder : supply.holders()) {
    if (supply.could_take_over(holder, now) && (quietest == nullptr || holder.store->load() < quietest->load())) {
      quietest = holder.store;
    }
  }
  if (quietest == nullptr) return;
  const auto load = static_cast<double>(supply.source()->load());
  const double difference = load - static_cast<double>(quietest->load());
  if (difference <= std::max(kEvenEnough * load, 2 * rate_)) return;
  if (chance(host) >= difference / load * to_seconds(elapsed) / to_seconds(kEveningTime)) return;
  host.count("source_moved_for_load");
  supply.choose_source(quietest);
}

}  // namespace framealign
