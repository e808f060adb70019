#pragma once

#include <optional>

#include "base/core/host.h"

namespace framealign {

// The most that a socket may send each second. BBR ignores loss, so on a full link with a small buffer it goes on
// losing a third of its packets, and some then need more repairs than a live frame has time for.
class PacingCeiling {
 public:
  static constexpr double kLossOfAFullLink = 0.18;  // more than any path that is worth using loses by itself

  bool review(const LinkFacts& facts, MachineTime now);  // whether it has changed
  // A reader that has measured its link knows better than this guess.
  void obey(std::optional<double> limit) {
    told_ = limit;
    ceiling_.reset();
  }
  std::optional<double> bytes_per_second() const { return told_ ? told_ : ceiling_; }

 private:
  LinkFacts before_;
  std::optional<MachineTime> since_;
  std::optional<double> ceiling_;
  std::optional<double> told_;
};

}  // namespace framealign
