#include "playout/barrier/supply/doubling.h"

#include <algorithm>
#include <cmath>

#include "cluster/links/full_link.h"

namespace framealign {
namespace {

constexpr Duration kRetransmitTimeout = 200ms;
constexpr Duration kOrdinaryEncoder = 200ms;  // of the delay, what a frame has spent before it reaches a store
constexpr double kBadLuck = 1e-4;             // that some packet has, every few seconds
constexpr Duration kLossMemory = 30s;
constexpr Duration kSettlingTime = 2s;      // of calm links, before they are given more
constexpr Duration kRampTime = 3s;          // so that a link that is too small is only a little overfilled
constexpr double kLossFromDoubling = 0.05;  // beyond the path's own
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

}  // namespace

void Doubling::review(Host& host, Feeds& feeds, Duration delay, Duration long_queue, bool is_tight, MachineTime now) {
  size_t sending = 0;
  size_t slow = 0;
  size_t troubled = 0;
  double loss = 0;
  for (const auto& link : feeds.links()) {
    if (link->subscriptions == 0 || link->silent(now)) continue;
    slow += fails_over_too_slowly(*link, delay) ? 1 : 0;
    ++sending;
    troubled += link->overloaded(long_queue, now) ? 1 : 0;
    loss += link->figures().loss();
  }
  if (2 * slow > sending) needed_until_ = now + (on() ? kLossMemory : 0s);
  loss /= static_cast<double>(std::max<size_t>(sending, 1));
  const bool sheds = std::ranges::any_of(feeds.active(), [](const Feed* feed) { return feed->supply.shed(); });
  const bool full = is_tight || sheds || loss > kLossOfAFullLink || (on() ? troubled > 0 : 2 * troubled > sending) ||
                    (on() && loss > paths_loss_ + kLossFromDoubling);
  if (full) may_begin_at_ = std::max(may_begin_at_, now + (on() && !is_tight ? kShortageMemory : kSettlingTime));
  if (now > needed_until_) may_begin_at_ = std::max(may_begin_at_, now + kSettlingTime);

  const double share = std::clamp(to_seconds(now - std::min(now, may_begin_at_)) / to_seconds(kRampTime), 0.0, 1.0);
  if (share == 0) paths_loss_ = loss;
  if (share > 0 && !on()) host.count("both_holders_chosen");
  if (share > 0) last_on_ = now;
  share_ = share;
  double doubled = share * static_cast<double>(feeds.active().size());
  for (Feed* feed : feeds.active()) feed->supply.send_from_all(doubled-- > 0 || feeds.both_holders());
}

bool Doubling::lately(MachineTime now) const { return now < last_on_ + kTimeToDrain; }

}  // namespace framealign
