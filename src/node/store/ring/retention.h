#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/wire/owed.h"
#include "node/store/index/chapters.h"

namespace framealign {

// Works out which of a store's entries holds still lack, so that the ring keeps them.
class Retention {
 public:
  using RunsByCamera = std::map<std::string, RangeSet>;

  Retention(Ring& ring, Chapters& chapters, std::deque<StoredCamera>& cameras)
      : ring_(ring), chapters_(chapters), cameras_(cameras) {}

  void follow(std::vector<Hold> holds);          // those that have changed
  void also_keep(HoldId id, RunsByCamera runs);  // whatever their times are
  void note_saved(ClusterTime time) {
    if (time <= last_end_) turned_up_ = {std::min(turned_up_.first, time), std::max(turned_up_.second, time)};
  }
  void note_homeless(const std::map<uint32_t, RangeSet>& entries);  // by camera id: no peer has room for their copies
  void maintain(MachineTime now);
  bool lacks_any_of(const Ring::Segment& segment);
  void note_overwriting(const Ring::Segment& segment);
  RangeSet lacked_in(const StoredCamera& log, bool with_put_down = true);  // by outputs
  RangeSet only_marked_in(const StoredCamera& log);
  bool may_lack(const StoredCamera& log, const EntryHeader& entry);  // which the store need not have
  std::vector<HoldStanding> standings() const;  // of the open holds, and of complete ones that lack something
  Duration time_left_for(HoldId id) const;
  bool has_an_open_hold() const;
  bool keeps_nothing_for(HoldId id);
  ClusterTime lacks_from(HoldId id);  // zero until the ring has been read
  bool any_hold_on(const std::string& camera, const std::function<bool(const Hold&)>& test);  // not marks

 private:
  struct Whereabouts {
    uint64_t segment = 0;
    ClusterTime time;
  };
  struct Honoured {
    struct Answer {
      uint64_t serial = 0;  // of the log that it is for
      bool is_covered = false;
    };
    bool covers(const StoredCamera& log);

    Hold hold;
    HoldStanding standing;
    HeldCameras cameras;
    std::vector<Answer> covered;  // by camera id
    RunsByCamera wanted_at_any_time;
    std::optional<ClusterTime> needed_from;  // the oldest frame that it has yet to fetch
  };
  static constexpr std::pair kNoTimes{ClusterTime::max(), ClusterTime::min()};

  static RangeSet lacked_in(Honoured& honoured, const StoredCamera& log);
  // With what a resume from an older cursor would need.
  static RangeSet kept_in(Honoured& honoured, const StoredCamera& log, RangeSet lacked);
  static RangeSet kept_in(Honoured& honoured, const StoredCamera& log) {
    return kept_in(honoured, log, lacked_in(honoured, log));
  }
  bool has_any_of(Honoured& honoured, const Ring::Segment& segment, bool with_its_trail);
  void wake_for_what_turned_up();
  std::optional<Whereabouts> whereabouts_of(StoredCamera& log, Position position);
  void review();
  std::optional<ClusterTime> review(Honoured& honoured);
  void measure_writing(MachineTime now);

  Ring& ring_;
  Chapters& chapters_;
  std::deque<StoredCamera>& cameras_;
  std::map<HoldId, Honoured> honoured_;
  // A complete hold that lacks nothing sleeps until entries of its time turn up, so that finished takes cost nothing.
  std::map<HoldId, Honoured*> awake_;
  ClusterTime last_end_{};                                    // of those that sleep
  std::pair<ClusterTime, ClusterTime> turned_up_ = kNoTimes;  // the earliest and latest, up to that
  MachineTime next_review_{};
  std::deque<std::pair<MachineTime, uint64_t>> written_;  // the ring's count, at recent reviews
  double bytes_per_second_ = 0;
};

}  // namespace framealign
