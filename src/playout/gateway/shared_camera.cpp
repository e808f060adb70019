#include "playout/gateway/shared_camera.h"

#include <algorithm>
#include <ranges>

#include "playout/gateway/timing.h"

namespace framealign {
namespace {

// An output for which every frame is overdue is in no hurry to fetch them, so others must not wait for it.
auto claim_to_lead(const CameraTap* tap, Duration least_age) {
  const Advance& credit = tap->credit();
  const bool all_overdue = least_age > std::chrono::milliseconds(credit.in_time_below) + kPromisedMargin;
  return std::tuple(credit.number == 0, all_overdue, credit.in_time_below, -credit.priority);
}

}  // namespace

void SharedCamera::add(CameraTap& tap) {
  taps_.push_back(&tap);
  review_sharing();
}

void SharedCamera::remove(CameraTap& tap) {
  std::erase(taps_, &tap);
  withdraw(tap, {}, {UINT64_MAX, UINT64_MAX});
  review_sharing();
}

// Of the recent frames, as they left their encoder.
Duration SharedCamera::least_age() const {
  std::optional<Duration> least;
  for (const Kept& kept : kept_ | std::views::values | std::views::reverse) {
    if (kept.instant() < kept_.rbegin()->second.instant() - kSharedFrameLife) break;
    const Duration age = std::chrono::microseconds(kept.frame.message.header.age_us);
    least = std::min(least.value_or(age), age);
  }
  return least.value_or(0ns);
}

void SharedCamera::review_sharing() {
  shared_ =
      std::ranges::any_of(taps_, [this](const CameraTap* tap) { return tap->output() != taps_.front()->output(); });
  std::optional<uint64_t> leader;
  if (!taps_.empty()) {
    const Duration age = shared_ ? least_age() : 0ns;
    const CameraTap* best = std::ranges::min(
        taps_, {}, [&](const CameraTap* tap) { return std::pair(claim_to_lead(tap, age), tap->output() != leader_); });
    if (best->credit().number > 0) leader = best->output();
  }
  for (CameraTap* tap : taps_) tap->allow_pushing(!shared_ || tap->output() == leader);
  if (std::exchange(leader_, leader) == leader) return;
  leader_reached_.reset();
  for (auto& [position, asks] : open_) send_unsent(asks, position);
}

// It has no use for what it has passed over.
void SharedCamera::note_leader_reached(Position position) {
  const Position before = leader_reached_.value_or(Position{});
  leader_reached_ = std::max(before, position);
  for (auto open = open_.lower_bound(before); open != open_.end() && open->first <= position; ++open)
    send_unsent(open->second, open->first);
}

// Where a new leader will begin is not known until it has something.
bool SharedCamera::left_to_leader(const CameraTap& tap, Position position) const {
  return leader_ && tap.output() != leader_ && (!leader_reached_ || position > *leader_reached_);
}

void SharedCamera::fetch(CameraTap& tap, const Fetch& request, MachineTime now) {
  if (!shared_) return tap.ask_store(request);
  Fetch part = request;
  std::vector<SlotRange> to_send;
  const auto& [slot, range] = request.entries;
  // History passes in one piece. Going through a minute of it frame by frame would hold up the other outputs.
  const Position recent = std::clamp(kept_.empty() ? Position{} : kept_.begin()->first, range.start(), range.limit());
  if (recent > range.start()) to_send.push_back({slot, {range.run, range.first, recent.index}});
  for (Position position = recent; position < range.limit(); ++position.index) {
    if (const auto kept = kept_.find(position); kept != kept_.end() && kept->second.instant() >= tap.credit().since) {
      tap.give_output(kept->second.frame);
      continue;
    }
    Asks& asks = open_[position];
    part.entries = {slot, Range::of(position)};
    const bool sent = must_send(asks, tap, position);
    asks.push_back({&tap, part, now, sent});
    if (sent) append_range(to_send, slot, part.entries.range);
    // An output may have nowhere else to turn, so the store that it chose first gets its chance too.
    for (Ask& ask : asks) {
      if (ask.tap->output() == tap.output() && !ask.sent && must_send(asks, *ask.tap, position)) send(ask);
    }
  }
  for (const SlotRange& entries : to_send) {
    part.entries = entries;
    tap.ask_store(part);
  }
}

// An output asks a second store when it has lost faith in the first. That counts against another output's request only
// if that one's link has answered nothing since, because a queue there is invisible from here.
bool SharedCamera::must_send(const Asks& earlier, const CameraTap& tap, Position position) const {
  if (left_to_leader(tap, position)) return false;
  const auto own = std::ranges::find_if(
      earlier, [&](const Ask& ask) { return ask.tap != &tap && ask.tap->output() == tap.output(); });
  return std::ranges::none_of(earlier, [&](const Ask& ask) {
    if (!ask.sent) return false;
    if (own == earlier.end()) return true;
    return ask.tap->output() != tap.output() && ask.tap->last_answer() > own->time;
  });
}

void SharedCamera::send(Ask& ask) {
  ask.sent = true;
  ask.tap->ask_store(ask.request);
}

void SharedCamera::send_unsent(Asks& asks, Position position) {
  for (Ask& ask : asks) {
    if (!ask.sent && must_send(asks, *ask.tap, position)) send(ask);
  }
}

bool SharedCamera::on_delivered(const CameraTap& from, const DeliveredFrame& frame, MachineTime now) {
  const Position position = frame.message.header.position();
  const auto open = open_.extract(position);
  if (open) {
    for (const Ask& ask : open.mapped()) {
      if (ask.tap->output() != from.output()) ask.tap->give_output(frame);
    }
  }
  if (from.output() == leader_) note_leader_reached(position);
  kept_.try_emplace(kept_.end(), position, Kept{frame, now});
  const ClusterTime oldest = kept_.rbegin()->second.instant() - kSharedFrameLife;
  while (kept_.begin()->second.instant() < oldest) kept_.erase(kept_.begin());
  return open && std::ranges::count(open.mapped(), &from, &Ask::tap) > 0;
}

// What the link has no room for, it has no room for whoever asks. Only an output that matters more may try.
void SharedCamera::on_left_out(const CameraTap& from, const Delivery& header) {
  const Position position = header.header.position();
  const auto open = open_.find(position);
  if (from.output() == leader_ && header.left_out == LeftOut::shed && open != open_.end()) {
    std::erase_if(open->second, [&](const Ask& ask) {
      const bool follows =
          !ask.sent && ask.tap->output() != leader_ && ask.tap->credit().priority <= from.credit().priority;
      if (follows) ask.tap->give_output({header, {}});
      return follows;
    });
  }
  if (from.output() == leader_) note_leader_reached(position);
  on_refused(from, Range::of(position));
}

void SharedCamera::on_refused(const CameraTap& from, Range range) { withdraw(from, range.start(), range.limit()); }

void SharedCamera::withdraw(const CameraTap& tap, Position from, Position to) {
  for (auto open = open_.lower_bound(from); open != open_.end() && open->first < to;) {
    Asks& asks = open->second;
    std::erase_if(asks, [&](const Ask& ask) { return ask.tap == &tap; });
    send_unsent(asks, open->first);
    open = asks.empty() ? open_.erase(open) : std::next(open);
  }
}

void SharedCamera::maintain(MachineTime now) {
  review_sharing();
  while (!kept_.empty() && now - kept_.begin()->second.arrived > kSharedFrameLife) kept_.erase(kept_.begin());
  const auto is_promising = [&](const Ask& ask) {
    return ask.sent && std::max(ask.time, ask.tap->last_answer()) > now - kLongestSharedWait;
  };
  for (auto open = open_.begin(); open != open_.end();) {
    Asks& asks = open->second;
    const bool too_old = now - asks.front().time > kSharedFrameLife;
    const bool stuck =
        too_old || (!(leader_reached_ && open->first > *leader_reached_) && std::ranges::none_of(asks, is_promising));
    for (Ask& ask : asks) {
      if (stuck && !ask.sent) send(ask);
    }
    open = too_old ? open_.erase(open) : std::next(open);
  }
}

}  // namespace framealign
