#include "agent/uplink/store_link.h"

namespace framealign {
namespace {

constexpr Duration kStallMargin = 250ms;
constexpr int kStallRatio = 3;
constexpr Duration kRestAfterRefusal = 300ms;

}  // namespace

bool StoreLink::assess(MachineTime now, Duration quickest_lag) {
  const Duration stall = kStallMargin + kStallRatio * quickest_lag;
  StoreHealth health = StoreHealth::good;
  if (!up()) {
    health = StoreHealth::down;
  } else if (lag(now) > (health_ == StoreHealth::stalled ? stall / 2 : stall)) {
    health = StoreHealth::stalled;
  } else if (!saving() || draining() || now < rest_until_) {
    health = StoreHealth::live_only;
  }
  if (health == StoreHealth::stalled && health_ != health) host().count("store_stalled");
  return std::exchange(health_, health) != health;
}

void StoreLink::on_up() {
  start_afresh();
  health_ = StoreHealth::good;
  store_problem_.clear();
  observer_.on_connection_change(*this);
}

void StoreLink::on_down() {
  health_ = StoreHealth::down;
  observer_.on_connection_change(*this);
}

Result<> StoreLink::handle(Message& message) {
  return wire::dispatch<Receipt, ClaimAnswer>(message, [this]<class T>(const T& answer) -> Result<> {
    if constexpr (std::is_same_v<T, Receipt>) {
      note_receipt(answer);
      store_problem_ = answer.problem;
      if (!answer.unsaved.empty()) rest_until_ = host().now() + kRestAfterRefusal;
      observer_.on_receipt(*this, answer);
    } else {
      observer_.on_answer(*this, answer);
    }
    return {};
  });
}

}  // namespace framealign
