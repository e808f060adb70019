#include "playout/barrier/supply/pace_and_padding.h"

#include <algorithm>
#include <map>

namespace framealign {
namespace {

constexpr Duration kStoppedCamera = 1s;
constexpr Duration kTimeToBegin = 30s;
constexpr double kOrdinaryCamera = 1e6;  // bytes a second, which a camera is taken to send before its first frame
constexpr double kPace = 1.4;            // of a link's cameras: with headers, nearly the room that a path must have
constexpr double kGrowth = 1.5;          // of what it carries, while it has a backlog
constexpr Duration kLongestHeldBack = 300ms;
constexpr Duration kLossMemory = 1min;  // since a pace that cures the loss must not be lifted for that

struct Load {
  double frames = 0;
  double awaited = 0;
  double coming = 0;  // of the awaited, those that an agent has
  double broken = 0;  // of the frames, those that are not sent until their next keyframe
  bool urgent = false;
};

double rate_if_broken(const Feed& feed, double rate) {
  return feed.supply.awaits_keyframe() && feed.to_spare > 0ns ? rate : 0;
}

double padding_for(const ReaderLink& link, const Load& load, double even_share) {
  if (!link.far()) return 0;
  // One that carries half an even share can take on a failed store's within a few round trips.
  const double to_stay_warm = std::max(std::max(even_share / 2, load.coming) - load.frames, 0.0);
  // A link that missed a keyframe by being cold would otherwise stay idle, and miss the next one too.
  return to_stay_warm + (link.figures().lossy() ? 0 : load.broken);
}

}  // namespace

void set_pace_and_padding(Feeds& feeds, MachineTime now) {
  const auto needs_care = [&](const auto& link) {
    return link->subscriptions > 0 && (link->far() || now < link->last_overfilled() + kLossMemory);
  };
  if (std::ranges::none_of(feeds.links(), needs_care)) return;
  std::map<const ReaderLink*, Load> loads;
  double demand = 0;
  double sure_demand = 0;  // a name that no agent has may never be a camera, and is not worth padding
  for (const Feed* feed : feeds.active()) {
    Load& load = loads[feed->supply.source()];
    const bool awaited = feed->supply.deliveries() == 0 && now < feed->added_at + kTimeToBegin;
    const double rate = now < feed->last_delivery + kStoppedCamera ? feed->rate.value() : 0;
    (awaited ? load.awaited : load.frames) += awaited ? kOrdinaryCamera : rate;
    demand += awaited ? kOrdinaryCamera : rate;
    const double coming = awaited && feed->supply.agent() == AgentState::alive ? kOrdinaryCamera : 0;
    load.coming += coming;
    load.broken += rate_if_broken(*feed, rate);
    sure_demand += awaited ? coming : rate;
    load.urgent |= feed->in_a_hurry;
    // From nearby, a camera begins with a backlog that is nearly due.
    load.urgent |=
        now < feed->added_at + kLongestHeldBack && feed->supply.source() != nullptr && !feed->supply.source()->far();
  }
  const auto links = std::ranges::count_if(feeds.links(), [](const auto& link) { return link->subscriptions > 0; });
  const double even_share = demand / static_cast<double>(links);
  const double sure_share = sure_demand / static_cast<double>(links);
  for (const auto& link : feeds.links() | std::views::filter(needs_care)) {
    const Load& load = loads[link.get()];
    link->padding_rate = padding_for(*link, load, sure_share);
    // BBR would send a backlog at many times the path's rate, and what is lost of it would take seconds to repair.
    if (now < link->last_overfilled() + kLossMemory && !load.urgent) {
      const SenderFigures& figures = link->figures();
      const double to_drain = std::min(static_cast<double>(figures.backlog) / to_seconds(kLongestHeldBack),
                                       kGrowth * static_cast<double>(figures.carried));
      link->pace = std::max({kPace * (load.frames + load.awaited), even_share, 2 * kOrdinaryCamera, to_drain});
    }
  }
}

}  // namespace framealign
