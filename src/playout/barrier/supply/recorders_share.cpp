#include "playout/barrier/supply/recorders_share.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kLastingQueue = 150ms;  // longer than a burst of keyframes makes
constexpr Duration kTimeToYield = 1500ms;
constexpr double kShareOfLink = 0.8;  // for live frames and recorders together; the rest drains the queue
constexpr double kMostKept = 0.7;     // of what they took, each time that live frames still wait
constexpr double kTrickle = 0.05;     // of what the cameras need
constexpr double kLeastPace = 50e3;
constexpr double kLittle = 0.15;  // of what live frames get
constexpr Duration kDoublingTime = 8s;
// Where trains show the link to be so many times wider than its traffic, the queue was probably a node's own.
constexpr double kAmpleRoom = 8;
constexpr Duration kDoublingTimeWithRoom = 500ms;

bool is_in_use(const ReaderLink& link, MachineTime now) { return link.subscriptions > 0 && !link.silent(now); }

}  // namespace

void RecordersShare::review(Feeds& feeds, const CameraBudget::Links& links, double arriving, double need,
                            MachineTime now) {
  double taken = 0;
  for (const auto& link : feeds.links())
    taken += is_in_use(*link, now) ? static_cast<double>(link->figures().to_recorders) : 0;
  const Duration elapsed = std::min(now - std::exchange(reviewed_at_, now), RecentRate::kWindow);
  if (!links.path_is_behind) {
    kept_up_at_ = now;
    const bool has_room = links.train_rate > kAmpleRoom * (arriving + pace_);
    const Duration doubling_time = has_room ? kDoublingTimeWithRoom : kDoublingTime;
    if (pace_ > 0) pace_ += (pace_ + need) * to_seconds(elapsed) / to_seconds(doubling_time);
    if (pace_ > 2 * (taken + need)) pace_ = 0;
  } else if (taken > 0 && now > kept_up_at_ + kLastingQueue &&
             now > lowered_at_ + RecentRate::kWindow + 2 * links.round_trip) {
    const double spare = std::min(kShareOfLink * (arriving + taken) - need, kMostKept * taken);
    pace_ = std::max({spare, kTrickle * need, kLeastPace});
    lowered_at_ = now;
  }
  is_making_room_ = pace_ > 0 && now > kept_up_at_ && now < kept_up_at_ + kTimeToYield && taken > kLittle * arriving &&
                    arriving + taken > need;
  tell_stores(feeds, taken, now);
}

// Most goes to the stores that they read from now.
void RecordersShare::tell_stores(Feeds& feeds, double taken, MachineTime now) const {
  const auto stores = std::ranges::count_if(feeds.links(), [&](const auto& link) { return is_in_use(*link, now); });
  const double for_all = pace_ / 2;
  for (const auto& link : feeds.links()) {
    const double claim =
        static_cast<double>(link->figures().to_recorders) + for_all / std::max(static_cast<double>(stores), 1.0);
    link->recorders_pace = pace_ > 0 ? pace_ * std::min(claim / (taken + for_all), 1.0) : 0;
  }
}

}  // namespace framealign
