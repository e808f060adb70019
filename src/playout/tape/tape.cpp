#include "playout/tape/tape.h"

#include <algorithm>
#include <ranges>

#include "time/clock/time_of_day.h"

namespace framealign {

ClusterTime advanced(const View& view, ClusterTime time, Duration span) {
  if (span < 0ns) return std::max(rewound(view, time, -span), ClusterTime(1ns));
  ClusterTime end = time + span;
  for (const Skip& skip : view.skips) {
    const ClusterTime start = rewound(view, skip.to, 1ns) + 1ns;
    if (time < start && start <= end) end += skip.to - start;
  }
  return end;
}

void Tape::note_run(RunId run, const ListedRun& listed) {
  const Stretch& last = listed.stretches.back();
  Run& known = runs_[run];
  std::tie(known.on_air, known.follows) = std::tie(listed.on_air, listed.follows);
  known.has_ended |= last.end == Stretch::kToEndOfRun && is_gone(last.standing);
}

void Tape::add(Entry entry) {
  const EntryHeader header = entry.header;
  if (!entries_.emplace(header.position(), std::move(entry)).second) return;
  runs_[header.run].has_ended |= header.kind == EntryKind::end;
  if (header.kind != EntryKind::end) frames_.emplace(header.instant, header.position());
  std::erase_if(holes_, [&](const Hole& hole) { return hole.entries.start() == header.position(); });
}

void Tape::cover(ClusterTime from, ClusterTime through, const std::vector<Hole>& holes) {
  from_ = std::min(from_, from);
  through_ = std::max(through_, through);
  for (const Hole& hole : holes) {
    if (std::ranges::count(holes_, hole) == 0) holes_.push_back(hole);
  }
}

template <class Predicate>
void Tape::forget_if(Predicate is_unwanted) {
  std::erase_if(entries_, [&](const auto& each) { return is_unwanted(each.second.header.bundle_time); });
  std::erase_if(frames_, [this](const auto& each) { return !entries_.contains(each.second); });
  std::erase_if(runs_, [this](const auto& each) {
    const auto first = entries_.lower_bound({each.first, 0});
    return first == entries_.end() || first->first.run != each.first;
  });
}

void Tape::forget_before(ClusterTime time, int keyframes_kept) {
  ClusterTime start{};
  int keyframes = 0;
  for (auto frame = frames_.upper_bound(time); frame != frames_.begin() && keyframes < keyframes_kept;) {
    const EntryHeader& header = entries_.at((--frame)->second).header;
    if (header.key && ++keyframes == keyframes_kept) start = header.bundle_time;
  }
  forget_if([&](ClusterTime bundle_time) { return bundle_time < start; });
  std::erase_if(holes_, [&](const Hole& hole) { return hole.to < start; });
  from_ = std::max(from_, time);
}

void Tape::forget_after(ClusterTime time) {
  forget_if([&](ClusterTime bundle_time) { return bundle_time > time; });
  std::erase_if(holes_, [&](const Hole& hole) { return hole.from > time; });
  through_ = std::min(through_, time);
}

const Entry* Tape::find(Position position) const {
  const auto found = entries_.find(position);
  return found == entries_.end() ? nullptr : &found->second;
}

bool Tape::is_superseded(const EntryHeader& frame) const {
  const auto rank = [this](RunId run) { return std::pair(runs_.at(run).on_air, run); };
  return std::any_of(frames_.lower_bound(frame.instant - frame.rate.period() * 3 / 2),
                     frames_.upper_bound(frame.instant), [&](const auto& other) {
                       if (rank(other.second.run) <= rank(frame.run)) return false;
                       return !is_last_of_its_take(entries_.at(other.second));
                     });
}

const Entry* Tape::frame_at(ClusterTime time) const {
  for (auto frame = frames_.upper_bound(time); frame != frames_.begin();) {
    if (const Entry& entry = entries_.at((--frame)->second); !is_superseded(entry.header)) return &entry;
  }
  return nullptr;
}

const Entry* Tape::frame_after(ClusterTime time) const {
  for (auto frame = frames_.upper_bound(time); frame != frames_.end(); ++frame) {
    if (const Entry& entry = entries_.at(frame->second); !is_superseded(entry.header)) return &entry;
  }
  return nullptr;
}

const Entry* Tape::decoded_before(const Entry& frame) const {
  const auto [run, index] = frame.header.position();
  if (index > 0) return find({run, index - 1});
  // Its agent may have taken more frames than the encoder heard of.
  const Entry* last = nullptr;
  for (Position next = runs_.at(run).follows; const Entry* entry = find(next); ++next.index) {
    if (entry->header.kind != EntryKind::end) last = entry;
  }
  return last != nullptr && last->header.bundle_time < frame.header.bundle_time ? last : nullptr;
}

bool Tape::may_have_predecessor(const Entry& frame) const {
  const auto [run, index] = frame.header.position();
  const Position before = index > 0 ? Position{run, index - 1} : runs_.at(run).follows;
  return before.run != 0 && find(before) == nullptr && std::ranges::none_of(holes_, [&](const Hole& hole) {
           return hole.entries.start() <= before && before < hole.entries.limit();
         });
}

const Tape::Hole* Tape::hole_within(ClusterTime from, ClusterTime to) const {
  const auto hole = std::ranges::find_if(holes_, [&](const Hole& each) { return each.from <= to && from < each.to; });
  return hole == holes_.end() ? nullptr : &*hole;
}

bool Tape::is_last_of_its_take(const Entry& frame) const {
  const RunId run = frame.header.run;
  return runs_.at(run).has_ended &&
         std::none_of(frames_.upper_bound(frame.header.instant), frames_.end(),
                      [&](const auto& later) { return later.second.run == run; }) &&
         std::ranges::none_of(runs_ | std::views::values, [&](const Run& other) { return other.follows.run == run; });
}

}  // namespace framealign
