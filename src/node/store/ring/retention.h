#pragma once

#include <deque>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/wire/hold.h"
#include "node/store/index/chapters.h"

namespace framealign {

// Works out which of a store's entries the open holds still lack, so that the ring keeps them.
class Retention {
 public:
  using RunsByHold = std::map<HoldId, std::map<std::string, RangeSet>>;  // and by camera

  Retention(Ring& ring, Chapters& chapters, std::deque<StoredCamera>& cameras)
      : ring_(ring), chapters_(chapters), cameras_(cameras) {}

  void follow(std::vector<Hold> holds);                                       // all of them, after each change
  void also_keep(RunsByHold runs) { wanted_at_any_time_ = std::move(runs); }  // whatever their times are
  void maintain(MachineTime now);
  bool lacks_any_of(const Ring::Segment& segment);
  RangeSet lacked_in(const StoredCamera& log);
  bool may_lack(const std::string& log, Position position) const;  // which the store need not have
  std::vector<HoldStanding> standings() const;
  Duration time_left_for(HoldId id) const;

 private:
  struct Honoured {
    Hold hold;
    HoldStanding standing;
    std::unordered_map<std::string, bool> covered;  // by log, since matching patterns is slow
  };

  RangeSet lacked_in(Honoured& honoured, const StoredCamera& log) const;
  void review();
  std::optional<ClusterTime> review(Honoured& honoured);
  void measure_writing(MachineTime now);

  Ring& ring_;
  Chapters& chapters_;
  std::deque<StoredCamera>& cameras_;
  std::vector<Honoured> honoured_;
  RunsByHold wanted_at_any_time_;
  MachineTime next_review_{};
  std::deque<std::pair<MachineTime, uint64_t>> written_;  // the ring's count, at recent reviews
  double bytes_per_second_ = 0;
};

}  // namespace framealign
