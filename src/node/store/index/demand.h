#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/time.h"

namespace framealign {

// How much readers want of one camera at one store.
class Demand {
 public:
  void note_frame(size_t bytes) { new_bytes_ += bytes; }
  // Call it several times a second. `readers` counts those that other stores serve too.
  void update(Duration elapsed, size_t readers);

  double bytes_per_second() const { return rate_ * sources; }  // that this store sends
  double rate() const { return rate_; }
  // How many stores should hold its live frames, so that none has too much of it to send.
  uint32_t spread() const { return spread_; }

  uint32_t sources = 0;  // readers that this store sends it to

 private:
  size_t new_bytes_ = 0;
  double rate_ = 0;
  Duration flowing_for_{};
  Duration quiet_for_{};
  Duration wider_than_needed_for_{};
  uint32_t spread_ = 0;
};

}  // namespace framealign
