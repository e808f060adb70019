#include "agent/uplink/drafts.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/timing.h"

namespace framealign {

// Only the time of day means anything to the next agent, which may run after a reboot. `capture` is the machine's,
// which that reboot may set, and `tick` is the cluster's, or zero.
void Drafts::add(Entry draft, MachineTime arrived) {
  draft.header.kind = EntryKind::unsynced;
  draft.header.capture = ClusterTime(std::max(host_.wall_now().time_since_epoch() - (host_.now() - arrived), 0ns));
  if (const auto day = spool_ != nullptr ? spool_->inheritance().clusters_day_at(arrived) : std::nullopt)
    draft.header.tick = ClusterTime(std::max(day->time_since_epoch(), 0ns));
  invariant(is_draft(draft.header));
  const auto payload_bytes = static_cast<uint32_t>(draft.payload.size());
  waiting_.push_back({std::move(draft), arrived, payload_bytes});
}

void Drafts::recover(const std::vector<SpoolScan::Found>& left_behind, MachineTime agent_began,
                     ClusterTime timed_until) {
  timed_until_ = std::max(timed_until_, timed_until);
  agent_began_ = agent_began;
  for (const SpoolScan::Found& found : left_behind) {
    orphans_.push_front(
        {{found.record.header}, {}, found.record.payload_bytes, found.offset, /*offered=*/true, /*recovered=*/true});
  }
  std::ranges::sort(recovered(), {}, [](const Draft& draft) { return draft.entry.header.position(); });
}

std::ranges::subrange<std::deque<Drafts::Draft>::iterator> Drafts::recovered() {
  return {orphans_.begin(), std::ranges::partition_point(orphans_, &Draft::recovered)};
}

// Counts back from this agent's start, since they all came before that.
void Drafts::date_recovered(Duration longest_pause, std::optional<WallTime> clusters_day) {
  MachineTime next_arrived = agent_began_;
  ClusterTime next_day_time(host_.wall_now().time_since_epoch() - (host_.now() - agent_began_));
  if (spool_ != nullptr) next_day_time -= spool_->inheritance().day_was_set_by();
  for (Draft& draft : recovered() | std::views::reverse) {
    const EntryHeader& header = draft.entry.header;
    const Duration pause = std::exchange(next_day_time, header.capture) - header.capture;
    const bool believed = pause >= 0ns && pause - header.rate.period() <= longest_pause;
    if (clusters_day && header.tick != ClusterTime{}) {
      const Duration ago = clusters_day->time_since_epoch() - header.tick.time_since_epoch();
      next_arrived = std::min(next_arrived, host_.now() - ago);
    } else {
      next_arrived -= believed ? pause : header.rate.period();
    }
    draft.arrived = next_arrived;
  }
}

std::optional<Drafts::Draft> Drafts::take_oldest(RunId run) {
  const auto found = std::ranges::find(waiting_, run, [](const Draft& draft) { return draft.entry.header.run; });
  if (found == waiting_.end()) return std::nullopt;
  Draft draft = std::move(*found);
  waiting_.erase(found);
  return draft;
}

void Drafts::give_times(const EntryHeader& header, Home home) {
  std::optional<Draft> draft = take_oldest(header.run);
  invariant(draft && draft->entry.header.position() == header.position());
  if (!draft) return;
  if (header.bundle_offset == 0) bundle_may_be_live_ = host_.now() - draft->arrived < kMaxLiveAge;
  hand_over(std::move(*draft), header, home, bundle_may_be_live_);
}

void Drafts::hand_over(Draft draft, const EntryHeader& header, Home home, bool may_be_live) {
  if (draft.spooled_at) {
    spool_->number(home.log, *draft.spooled_at, header);
  } else if (draft.offered) {
    timed_[header.position()] = {header, home.log};
  }
  if (may_be_live || !draft.offered) {
    home.outbox.append({header, std::move(draft.entry.payload)}, draft.arrived, host_.now());
  } else {
    home.outbox.hold({header, draft.spooled_at ? Bytes() : std::move(draft.entry.payload)}, draft.payload_bytes);
  }
}

bool Drafts::note_dropped(RunId run, CameraLog::Cause cause) {
  std::optional<Draft> draft = take_oldest(run);
  if (!draft || !draft->spooled_at) return false;
  if (cause == CameraLog::Cause::forbidden) {
    release(*draft);
    return false;
  }
  draft->entry.payload = {};
  orphans_.push_back(std::move(*draft));
  return true;
}

void Drafts::orphan_all() { std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(orphans_)); }

void Drafts::drop_own_orphans() {
  for (; !orphans_.empty() && !orphans_.back().recovered; orphans_.pop_back()) release(orphans_.back());
}

ClusterTime Drafts::arrival_of(const Draft& draft, const ClockReading& now) const {
  return now.estimate - (host_.now() - draft.arrived);
}

void Drafts::release(const Draft& draft) {
  if (draft.spooled_at) spool_->release(*draft.spooled_at);
}

size_t Drafts::whole_bundle_at(size_t place) const {
  const EntryHeader& first = orphans_[place].entry.header;
  const size_t end = place + first.bundle_size;
  const bool whole = first.bundle_offset == 0 && end <= orphans_.size() &&
                     orphans_[end - 1].entry.header.position() == Position{first.run, first.bundle_end() - 1};
  return whole ? first.bundle_size : 0;
}

// The run gets no `end` entry: its own agent may have gone on with it, on a disk that took no note of that.
bool Drafts::save_first_orphan_run(Home home, const ClockReading& now, std::optional<WallTime> clusters_day) {
  const Draft& oldest = orphans_.front();
  const RunId run = oldest.entry.header.run;
  bool has_saved_some = false;
  ClusterTime& instant = last_orphan_instant_;
  if (oldest.recovered) {
    const auto is_too_early = [&] { return arrival_of(oldest, now) < timed_until_ - uplink::kOrphanSlack; };
    date_recovered(uplink::kLongestOrphanPause, clusters_day);
    if (is_too_early()) date_recovered(uplink::kShortOrphanPause, clusters_day);
    if (is_too_early()) date_recovered(uplink::kShortOrphanPause, std::nullopt);  // the cluster's has been set
  }
  // Its earlier frames may have had their true times, and those never go back.
  if (oldest.entry.header.index > 0 && oldest.recovered)
    instant = std::max(instant, std::min(timed_until_, arrival_of(oldest, now)));
  size_t place = 0;
  while (place < orphans_.size() && orphans_[place].entry.header.run == run) {
    if (whole_bundle_at(place) == 0) {
      release(orphans_[place++]);
      continue;
    }
    // Frames come in bursts, so the rate spaces them for as long as that agrees with their arrival.
    const ClusterTime guess = arrival_of(orphans_[place], now) - uplink::kOrphanCaution;
    const Duration period = orphans_[place].entry.header.rate.period();
    const ClusterTime start =
        std::max(instant, std::clamp(instant + period, guess - uplink::kOrphanSlack, guess + uplink::kOrphanSlack));
    has_saved_some = true;
    for (size_t left = whole_bundle_at(place); left > 0; --left) {
      Draft& draft = orphans_[place++];
      EntryHeader header = draft.entry.header;
      header.bundle_time = start;
      header.instant = header.tick = header.capture =
          start + static_cast<int64_t>(header.seq - header.bundle_first()) * period;
      header.era = now.era;
      header.bound_us = header.age_us = UINT32_MAX;
      instant = std::max(instant, header.instant);
      if (home.outbox.has(header.position())) {
        release(draft);  // a copy of its spool had it too
      } else {
        hand_over(std::move(draft), header, home);
      }
    }
  }
  orphans_.erase(orphans_.begin(), orphans_.begin() + static_cast<ptrdiff_t>(place));
  return has_saved_some;
}

bool Drafts::offer_to_spool(MachineTime arrived_by, size_t room, std::vector<Spool::Item>& items) {
  for (std::deque<Draft>* drafts : {&orphans_, &waiting_}) {
    auto draft = drafts->end();
    while (draft != drafts->begin() && !std::prev(draft)->spooled_at) --draft;
    for (bool first = true; draft != drafts->end(); ++draft, first = false) {
      // Half a bundle would be of no use to the next agent.
      const bool may_stop = first || draft->entry.header.bundle_offset == 0;
      if (may_stop && draft->arrived > arrived_by) break;
      if (may_stop && room == 0) return true;
      draft->offered = true;
      items.push_back({camera_, draft->entry});
      room -= std::min(room, sizeof(Draft) + draft->payload_bytes);
    }
  }
  return false;
}

bool Drafts::note_spooled(Position position, uint64_t offset) {
  if (const auto timed = timed_.extract(position)) {
    spool_->number(timed.mapped().log, offset, timed.mapped().header);
    return true;
  }
  for (std::deque<Draft>* drafts : {&waiting_, &orphans_}) {
    for (Draft& draft : *drafts | std::views::reverse) {
      if (draft.entry.header.position() != position) continue;
      draft.spooled_at = offset;
      if (drafts == &orphans_) draft.entry.payload = {};
      return true;
    }
  }
  return false;
}

void Drafts::note_no_write_is_under_way(const Outboxes& outboxes) {
  for (const auto& [position, timed] : std::exchange(timed_, {})) {
    if (const auto home = outboxes.find(timed.log); home != outboxes.end())
      home->second->let_go(position, {}, host_.now());
  }
}

uint64_t Drafts::unspooled() const {
  const auto in_memory = [](const Draft& draft) { return !draft.spooled_at; };
  return timed_.size() +
         static_cast<uint64_t>(std::ranges::count_if(orphans_, in_memory) + std::ranges::count_if(waiting_, in_memory));
}

}  // namespace framealign
