#pragma once

#include <deque>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/wire/hold.h"
#include "node/store/index/chapters.h"

namespace framealign {

// Works out which of a store's entries the open holds still lack, so that the ring keeps them.
class Retention {
 public:
  Retention(Ring& ring, Chapters& chapters, std::deque<StoredCamera>& cameras)
      : ring_(ring), chapters_(chapters), cameras_(cameras) {}

  void follow(std::vector<Hold> holds);  // all of them, after each change
  void maintain(MachineTime now);
  bool lacks_any_of(const Ring::Segment& segment);
  std::vector<HoldStanding> standings() const;
  Duration time_left_for(HoldId id) const;

 private:
  struct Honoured {
    Hold hold;
    HoldStanding standing;
    std::unordered_map<std::string, bool> covered;  // by log, since matching patterns is slow

    RangeSet lacked_in(const StoredCamera& log);
  };

  void review();
  std::optional<ClusterTime> review(Honoured& honoured);
  void measure_writing(MachineTime now);

  Ring& ring_;
  Chapters& chapters_;
  std::deque<StoredCamera>& cameras_;
  std::vector<Honoured> honoured_;
  MachineTime next_review_{};
  std::deque<std::pair<MachineTime, uint64_t>> written_;  // the ring's count, at recent reviews
  double bytes_per_second_ = 0;
};

}  // namespace framealign
