#pragma once

#include <deque>
#include <optional>
#include <ranges>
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

// What a store holds of one camera's log. It may have holes anywhere.
class LogIndex {
 public:
  static constexpr size_t kMaxKeyframeSearch = 1200;

  struct Item {
    Position position;
    const Held* held = nullptr;  // valid until the index changes
  };

  struct Stretch {
    Position start;
    std::ranges::subrange<std::deque<Held>::const_iterator> entries;
  };

  Held* find(Position position);
  Held& insert(Position position, const Held& held);               // it must be new
  void insert_all(Position first, std::span<const Held> entries);  // so must all of these
  void erase(Position position);
  void note_arrival(const EntryHeader& header, Duration age);  // of an entry that was just inserted

  std::optional<Item> first_from(Position position) const;
  // The entries that follow each other from the first at or after `position`. Valid until the index changes.
  Stretch stretch_from(Position position) const;
  void prefetch_end() const {
    if (!spans_.empty()) __builtin_prefetch(&spans_.back().entries.back());
  }
  // The first place after `from` that is not held, is in memory, or is at `time` or later.
  Position end_of_cold_stretch(Position from, ClusterTime time) const;
  // Where the last bundle before `time` starts, or else where the last keyframe before it is. Zero if there is none.
  Position last_before(ClusterTime time, bool keyframe) const;
  std::optional<Position> first_reaching(ClusterTime time) const;
  // What is held of the nearest bundle on each side of a place: where the frame with that `seq` must be, if anywhere.
  std::vector<Position> bundles_around(Position position) const;
  bool empty() const { return spans_.empty(); }
  ClusterTime last_time() const { return spans_.back().entries.back().time; }  // unless it is empty

 private:
  struct Span {
    Position start;
    std::deque<Held> entries;
    Position limit() const { return {start.run, start.index + entries.size()}; }
  };

  size_t span_reaching(Position position) const;  // the first that ends after it
  void join_with_previous(size_t number);

  std::deque<Span> spans_;
};

}  // namespace framealign
