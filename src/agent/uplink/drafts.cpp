#include "agent/uplink/drafts.h"

#include <algorithm>
#include <ranges>

#include "agent/uplink/timing.h"

namespace framealign {

// Only the time of day means anything to the next agent, which may run after a reboot.
void Drafts::add(Entry draft, MachineTime arrived) {
  draft.header.kind = EntryKind::unsynced;
  draft.header.capture = ClusterTime(std::max(host_.wall_now().time_since_epoch() - (host_.now() - arrived), 0ns));
  invariant(is_draft(draft.header));
  const auto payload_bytes = static_cast<uint32_t>(draft.payload.size());
  waiting_.push_back({std::move(draft), arrived, payload_bytes});
}

void Drafts::recover(const std::vector<SpoolScan::Found>& left_behind, MachineTime agent_began) {
  agent_began_ = agent_began;
  for (const auto& [record, offset, cluster, key] : left_behind)
    orphans_.push_front({{record.header}, {}, record.payload_bytes, offset, /*offered=*/true, /*recovered=*/true});
  std::ranges::sort(recovered(), {}, [](const Draft& draft) { return draft.entry.header.position(); });
}

std::ranges::subrange<std::deque<Drafts::Draft>::iterator> Drafts::recovered() {
  return {orphans_.begin(), std::ranges::partition_point(orphans_, &Draft::recovered)};
}

// Counts back from this agent's start, since they all came before that.
void Drafts::date_recovered(Duration longest_pause) {
  MachineTime next_arrived = agent_began_;
  ClusterTime next_day_time(host_.wall_now().time_since_epoch() - (host_.now() - agent_began_));
  for (Draft& draft : recovered() | std::views::reverse) {
    const EntryHeader& header = draft.entry.header;
    const Duration pause = std::exchange(next_day_time, header.capture) - header.capture;
    const bool believed = pause >= 0ns && pause - header.rate.period() <= longest_pause;
    draft.arrived = next_arrived -= believed ? pause : header.rate.period();
  }
}

std::optional<Drafts::Draft> Drafts::take_oldest(RunId take) {
  const auto found = std::ranges::find(waiting_, take, [](const Draft& draft) { return draft.entry.header.run; });
  if (found == waiting_.end()) return std::nullopt;
  Draft draft = std::move(*found);
  waiting_.erase(found);
  return draft;
}

void Drafts::number(RunId take, const EntryHeader& header, Outbox& outbox) {
  std::optional<Draft> draft = take_oldest(take);
  invariant(draft.has_value());
  if (!draft) return;
  if (header.bundle_offset == 0) bundle_may_be_live_ = host_.now() - draft->arrived < kMaxLiveAge;
  hand_over(std::move(*draft), header, outbox, bundle_may_be_live_);
}

void Drafts::hand_over(Draft draft, const EntryHeader& header, Outbox& outbox, bool may_be_live) {
  if (draft.offered) note_numbering(draft.entry.header.position(), header.position());
  if (draft.spooled_at) {
    spool_->number(camera_, *draft.spooled_at, header);
  } else if (draft.offered) {
    numbered_[draft.entry.header.position()] = header;
  }
  if (may_be_live || !draft.offered) {
    outbox.append({header, std::move(draft.entry.payload)}, draft.arrived, host_.now());
  } else {
    outbox.hold({header, draft.spooled_at ? Bytes() : std::move(draft.entry.payload)}, draft.payload_bytes);
  }
}

void Drafts::note_numbering(Position draft, Position entry) {
  if (!numberings_.empty() && numberings_.back().drafts.limit() == draft &&
      numberings_.back().entries().limit() == entry) {
    ++numberings_.back().drafts.end;
    new_numberings_ = std::max<size_t>(new_numberings_, 1);
    return;
  }
  if (numberings_.size() == Numbering::kMostKept) numberings_.erase(numberings_.begin());
  numberings_.push_back({Range::of(draft), entry});
  new_numberings_ = std::min(new_numberings_ + 1, numberings_.size());
}

std::span<const Numbering> Drafts::take_new_numberings() {
  return numberings().last(std::exchange(new_numberings_, 0));
}

bool Drafts::note_dropped(RunId take, CameraLog::Cause cause) {
  std::optional<Draft> draft = take_oldest(take);
  if (!draft || !draft->spooled_at) return false;
  draft->refused = cause == CameraLog::Cause::refused;
  draft->entry.payload = {};
  orphans_.push_back(std::move(*draft));
  return true;
}

void Drafts::orphan_all() { std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(orphans_)); }

ClusterTime Drafts::arrival_of(const Draft& draft, const ClockReading& now) const {
  return now.estimate - (host_.now() - draft.arrived);
}

uint64_t Drafts::drop_orphans_if(const std::function<bool(const Draft&)>& is_unwanted) {
  for (const Draft& draft : orphans_ | std::views::filter(std::cref(is_unwanted))) release(draft);
  return std::erase_if(orphans_, is_unwanted);
}

// No output is given half a bundle, so one that is only partly there is saved again.
void Drafts::forget_saved(const RangeSet& saved) {
  if (saved.empty()) return;
  drop_orphans_if([&](const Draft& draft) {
    const EntryHeader& header = draft.entry.header;
    return saved.contains({header.run, header.bundle_first(), header.bundle_end()});
  });
}

void Drafts::sift_refused(const ClockReading& now, const IsWanted& is_wanted) {
  drop_orphans_if([&](const Draft& draft) { return draft.refused && !is_wanted(arrival_of(draft, now)); });
}

uint64_t Drafts::sift_orphans(const ClockReading& now, const IsWanted& is_wanted) {
  date_recovered(Duration::max());
  return drop_orphans_if([&](const Draft& draft) { return !is_wanted(arrival_of(draft, now)); });
}

void Drafts::date_orphans(const ClockReading& now, ClusterTime after) {
  date_recovered(uplink::kLongestOrphanPause);
  if (first_orphan_arrived(now) < after - uplink::kOrphanSlack) date_recovered(uplink::kShortOrphanPause);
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

void Drafts::save_orphans(Outbox& outbox, const ClockReading& now, const std::function<RunId()>& begin_run) {
  const MachineTime machine = host_.now();
  ClusterTime instant(1ns);
  size_t place = 0;
  while (place < orphans_.size()) {
    const EntryHeader first = orphans_[place].entry.header;
    if (whole_bundle_at(place) == 0) {
      release(orphans_[place++]);
      continue;
    }
    const RunId run = begin_run();
    if (run == 0) break;
    uint64_t written = 0;
    while (place < orphans_.size() && whole_bundle_at(place) > 0 &&
           orphans_[place].entry.header.position() == Position{first.run, first.index + written}) {
      // Frames come in bursts, so the rate spaces them for as long as that agrees with their arrival.
      const ClusterTime guess = arrival_of(orphans_[place], now) - uplink::kOrphanCaution;
      const Duration period = first.rate.period();
      const ClusterTime start =
          std::max(instant, std::clamp(instant + period, guess - uplink::kOrphanSlack, guess + uplink::kOrphanSlack));
      for (size_t left = whole_bundle_at(place); left > 0; --left, ++written) {
        Draft& draft = orphans_[place++];
        EntryHeader header = draft.entry.header;
        const auto rank = static_cast<int64_t>(header.seq - header.bundle_first());
        header.run = run;
        header.index -= first.index;
        header.seq -= first.index;
        header.bundle_time = start;
        header.instant = header.tick = header.capture = start + rank * period;
        header.era = now.era;
        header.bound_us = header.age_us = UINT32_MAX;
        instant = std::max(instant, header.instant);
        hand_over(std::move(draft), header, outbox);
      }
    }
    outbox.append({{.run = run,
                    .index = written,
                    .seq = written,
                    .bundle_time = instant,
                    .instant = instant,
                    .tick = instant,
                    .capture = instant,
                    .hash = hash_of({}),
                    .era = now.era,
                    .age_us = UINT32_MAX,
                    .rate = first.rate,
                    .format = first.format,
                    .kind = EntryKind::end}},
                  machine, machine);
  }
  orphans_.erase(orphans_.begin(), orphans_.begin() + static_cast<ptrdiff_t>(place));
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
  if (const auto numbered = numbered_.extract(position)) {
    spool_->number(camera_, offset, numbered.mapped());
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

void Drafts::note_no_write_is_under_way(Outbox& outbox) {
  for (const auto& [draft, header] : std::exchange(numbered_, {})) outbox.let_go(header.position(), {}, host_.now());
}

uint64_t Drafts::unspooled() const {
  const auto in_memory = [](const Draft& draft) { return !draft.spooled_at; };
  return numbered_.size() +
         static_cast<uint64_t>(std::ranges::count_if(orphans_, in_memory) + std::ranges::count_if(waiting_, in_memory));
}

}  // namespace framealign
