#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "agent/capture/anchor_fit.h"
#include "base/core/bytes.h"
#include "base/wire/entry.h"

namespace framealign {

// A frame between its encoder and its log.
struct RawFrame {
  uint64_t tag = 0;
  uint64_t hash = 0;
  Bytes payload;
  TimelineTime pts{};
  TimelineTime dts{};
  MachineTime arrival{};
  bool key = false;
  bool doubted = false;       // its stamps are not to be believed
  bool near_jump = false;     // nor to be taken for a guess, which must err early
  Basis basis = Basis::none;  // these two: as its encoder stated them
  Duration error{};
  // Set by the bundler.
  uint8_t bundle_size = 1;
  uint8_t rank = 0;  // its place in its bundle, in capture order
};

// Cuts frames that come in decode order into bundles, each as soon as no frame can still come that precedes it.
class Bundler {
 public:
  // Whether frames that come after the first can be shown before it, as in an open GOP or the middle of any.
  enum class First : uint8_t { alone, may_have_leaders };

  explicit Bundler(Duration period, First first = First::alone) : period_(period), first_(first) {}

  // Both append whole bundles to `out`, in decode order.
  void add(RawFrame frame, std::deque<RawFrame>& out);
  void flush(std::deque<RawFrame>& out);

 private:
  size_t shortest_bundle() const;
  bool settled(size_t size, TimelineTime dts) const;
  void release(size_t size, std::deque<RawFrame>& out);

  Duration period_;
  First first_;
  std::vector<RawFrame> pending_;
  std::optional<TimelineTime> released_until_;  // the last bundle's greatest PTS
};

}  // namespace framealign
