#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/core/lifetime.h"
#include "node/store/index/chapters.h"

namespace framealign {

// Reads saved entries from the disk. One that is damaged is forgotten, so that repair replaces it.
class RecordReader {
 public:
  struct Wanted {
    StoredCamera* camera = nullptr;
    Position position;
  };
  using Done = std::function<void(std::vector<std::optional<Entry>>)>;
  using OnLost = std::function<void(const StoredCamera& camera, const RangeSet& entries)>;

  RecordReader(Host& host, Disk& disk, DiskWatch& watch, const Ring& ring, Chapters& chapters, OnLost on_lost)
      : host_(host), disk_(disk), watch_(watch), ring_(ring), chapters_(chapters), on_lost_(std::move(on_lost)) {}

  void read(std::vector<Wanted> wanted, Done done);  // their logs stay in place until `done` has returned
  bool found_damage() const { return found_damage_ || !unreadable_.empty(); }
  RangeSet readable(const StoredCamera& camera) const;  // its saved entries, but for those whose last read failed
  void forget_failures(const StoredCamera& camera, Range entries);
  void forget_failures() { unreadable_.clear(); }

 private:
  void read_pinned(std::vector<Wanted> wanted, Done done);
  void read_again(const std::vector<Wanted>& wanted, const std::vector<size_t>& places,
                  std::vector<std::optional<Entry>> entries, const Done& done);
  bool turn_to_another_copy(const Wanted& wanted, uint64_t offset, bool was_read);
  bool may_be_read_later(const StoredCamera& camera, Position position, Held& held);
  void forget_damaged(StoredCamera& camera, Position position, Held& held);

  Host& host_;
  Disk& disk_;
  DiskWatch& watch_;
  const Ring& ring_;
  Chapters& chapters_;
  OnLost on_lost_;
  std::list<std::vector<PinnedCamera>> pins_;                        // of each open read
  std::map<std::pair<uint32_t, Position>, MachineTime> unreadable_;  // by camera id and position: since when
  bool found_damage_ = false;
  Lifetime lifetime_;
};

// An estimate for those that are on a shelf.
size_t size_on_disk(const std::vector<RecordReader::Wanted>& entries);

}  // namespace framealign
