#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// Undoes a counter's wraps. It takes each value as the one nearest the last, so B-frames may step back across a wrap.
class TickCounter {
 public:
  TickCounter(uint32_t ticks_per_second, int bits) : ns_per_tick_(1e9 / ticks_per_second), unused_bits_(64 - bits) {}

  // From the first value seen.
  TimelineTime unwrap(uint64_t ticks) {
    if (!origin_) origin_ = ticks;
    last_ += static_cast<uint64_t>(difference(ticks, *origin_ + last_));
    return TimelineTime(span_of(static_cast<int64_t>(last_)));
  }
  Duration tick() const { return span_of(1); }
  int64_t last_count() const { return static_cast<int64_t>(last_); }
  Duration between(uint64_t from, uint64_t to) const { return span_of(difference(to, from)); }

 private:
  static constexpr double kMaxNs = 0x1p59;  // keeps sums of wild stamps from overflowing

  int64_t difference(uint64_t to, uint64_t from) const {
    return static_cast<int64_t>((to - from) << unused_bits_) >> unused_bits_;
  }
  Duration span_of(int64_t ticks) const {
    return Duration(static_cast<int64_t>(std::clamp(static_cast<double>(ticks) * ns_per_tick_, -kMaxNs, kMaxNs)));
  }

  double ns_per_tick_;
  int unused_bits_;
  std::optional<uint64_t> origin_;
  uint64_t last_ = 0;  // from the origin, modulo 2^64
};

}  // namespace framealign
