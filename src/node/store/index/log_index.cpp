#include "node/store/index/log_index.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/core/limits.h"

namespace framealign {
namespace {

template <class Container>
auto at(Container& container, uint64_t index) {
  return container.begin() + static_cast<ptrdiff_t>(index);
}

}  // namespace

size_t LogIndex::span_reaching(Position position) const {
  if (spans_.empty() || spans_.back().limit() <= position) return spans_.size();
  if (spans_.back().start <= position) return spans_.size() - 1;
  return static_cast<size_t>(std::ranges::upper_bound(spans_, position, {}, &Span::limit) - spans_.begin());
}

Held* LogIndex::find(Position position) {
  const size_t number = span_reaching(position);
  if (number == spans_.size() || position < spans_[number].start) return nullptr;
  return &spans_[number].entries[position.index - spans_[number].start.index];
}

Held& LogIndex::insert(Position position, const Held& held) {
  const size_t next = span_reaching(position);
  const bool follows = next > 0 && spans_[next - 1].limit() == position;
  const bool precedes = next < spans_.size() && spans_[next].start == Position{position.run, position.index + 1};
  if (follows) {
    Held& inserted = spans_[next - 1].entries.emplace_back(held);
    if (!precedes) return inserted;
    join_with_previous(next);
    return *find(position);
  }
  if (precedes) {
    spans_[next].start = position;
    return spans_[next].entries.emplace_front(held);
  }
  return spans_.insert(at(spans_, next), Span{position, {held}})->entries.front();
}

// Only the first and the last can touch another span.
void LogIndex::insert_all(Position first, std::span<const Held> entries) {
  insert(first, entries.front());
  if (entries.size() == 1) return;
  std::deque<Held>& held = spans_[span_reaching(first)].entries;
  held.insert(held.end(), entries.begin() + 1, entries.end() - 1);
  insert({first.run, first.index + entries.size() - 1}, entries.back());
}

void LogIndex::note_arrival(const EntryHeader& header, Duration age) {
  const Position first{header.run, header.bundle_first()};
  Span& span = spans_[span_reaching(header.position())];
  if (first < span.start || span.limit().index < header.bundle_end()) return;
  const auto bundle = std::views::counted(at(span.entries, first.index - span.start.index), header.bundle_size);
  for (Held& held : bundle) held.age = arrival_age(std::exchange(age, age - header.rate.period()));
}

// Repair fills holes in any order, and each span costs as much as twenty entries. The shorter one moves.
void LogIndex::join_with_previous(size_t number) {
  std::deque<Held>& first = spans_[number - 1].entries;
  std::deque<Held>& second = spans_[number].entries;
  if (first.size() < second.size()) {
    second.insert(second.begin(), first.begin(), first.end());
    first.swap(second);
  } else {
    first.insert(first.end(), second.begin(), second.end());
  }
  spans_.erase(at(spans_, number));
}

void LogIndex::erase(Position position) {
  const size_t number = span_reaching(position);
  Span& span = spans_[number];
  const uint64_t before = position.index - span.start.index;
  const uint64_t after = span.entries.size() - before - 1;
  const Position next{position.run, position.index + 1};
  const auto erased = at(span.entries, before);
  // The shorter side moves to a span of its own.
  if (before == 0 && after == 0) {
    spans_.erase(at(spans_, number));
  } else if (before == 0) {
    span.entries.pop_front();
    span.start = next;
  } else if (after == 0) {
    span.entries.pop_back();
  } else if (before < after) {
    Span head{std::exchange(span.start, next), {span.entries.begin(), erased}};
    span.entries.erase(span.entries.begin(), erased + 1);
    spans_.insert(at(spans_, number), std::move(head));
  } else {
    Span tail{next, {erased + 1, span.entries.end()}};
    span.entries.erase(erased, span.entries.end());
    spans_.insert(at(spans_, number + 1), std::move(tail));
  }
}

LogIndex::Stretch LogIndex::stretch_from(Position position) const {
  const size_t number = span_reaching(position);
  if (number == spans_.size()) return {};
  const Span& span = spans_[number];
  position = std::max(position, span.start);
  return {position, {at(span.entries, position.index - span.start.index), span.entries.end()}};
}

std::optional<LogIndex::Item> LogIndex::first_from(Position position) const {
  const auto [start, entries] = stretch_from(position);
  return entries.empty() ? std::nullopt : std::optional(Item{start, &entries.front()});
}

Position LogIndex::end_of_cold_stretch(Position from, ClusterTime time) const {
  // Entries in memory are nearly always the newest, so a binary search finds the edge. If it jumps over some, they
  // are noticed like the others, and can be fetched all the same.
  const Span& span = spans_[span_reaching(from)];
  uint64_t low = from.index - span.start.index + 1;
  uint64_t high = span.entries.size();
  while (low < high) {
    const uint64_t middle = (low + high) / 2;
    const Held& held = span.entries[middle];
    if (held.in_memory == nullptr && held.time < time) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return {from.run, span.start.index + low};
}

std::vector<Position> LogIndex::bundles_around(Position position) const {
  std::vector<Item> near;
  for (auto item = first_from({position.run, position.index - std::min<uint64_t>(position.index, kMaxBundleFrames)});
       item && item->position.run == position.run && near.size() <= 2 * kMaxBundleFrames;
       item = first_from({position.run, item->position.index + 1})) {
    near.push_back(*item);
  }
  const auto after = std::ranges::lower_bound(near, position, {}, &Item::position);
  const bool exact = after != near.end() && after->position == position;
  std::vector<Position> places;
  for (const Item& item : near) {
    if ((after != near.end() && item.held->time == after->held->time) ||
        (!exact && after != near.begin() && item.held->time == std::prev(after)->held->time)) {
      places.push_back(item.position);
    }
  }
  return places;
}

std::optional<Position> LogIndex::first_reaching(ClusterTime time) const {
  const auto span = std::ranges::find_if(spans_, [&](const Span& each) { return each.entries.back().time >= time; });
  if (span == spans_.end()) return std::nullopt;
  const auto before = std::ranges::lower_bound(span->entries, time, {}, &Held::time) - span->entries.begin();
  return Position{span->start.run, span->start.index + static_cast<uint64_t>(before)};
}

Position LogIndex::last_before(ClusterTime time, bool keyframe) const {
  // From the oldest, since a new agent's guessed times can be earlier than the old one's last frames.
  auto span = std::ranges::find_if(spans_, [&](const Span& each) { return each.entries.back().time >= time; });
  if (span == spans_.end() || span->entries.front().time >= time) {
    if (span == spans_.begin()) return {};
    --span;
  }
  const auto& entries = span->entries;
  const ClusterTime last_time = std::prev(std::ranges::lower_bound(entries, time, {}, &Held::time))->time;
  auto index = static_cast<size_t>(std::ranges::lower_bound(entries, last_time, {}, &Held::time) - entries.begin());
  // In an open GOP, the rest of a keyframe's bundle is shown before it, and needs the GOP before.
  const bool has_leading_frames = index + 1 < entries.size() && entries[index + 1].time == last_time;
  const Position bundle{span->start.run, span->start.index + index};
  size_t end = has_leading_frames ? index : index + 1;
  for (size_t searched = 0; keyframe && searched <= kMaxKeyframeSearch; ++searched) {
    if (end == 0) {
      // After a long still, a run with no keyframe at its start goes on from the last.
      const bool continues = span->start.index == 0 && !span->entries.front().key;
      if (!continues && span->start.run == bundle.run) break;
      if (!continues || span == spans_.begin()) return span->start;
      end = (--span)->entries.size();
    }
    if (span->entries[--end].key) return {span->start.run, span->start.index + end};
  }
  return bundle;
}

}  // namespace framealign
