#include "node/store/index/log_index.h"

#include <algorithm>

#include "base/core/limits.h"
#include "node/store/index/prefetch.h"

namespace framealign {
namespace {

// A binary search, for a test that holds up to some index and no further.
uint64_t end_of_those(uint64_t first, uint64_t end, const auto& holds) {
  while (first < end) {
    const uint64_t middle = first + ((end - first) / 2);
    if (holds(middle)) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

}  // namespace

size_t LogIndex::first_page_from(Position start) const {
  if (pages_.empty() || pages_.back().start < start) return pages_.size();
  // Nearly always, no page is missing between it and the last.
  const uint64_t behind = (pages_.back().start.index - start.index) / kPageEntries;
  if (behind < pages_.size() && pages_[pages_.size() - 1 - behind].start == start) return pages_.size() - 1 - behind;
  return static_cast<size_t>(std::ranges::lower_bound(pages_, start, {}, &Page::start) - pages_.begin());
}

Held& LogIndex::place_of(Position position) const {
  const Position start = page_of(position);
  const Page& page = pages_.back().start == start ? pages_.back() : pages_[first_page_from(start)];
  return (*page.entries)[position.index % kPageEntries];
}

LogIndex::SpanPlace LogIndex::span_reaching(Position position) const {
  const std::vector<Range>& spans = spans_.ranges();
  if (spans.empty() || spans.back().limit() <= position) return spans.end();
  if (spans.back().start() <= position) return std::prev(spans.end());
  return std::ranges::upper_bound(spans, position, {}, &Range::limit);
}

Held* LogIndex::find(Position position) {
  const auto span = span_reaching(position);
  return span != spans_.ranges().end() && span->start() <= position ? &place_of(position) : nullptr;
}

Held& LogIndex::insert(Position position, const Held& held) {
  if (const Position start = page_of(position); pages_.empty() || pages_.back().start != start) {
    const auto next = pages_.begin() + static_cast<ptrdiff_t>(first_page_from(start));
    if (next == pages_.end() || next->start != start)
      pages_.insert(next, {start, std::make_unique<std::array<Held, kPageEntries>>()});
  }
  spans_.add(Range::of(position));
  return place_of(position) = held;
}

void LogIndex::insert_all(Position first, std::span<const Held> entries) {
  for (const Held& held : entries) insert({first.run, first.index++}, held);
}

void LogIndex::note_arrival(const EntryHeader& header, Duration age) {
  const Range& span = *span_reaching(header.position());
  if (header.bundle_first() < span.first || span.end < header.bundle_end()) return;
  for (uint64_t index = header.bundle_first(); index < header.bundle_end(); ++index) {
    if (index > header.bundle_first()) age -= header.rate.period();
    place_of({header.run, index}).age = arrival_age(age);
  }
}

void LogIndex::erase(Range entries) {
  spans_.remove(entries);
  const auto is_in_use = [this](const Page& page) {
    const std::optional<Range> next = spans_.first_from(page.start);
    return next && page_of(next->start()) == page.start;
  };
  auto page = pages_.begin() + static_cast<ptrdiff_t>(first_page_from(page_of(entries.start())));
  while (page != pages_.end() && page->start < entries.limit())
    page = is_in_use(*page) ? std::next(page) : pages_.erase(page);
}

std::span<Held> LogIndex::entries_from(Position& position) const {
  const auto span = span_reaching(position);
  if (span == spans_.ranges().end()) return {};
  position = std::max(position, span->start());
  return {&place_of(position), std::min(span->end - position.index, kPageEntries - (position.index % kPageEntries))};
}

LogIndex::Stretch LogIndex::stretch_from(Position position) const {
  const std::span<Held> entries = entries_from(position);
  return entries.empty() ? Stretch{} : Stretch{position, entries};
}

void LogIndex::prefetch_end() const {
  if (empty()) return;
  __builtin_prefetch(&spans_.ranges().back());
  __builtin_prefetch(&pages_.back());
}

void LogIndex::prefetch_near_end(Position position) const {
  if (!empty() && pages_.back().start == page_of(position)) __builtin_prefetch(&place_of(position));
}

template <class Visit>
[[gnu::always_inline]] inline void LogIndex::for_first_stretches(Range range, const Visit& visit) const {
  Position next = range.start();
  for (int pages = 0; pages < 2 && next < range.limit(); ++pages) {
    const std::span<const Held> entries = entries_from(next);
    if (entries.empty() || next >= range.limit()) return;
    visit(entries.first(std::min(entries.size(), range.end - next.index)));
    next.index += entries.size();
  }
}

void LogIndex::prefetch_places(Range range) const {
  for_first_stretches(range, [](std::span<const Held> entries) { prefetch(entries.data(), entries.size_bytes()); });
}

void LogIndex::prefetch_entries(Range range) const {
  for_first_stretches(range, [](std::span<const Held> entries) {
    for (const Held& held : entries) {
      if (held.in_memory != nullptr) prefetch(held.in_memory, sizeof(Entry));
    }
  });
}

std::optional<LogIndex::Item> LogIndex::first_from(Position position) const {
  const auto [start, entries] = stretch_from(position);
  return entries.empty() ? std::nullopt : std::optional(Item{start, &entries.front()});
}

Position LogIndex::end_of_cold_stretch(Position from, ClusterTime time) const {
  // Entries in memory are nearly always the newest, so a binary search finds the edge. If it jumps over some, they
  // are noticed like the others, and can be fetched all the same.
  const auto is_cold = [&](uint64_t index) {
    const Held& held = place_of({from.run, index});
    return held.in_memory == nullptr && held.time < time;
  };
  return {from.run, end_of_those(from.index + 1, span_reaching(from)->end, is_cold)};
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

// From the oldest, since a new agent's guessed times can be earlier than the old one's last frames.
LogIndex::SpanPlace LogIndex::first_span_reaching(ClusterTime time) const {
  return std::ranges::find_if(spans_.ranges(), [&](const Range& span) { return last_of(span).time >= time; });
}

uint64_t LogIndex::first_reaching(const Range& span, ClusterTime time) const {
  return end_of_those(span.first, span.end, [&](uint64_t index) { return place_of({span.run, index}).time < time; });
}

std::optional<Position> LogIndex::first_reaching(ClusterTime time) const {
  const auto span = first_span_reaching(time);
  if (span == spans_.ranges().end()) return std::nullopt;
  return Position{span->run, first_reaching(*span, time)};
}

Position LogIndex::last_before(ClusterTime time, bool keyframe) const {
  const std::vector<Range>& spans = spans_.ranges();
  auto span = first_span_reaching(time);
  if (span == spans.end() || place_of(span->start()).time >= time) {
    if (span == spans.begin()) return {};
    --span;
  }
  const auto at = [&](uint64_t index) -> const Held& { return place_of({span->run, index}); };
  const ClusterTime last_time = at(std::max(first_reaching(*span, time), span->first + 1) - 1).time;
  const Position bundle{span->run, std::min(first_reaching(*span, last_time), span->end - 1)};
  // In an open GOP, the rest of a keyframe's bundle is shown before it, and needs the GOP before.
  const bool has_leading_frames = bundle.index + 1 < span->end && at(bundle.index + 1).time == last_time;
  uint64_t end = has_leading_frames ? bundle.index : bundle.index + 1;
  for (size_t searched = 0; keyframe && searched <= kMaxKeyframeSearch; ++searched) {
    if (end == span->first) {
      // After a long still, a run with no keyframe at its start goes on from the last.
      const bool continues = span->first == 0 && !at(0).key;
      if (!continues && span->run == bundle.run) break;
      if (!continues || span == spans.begin()) return span->start();
      end = (--span)->end;
    }
    if (at(--end).key) return {span->run, end};
  }
  return bundle;
}

}  // namespace framealign
