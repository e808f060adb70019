#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <utility>

#include "cluster/lane/wire_budget.h"

namespace framealign::lane {

// One lane's part of a WireBudget.
class WireShare {
 public:
  struct Reckoning {
    double rate = 0;
    Duration queue{};
  };

  explicit WireShare(std::shared_ptr<WireBudget> budget) : budget_(std::move(budget)) {}
  WireShare(const WireShare&) = delete;
  WireShare& operator=(const WireShare&) = delete;
  ~WireShare() { give_up(); }

  // `own`: the time that this lane's packets take. `trip`: how long they are on their way. Gives the part of that which
  // other lanes may have taken, so a lane that meets no queue is not held up by another's narrow path.
  Duration taken_by_other_lanes(Duration own, Duration trip) {
    const Duration counted = std::min(own, trip);
    budget_->taken += counted - std::exchange(taken_, counted);
    return std::min(trip, budget_->taken) - counted;
  }

  bool is_an_outputs() const { return budget_->feeds_one_output; }
  Duration taken_by_all_others() const { return budget_->taken - taken_; }

  // A far queue shows only a round trip later, so lanes on one path reckon it from what they send. Gives the bytes that
  // may join it before it is as long as `allowed`.
  double room(double train_rate, Duration allowed, MachineTime now) {
    WireBudget& budget = *budget_;
    if (!budget.is_one_path) return std::numeric_limits<double>::infinity();
    if (train_rate >= budget.best_train_rate || now > budget.best_seen_at + kBestMemory) {
      budget.best_train_rate = std::max(train_rate, kBestKept * budget.best_train_rate);
      budget.best_seen_at = now;
    }
    budget.reckoned_rate =
        std::clamp(budget.reckoned_rate, budget.best_train_rate, kMostBeyondTrains * budget.best_train_rate);
    return budget.reckoned_rate * to_seconds(allowed - reckoning(now).queue);
  }

  Reckoning reckoning(MachineTime now) const {
    return {budget_->reckoned_rate, std::max(budget_->drained_at - now, 0ns)};
  }
  void check_reckoning(Reckoning then, Duration queue_met) {
    if (then.queue < kTellingQueue) return;
    double& rate = budget_->reckoned_rate;
    if (queue_met < kTellingQueue / 2) rate = std::max(rate, kStep * then.rate);
    if (queue_met > then.queue + kTellingQueue) rate = std::min(rate, then.rate / kStep);
  }

  void note_sent(size_t bytes, MachineTime now) {
    if (budget_->reckoned_rate == 0) return;
    const Duration span = from_seconds(static_cast<double>(bytes) / budget_->reckoned_rate);
    budget_->drained_at = std::max(budget_->drained_at, now) + span;
  }

  void note_delivered(size_t bytes, MachineTime now) {
    if (budget_->is_one_path) budget_->delivery.note(budget_->delivered_bytes += bytes, now);
  }
  double delivery_rate() const { return budget_->delivery.per_second(); }  // zero unless they are on one path

  // A busy lane is woken by its reports, and would always take the room before one whose frames have waited longer.
  bool has_its_turn(Duration wait, bool is_held_by_others, MachineTime now) {
    WireBudget& budget = *budget_;
    if (!budget.is_one_path) return true;
    if (budget.first_in_line == this || now > budget.it_asked_at + kPlaceKept) budget.first_in_line = nullptr;
    if (budget.first_in_line != nullptr && wait <= budget.its_wait) return wait + kTurn > budget.its_wait;
    if (is_held_by_others) {
      budget.first_in_line = this;
      budget.its_wait = wait;
      budget.it_asked_at = now;
    }
    return true;
  }

  void give_up() {
    budget_->taken -= std::exchange(taken_, 0ns);
    if (budget_->first_in_line == this) budget_->first_in_line = nullptr;
  }

 private:
  static constexpr Duration kTurn = 20ms;
  static constexpr Duration kPlaceKept = 10ms;
  static constexpr Duration kBestMemory = 5s;
  static constexpr Duration kTellingQueue = 5ms;
  static constexpr double kStep = 1.05;
  static constexpr double kMostBeyondTrains = 8;
  static constexpr double kBestKept = 0.9;  // since the trains of busy lanes show only their shares

  std::shared_ptr<WireBudget> budget_;
  Duration taken_{};
};

}  // namespace framealign::lane
