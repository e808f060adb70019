#include "playout/barrier/supply/doubling.h"

#include <algorithm>
#include <cmath>

#include "cluster/links/full_link.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kRetransmitTimeout = 200ms;
constexpr Duration kOrdinaryEncoder = 200ms;  // of the delay, what a frame has spent before it reaches a store
constexpr double kBadLuck = 1e-4;             // that some packet has, every few seconds
constexpr Duration kLossMemory = 30s;
constexpr Duration kSettlingTime = 2s;      // of calm links, before they are given more
constexpr Duration kRampTime = 3s;          // so that a link that is too small is only a little overfilled
constexpr double kLossFromDoubling = 0.05;  // beyond the path's own
constexpr Duration kQuickStep = 500ms;      // in place of both, on a sound path: a show's first keyframes are through
constexpr Duration kShortageMemory = 5min;
constexpr Duration kTimeToDrain = 600ms;

// To notice, to ask, and to be answered, with the repairs that the unluckiest packet needs each way.
Duration time_to_fail_over(const ReaderLink& link) {
  const double repairs = std::log(kBadLuck) / std::log(std::clamp(link.figures().loss(), kBadLuck, 0.5));
  return kRetransmitTimeout + from_seconds(to_seconds(link.distance()) * (3 + 2 * repairs));
}

bool fails_over_too_slowly(const ReaderLink& link, Duration delay) {
  return link.figures().lossy() && time_to_fail_over(link) > delay - kOrdinaryEncoder;
}

struct LinkTally {
  size_t sending = 0;
  size_t slow = 0;
  size_t troubled = 0;
  double loss = 0;             // the mean
  bool node_is_short = false;  // of room on its wire, or of CPU
};

LinkTally tally_links(Feeds& feeds, Duration delay, Duration long_queue, MachineTime now) {
  LinkTally links;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0 || link->silent(now)) continue;
    links.slow += fails_over_too_slowly(*link, delay) ? 1 : 0;
    ++links.sending;
    links.troubled += link->overloaded(long_queue, now) || link->is_overloaded() ? 1 : 0;
    links.loss += link->figures().loss();
    links.node_is_short |= link->figures().wire_full || link->has_long_lacked_cpu(now);
  }
  links.loss /= static_cast<double>(std::max<size_t>(links.sending, 1));
  return links;
}

// `paths_loss`: from before the doubling.
bool are_full(const LinkTally& links, bool doubled, double paths_loss) {
  if (links.loss > kLossOfAFullLink) return true;
  return doubled ? links.troubled > 0 || links.loss > paths_loss + kLossFromDoubling
                 : 2 * links.troubled > links.sending;
}

// A backlog is not worth sending twice, and a hot camera's holders have handed their readers to other nodes.
bool is_worth_doubling(const Feed* feed) { return feed->supply.deliveries() > 0 && feed->spread <= kCopies; }

}  // namespace

void Doubling::review(Host& host, Feeds& feeds, Duration delay, Duration long_queue, bool is_tight, MachineTime now) {
  const LinkTally links = tally_links(feeds, delay, long_queue, now);
  if (2 * links.slow > links.sending) lossy_until_ = now + (on() ? kLossMemory : 0s);
  const bool for_loss = now <= lossy_until_;
  const bool for_delay = delay <= kShortDelay && std::ranges::any_of(feeds.active(), is_worth_doubling);
  const bool is_quick = delay <= kShortDelay && !for_loss;

  const bool sheds = std::ranges::any_of(feeds.active(), [](const Feed* feed) { return feed->supply.shed(); });
  const bool full = is_tight || sheds || (links.node_is_short && !for_loss) || are_full(links, on(), paths_loss_);
  if (full) may_begin_at_ = std::max(may_begin_at_, now + (on() && !is_tight ? kShortageMemory : kSettlingTime));
  if ((!for_loss && !for_delay) || may_begin_at_ == MachineTime::min())
    may_begin_at_ = std::max(may_begin_at_, now + (is_quick ? kQuickStep : kSettlingTime));

  const Duration ramp_time = is_quick ? kQuickStep : kRampTime;
  const double share = std::clamp(to_seconds(now - std::min(now, may_begin_at_)) / to_seconds(ramp_time), 0.0, 1.0);
  if (share == 0) paths_loss_ = links.loss;
  if (share > 0 && !on()) host.count("both_holders_chosen");
  if (share > 0) last_on_ = now;
  share_ = share;
  double doubled = share * static_cast<double>(feeds.active().size());
  for (Feed* feed : feeds.active())
    feed->supply.send_from_all((doubled-- > 0 && (for_loss || is_worth_doubling(feed))) || feeds.both_holders());
}

bool Doubling::lately(MachineTime now) const { return now < last_on_ + kTimeToDrain; }

}  // namespace framealign
