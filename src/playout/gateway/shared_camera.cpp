#include "playout/gateway/shared_camera.h"

#include <algorithm>

#include "playout/gateway/timing.h"

namespace framealign {

void SharedCamera::add(CameraTap& tap) {
  taps_.push_back(&tap);
  review_sharing();
}

void SharedCamera::remove(CameraTap& tap) {
  std::erase(taps_, &tap);
  withdraw(tap, {}, {UINT64_MAX, UINT64_MAX});
  review_sharing();
}

void SharedCamera::review_sharing() {
  shared_ =
      std::ranges::any_of(taps_, [this](const CameraTap* tap) { return tap->output() != taps_.front()->output(); });
  for (CameraTap* tap : taps_) tap->allow_pushing(!shared_);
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
    if (const auto kept = kept_.find(position); kept != kept_.end() && kept->second.instant() >= tap.useful_from()) {
      tap.give_output(kept->second.frame);
      continue;
    }
    Asks& asks = open_[position];
    part.entries = {slot, Range::of(position)};
    const bool sent = must_send(asks, tap);
    asks.push_back({&tap, part, now, sent});
    if (sent) append_range(to_send, slot, part.entries.range);
    // An output may have nowhere else to turn, so the store that it chose first gets its chance too.
    for (Ask& ask : asks) {
      if (ask.tap->output() == tap.output() && !ask.sent && must_send(asks, *ask.tap)) send(ask);
    }
  }
  for (const SlotRange& entries : to_send) {
    part.entries = entries;
    tap.ask_store(part);
  }
}

// An output asks a second store when it has lost faith in the first. That counts against another output's request only
// if that one's link has answered nothing since, because a queue there is invisible from here.
bool SharedCamera::must_send(const Asks& earlier, const CameraTap& tap) {
  const auto own = std::ranges::find_if(
      earlier, [&](const Ask& ask) { return ask.tap != &tap && ask.tap->output() == tap.output(); });
  return std::ranges::none_of(earlier, [&](const Ask& ask) {
    if (!ask.sent || (tap.live() && !ask.tap->live())) return false;  // a recorder's request may wait behind history
    if (own == earlier.end()) return true;
    return ask.tap->output() != tap.output() && ask.tap->last_answer() > own->time;
  });
}

void SharedCamera::send(Ask& ask) {
  ask.sent = true;
  ask.tap->ask_store(ask.request);
}

bool SharedCamera::on_delivered(const CameraTap& from, const DeliveredFrame& frame, MachineTime now) {
  const Position position = frame.message.header.position();
  const auto open = open_.extract(position);
  if (open) {
    for (const Ask& ask : open.mapped()) {
      if (ask.tap->output() != from.output()) ask.tap->give_output(frame);
    }
  }
  kept_.try_emplace(kept_.end(), position, Kept{frame, now});
  // A replay reads much faster than time passes.
  const ClusterTime oldest = kept_.rbegin()->second.instant() - kSharedFrameLife;
  while (kept_.begin()->second.instant() < oldest) kept_.erase(kept_.begin());
  return open && std::ranges::count(open.mapped(), &from, &Ask::tap) > 0;
}

void SharedCamera::on_refused(const CameraTap& from, Range range) { withdraw(from, range.start(), range.limit()); }

void SharedCamera::withdraw(const CameraTap& tap, Position from, Position to) {
  for (auto open = open_.lower_bound(from); open != open_.end() && open->first < to;) {
    Asks& asks = open->second;
    std::erase_if(asks, [&](const Ask& ask) { return ask.tap == &tap; });
    for (Ask& ask : asks) {
      if (!ask.sent && must_send(asks, *ask.tap)) send(ask);
    }
    open = asks.empty() ? open_.erase(open) : std::next(open);
  }
}

void SharedCamera::maintain(MachineTime now) {
  while (!kept_.empty() && now - kept_.begin()->second.arrived > kSharedFrameLife) kept_.erase(kept_.begin());
  const auto is_promising = [&](const Ask& ask) {
    return ask.sent && std::max(ask.time, ask.tap->last_answer()) > now - kLongestSharedWait;
  };
  for (auto open = open_.begin(); open != open_.end();) {
    Asks& asks = open->second;
    const bool too_old = now - asks.front().time > kSharedFrameLife;
    const bool stuck = too_old || std::ranges::none_of(asks, is_promising);
    for (Ask& ask : asks) {
      if (stuck && !ask.sent) send(ask);
    }
    open = too_old ? open_.erase(open) : std::next(open);
  }
}

}  // namespace framealign
