#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/wire/store_messages.h"

namespace framealign {

// An entry that a store holds: in memory, on disk, or both.
struct Held {
  static constexpr uint64_t kUnsaved = UINT64_MAX;
  ClusterTime time{};  // its bundle's
  uint64_t offset = kUnsaved;
  const Entry* in_memory = nullptr;
  uint32_t payload_bytes = 0;
  bool key = false;
  bool recovered = false;  // its copy on disk is from before this process, and may be torn
  ArrivalAge age = kNoAge;

  bool saved() const { return offset != kUnsaved; }
};

// What a store holds of one camera's log. It may have holes anywhere. An entry's position fixes its place on a page, so
// it stays at one address until it is erased.
class LogIndex {
 public:
  static constexpr size_t kMaxKeyframeSearch = 1200;

  struct Item {
    Position position;
    const Held* held = nullptr;
  };

  struct Stretch {
    Position start;
    std::span<const Held> entries;
  };

  Held* find(Position position);
  Held& insert(Position position, const Held& held);               // it must be new
  void insert_all(Position first, std::span<const Held> entries);  // so must all of these
  void erase(Position position) { erase(Range::of(position)); }
  void erase(Range entries);
  void note_arrival(const EntryHeader& header, Duration age);  // of an entry that was just inserted

  std::optional<Item> first_from(Position position) const;
  // Some entries that follow each other, from the first at or after `position`. It may end before a hole does.
  Stretch stretch_from(Position position) const;
  // Calls `visit(position, held)` for those that it has, in order.
  template <class Visit>
  void for_each(Range range, const Visit& visit) {
    for (Position next = range.start(); next < range.limit();) {
      const std::span<Held> entries = entries_from(next);
      if (entries.empty()) return;
      for (Held& held : entries) {
        if (next >= range.limit()) return;
        visit(next, held);
        ++next.index;
      }
    }
  }
  // The first place after `from` that is not held, is in memory, or is at `time` or later.
  Position end_of_cold_stretch(Position from, ClusterTime time) const;
  // Where the last bundle before `time` starts, or else where the last keyframe before it is. Zero if there is none.
  Position last_before(ClusterTime time, bool keyframe) const;
  std::optional<Position> first_reaching(ClusterTime time) const;
  // What is held of the nearest bundle on each side of a place: where the frame with that `seq` must be, if anywhere.
  std::vector<Position> bundles_around(Position position) const;
  bool empty() const { return spans_.empty(); }
  ClusterTime last_time() const { return last_of(spans_.ranges().back()).time; }  // unless it is empty

  // Each starts loading what the next step needs, so that the cache misses of many cameras overlap.
  void prefetch_end() const;
  void prefetch_near_end(Position position) const;
  void prefetch_places(Range range) const;   // of its first few
  void prefetch_entries(Range range) const;  // of those, the ones in memory

 private:
  static constexpr uint64_t kPageEntries = 32;
  struct Page {
    Position start;
    std::unique_ptr<std::array<Held, kPageEntries>> entries;
  };
  using SpanPlace = std::vector<Range>::const_iterator;

  static Position page_of(Position position) { return {position.run, position.index / kPageEntries * kPageEntries}; }
  size_t first_page_from(Position start) const;
  Held& place_of(Position position) const;  // its page must exist
  const Held& last_of(const Range& span) const { return place_of({span.run, span.end - 1}); }
  SpanPlace span_reaching(Position position) const;  // the first that ends after it
  SpanPlace first_span_reaching(ClusterTime time) const;
  uint64_t first_reaching(const Range& span, ClusterTime time) const;
  template <class Visit>
  void for_first_stretches(Range range, const Visit& visit) const;
  std::span<Held> entries_from(Position& position) const;  // moves it to the first of them

  RangeSet spans_;
  std::deque<Page> pages_;  // in order, and only those with entries
};

}  // namespace framealign
