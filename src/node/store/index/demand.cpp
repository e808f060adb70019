#include "node/store/index/demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kAveragingTime = 1500ms;
// The first keyframe inflates so early an average, but spreading too wide costs less than the holders' backlog.
constexpr Duration kSettlingTime = 90ms;
constexpr Duration kStoppedAfter = 2s;
constexpr Duration kNarrowingWait = 10s;
constexpr double kMostBytesPerStore = 500e6 / 8;
constexpr size_t kLeastReadersPerStore = 8;  // each further store costs the holders a stream

}  // namespace

void Demand::update(Duration elapsed, size_t readers) {
  quiet_for_ = new_bytes_ > 0 ? 0ns : quiet_for_ + elapsed;
  if (new_bytes_ == 0 && (flowing_for_ == 0ns || quiet_for_ > kStoppedAfter)) {
    flowing_for_ = 0ns;
    rate_ = 0;
    spread_ = 0;
    return;
  }
  flowing_for_ += elapsed;
  const Duration span = std::max(std::min(flowing_for_, kAveragingTime), elapsed);
  rate_ += (static_cast<double>(std::exchange(new_bytes_, 0)) - rate_ * to_seconds(elapsed)) / to_seconds(span);
  if (flowing_for_ < kSettlingTime) return;

  const auto by_rate = static_cast<size_t>(std::ceil(rate_ * static_cast<double>(readers) / kMostBytesPerStore));
  const size_t stores = std::min(by_rate, readers / kLeastReadersPerStore);
  const auto needed = static_cast<uint32_t>(stores > kCopies ? stores : 0);
  wider_than_needed_for_ = needed < spread_ ? wider_than_needed_for_ + elapsed : 0ns;
  if (needed > spread_ || wider_than_needed_for_ > kNarrowingWait) spread_ = needed;
}

}  // namespace framealign
