#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/wire/catalog.h"
#include "base/wire/hold.h"
#include "base/wire/view.h"

namespace framealign {

struct ClockReading;

Occasion occasion_before(const View& view, const ClockReading& now, Duration span);
Occasion occasion_at(const View& view, ClusterTime time);

// Relates the times of different eras by what the sources say. The view cannot: it forgets eras with the nodes' disks,
// and only guesses a jump that no clock has told the conductor of in time.
class EraMap {
 public:
  // Cheap unless one of them has changed.
  void follow(const Catalog& catalog, const View& view, const std::vector<Jump>& own_jumps = {});
  // The same occasion in the `present` era, if only this process can relate its own era to any other.
  Occasion for_others(const Occasion& occasion, uint32_t present) const;

  // How far era `to` is ahead of era `from`, if clocks have measured the jumps between them.
  std::optional<Duration> lead(uint32_t from, uint32_t to) const;

  // The time of day in each era that the view cannot date.
  const std::map<uint32_t, DayAnchor>& forgotten() const { return forgotten_; }

  // Of a run, for a period that begins at `start`, which most cameras call `usual`: an earlier time from which its
  // frames may belong to the period, if there is one. An era that has no end is taken to have reached it.
  std::optional<ClusterTime> earlier_start(std::span<const RunEra> eras, const Occasion& start,
                                           ClusterTime usual) const;
  // The same for a recording, which also takes frames whose guessed times may be too early.
  std::optional<ClusterTime> earliest_start(std::span<const RunEra> eras, const Occasion& start,
                                            ClusterTime usual) const;
  std::optional<ClusterTime> later_end(std::span<const RunEra> eras, const Occasion& end, ClusterTime usual) const;
  // Whether a run may have frames that the hold wants, under times that lie outside its own.
  bool has_misdated_frames_for(const Hold& hold, std::span<const RunEra> eras) const {
    return earliest_start(eras, hold.start, hold.from) || later_end(eras, hold.end, hold.to);
  }

 private:
  struct Place {
    uint32_t root = 0;  // an era to which jumps lead from this one
    Duration lead{};    // over that
  };

  void join(const Jump& jump);
  void place_eras(const Catalog& catalog);
  void find_forgotten(const View& view);
  std::optional<ClusterTime> in_era(const Occasion& occasion, uint32_t era) const;

  std::optional<uint64_t> catalog_revision_;
  std::pair<uint64_t, uint64_t> view_version_;
  std::vector<Jump> own_jumps_;
  std::set<uint32_t> eras_of_sources_;  // that their jumps tell of
  std::map<uint32_t, Place> places_;
  std::map<uint32_t, DayAnchor> anchors_;  // the first of each era
  std::map<uint32_t, DayAnchor> forgotten_;
};

// Gives frames their time of day, and is the one way to compare times of different eras. It refers to the view and the
// map, which must outlive it.
class Calendar {
 public:
  Calendar(const View& view, const EraMap* eras = nullptr) : view_(&view), eras_(eras) {}  // NOLINT(*-explicit-*)

  const View& view() const { return *view_; }
  std::optional<DayAnchor> anchor_if_forgotten(uint32_t era) const;
  WallTime time_of_day(ClusterTime time, uint32_t era) const;  // zero until the cluster has had a timebase
  // By the nodes. Any other time of day rests on one machine's word, or on a guess.
  bool is_remembered(ClusterTime time, uint32_t era) const;
  // The same moment by the time of `era`, which may be earlier or later than `its_era`. Where that is 0, `time` is of
  // the era that the cluster had then.
  ClusterTime time_in(uint32_t era, ClusterTime time, uint32_t its_era = 0) const;
  std::optional<Duration> measured_lead(uint32_t from, uint32_t to) const;  // as EraMap::lead, or else by the view
  uint32_t era_at(ClusterTime time) const;  // that the cluster had then, or one of the same line; 0 if unknown

 private:
  const View* view_;
  const EraMap* eras_;
};

}  // namespace framealign
