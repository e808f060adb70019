#include "playout/barrier/supply/own_links.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

// No shorter wait could be the main cause of missing a frame that was in time.
constexpr Duration kTellingWait = kUsualMargin / 2;
// Lanes keep most of a queue at their senders, so other links share little of it. A driver gathers input for less.
constexpr Duration kSharedWait = 8ms;
constexpr Duration kLongestQuiet = 5 * kAdvanceInterval;  // of a link that is given credits

auto in_use(const MemberLinks<ReaderLink>& links) {
  return links | std::views::values | std::views::filter([](const auto& link) { return link->subscriptions > 0; });
}

// With two networks, it may be that only one of them is at fault.
bool has_waited(const ReaderLink& link, MachineTime since, MachineTime now) {
  const ReaderLink* twin = link.twin();
  return link.waited_until >= since && !link.is_short_of_cpu(now) &&
         (twin == nullptr || twin->silent(now) || twin->waited_until >= since);
}

// The nodes of one rack can share a fault.
bool are_as_far_apart_as_any(const MemberLinks<ReaderLink>& links, const auto& is_picked) {
  Dispersal all;
  Dispersal picked;
  for (const auto& link : in_use(links)) {
    all.add(link->location());
    const bool counts_by_its_twin =
        link->twin() != nullptr && link->network() != 0 && link->twin()->subscriptions > 0 && is_picked(*link->twin());
    if (is_picked(*link) && !counts_by_its_twin) picked.add(link->location());
  }
  return picked.widest() != Separation::none && picked.widest() == all.widest();
}

}  // namespace

void OwnLinks::note_notices(ReaderLink& link) { note_wait(link, link.extra_transit()); }

void OwnLinks::note_frame(ReaderLink& link, size_t bytes) {
  note_traffic(link, bytes);
  note_wait(link, link.extra_transit());
}

// The next store is asked only then, so its answer comes a round trip later.
void OwnLinks::note_no_time_for_frame(ReaderLink& link, size_t bytes) {
  note_traffic(link, bytes);
  note_wait(link, link.extra_transit() + link.distance() + kUsualMargin);
}

void OwnLinks::note_traffic(const ReaderLink& link, size_t bytes) {
  const auto rate = static_cast<double>(link.figures().train_rate);
  const Duration to_cross = rate > 0 ? from_seconds(static_cast<double>(bytes) / rate) : 0ns;
  const Duration elapsed = link.last_message() - std::exchange(busy_at_, link.last_message());
  busy_ = std::min(std::max(busy_ - elapsed / 2, 0ns) + to_cross, kPromisedMargin);
}

void OwnLinks::note_wait(ReaderLink& link, Duration wait) {
  if (wait < kSharedWait) return;
  const MachineTime now = link.waited_until = link.last_message();
  if (wait < kTellingWait || link.is_short_of_cpu(now)) return;
  note_traffic(link, 0);
  if (waited_toward_most_nodes(now - wait, now) || is_full_toward_two_nodes(link, now)) held_up_at_ = now;
}

// Of those that have frames to send. The short messages of the others can pass a sender's queue.
bool OwnLinks::waited_toward_most_nodes(MachineTime since, MachineTime now) const {
  const auto waited = [&](const ReaderLink& link) { return has_waited(link, since, now); };
  int lead = 0;
  for (const auto& link : in_use(links_)) {
    if (waited(*link)) {
      ++lead;
    } else if (link->flowing(now) && link->last_message() > since + kTellingWait) {
      --lead;
    }
  }
  return lead >= 0 && are_as_far_apart_as_any(links_, waited);
}

// A train of packets arrives at the rate of its path's narrowest place.
bool OwnLinks::is_full_toward_two_nodes(const ReaderLink& link, MachineTime now) const {
  const auto is_as_narrow = [&](const ReaderLink& other) {
    const uint64_t rate = other.figures().train_rate;
    return rate > 0 && rate / 2 <= link.figures().train_rate && !other.is_short_of_cpu(now);
  };
  return busy_ >= kTellingWait && are_as_far_apart_as_any(links_, is_as_narrow);
}

// One node that runs and answers late is enough, if no other answers at all: their words may be queued behind its own.
void OwnLinks::review(Duration delay, MachineTime now) {
  bool one_runs = false;
  for (const auto& link : in_use(links_)) {
    if (link->is_short_of_cpu(now) || (link->answers_promptly(now) && now < link->last_message() + kLongestQuiet)) {
      at_fault_ = false;
      return;
    }
    one_runs |= link->runs_but_answers_late(delay);
  }
  const auto is_unheard = [&](const ReaderLink& link) { return link.runs_but_answers_late(delay) || link.silent(now); };
  at_fault_ |= one_runs && are_as_far_apart_as_any(links_, is_unheard);
}

}  // namespace framealign
