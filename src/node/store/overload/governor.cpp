#include "node/store/overload/governor.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 100ms;
constexpr int kLeastSamples = 2;
// Larger batches are cheaper, so a node carries most with some backlog. Past this, outputs would take it for their
// link's.
constexpr Duration kMostLimit = 60ms;
constexpr Duration kLeastLimit = 24ms;
constexpr int kDelayOverLimit = 8;
constexpr double kSaturated = 0.03;    // of the time idle
constexpr Duration kTimeToDrain = 2s;  // a backlog beyond that limit
constexpr double kShareCut = 0.25;     // of the excess that one review finds, which is rough
constexpr double kMostCut = 0.5;
// A camera that returns costs little until its next keyframe, so the last of the idle time is given out slowly.
constexpr double kGrowthPerIdle = 0.25;
constexpr double kLeastGrowth = 0.003;
constexpr double kLeastRoom = 0.1;  // of all streams: if that is too much, they are not what the node is short for

Relief step(Relief relief, int by) { return static_cast<Relief>(static_cast<int>(relief) + by); }

}  // namespace

bool Governor::take_sample(Strain strain, MachineTime now) {
  standing_ = std::min(standing_, strain.backlog);
  idle_ = strain.idle;
  return ++samples_ >= kLeastSamples && now - reviewed_at_ >= kReviewInterval;
}

double Governor::idle_share(MachineTime now) const {
  return to_seconds(idle_ - idle_at_review_) / to_seconds(now - reviewed_at_);
}

bool Governor::is_calm(MachineTime now) const { return relief_ == Relief::none && !is_saturated(now); }

bool Governor::is_saturated(MachineTime now) const { return standing_ > 0ns && idle_share(now) <= kSaturated; }

void Governor::review(Streams streams, MachineTime now) {
  const double idle = idle_share(now);
  // Reviews are rare while turns are long, and each then says more.
  const double weight = std::min(kShareCut * to_seconds(now - reviewed_at_) / to_seconds(kReviewInterval), 1.0);
  // While it has time to spare, frames wait for something else.
  const Duration standing = is_saturated(now) ? std::max(standing_, streams.usual_wait) : 0ns;
  const double growth = to_seconds(standing - std::exchange(last_standing_, standing)) / to_seconds(now - reviewed_at_);
  growth_ = (growth_ + growth) / 2;
  std::tie(reviewed_at_, idle_at_review_, standing_, samples_) = std::tuple(now, idle_, Duration::max(), 0);

  const Duration limit = std::clamp(streams.least_delay / kDelayOverLimit, kLeastLimit, kMostLimit);
  // A backlog grows by the share of the work that does not fit.
  const double excess = std::min(growth, growth_) + (to_seconds(standing - limit) / to_seconds(kTimeToDrain));
  if (standing < (relief_ == Relief::cameras ? limit * 3 / 4 : limit / 3)) {
    loosen(idle, streams.wanted);
  } else if (relief_ < Relief::backlogs) {
    relief_ = standing >= limit ? Relief::backlogs : step(relief_, 1);
  } else if (standing >= limit && excess > 0) {
    leave_out(std::min(weight * excess, kMostCut), streams);
  }
}

void Governor::leave_out(double share, const Streams& streams) {
  const double wanted = streams.wanted;
  const double sent = std::exchange(relief_, Relief::cameras) == Relief::cameras ? std::min(room_, wanted) : wanted;
  room_ = std::max({sent * (1 - share), kLeastRoom * wanted, std::min(sent, streams.spared)});
}

void Governor::loosen(double idle, double wanted) {
  if (relief_ == Relief::cameras)
    room_ += std::max(room_, wanted / 2) * (kLeastGrowth + (kGrowthPerIdle * idle * idle));
  if (relief_ == Relief::cameras ? room_ >= wanted : relief_ != Relief::none) relief_ = step(relief_, -1);
}

}  // namespace framealign
