#pragma once

#include <optional>

#include "base/wire/entry.h"

namespace framealign {

// Tells an encoder that is always too slow from one that is catching up after a stall.
class EncoderLag {
 public:
  // For each newest frame in turn. It was too slow if it left its encoder older than `limit`.
  void follow(const EntryHeader& frame, Duration limit) {
    constexpr Duration kTimeToTell = 200ms;
    if (!frame.is_placed()) return;
    const Duration age = std::chrono::microseconds(frame.age_us);
    if (age <= limit) {
      first_.reset();
    } else if (!first_) {
      first_ = {frame.capture, age};
    }
    // After a stall, each frame is younger than the last by a whole period. A slow encoder's frames all stay old.
    const Duration span = first_ ? frame.capture - first_->capture : 0ns;
    lasts_ = first_ && span > kTimeToTell && age + span / 2 > first_->age;
  }

  bool lasts() const { return lasts_; }

 private:
  struct Sample {
    ClusterTime capture;
    Duration age;
  };
  std::optional<Sample> first_;  // of the latest frames, if all were too slow
  bool lasts_ = false;
};

}  // namespace framealign
