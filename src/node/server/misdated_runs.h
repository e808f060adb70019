#pragma once

#include <map>
#include <set>

#include "node/store/ring/retention.h"
#include "time/clock/era_map.h"

namespace framealign {

// Tells a store which runs its holds want whatever their times are, since other eras date them, or they have turned
// up late. It runs on the path of live frames, so it looks only at the runs and holds that have changed.
class MisdatedRuns {
 public:
  MisdatedRuns(const Catalog& catalog, const View& view, Retention& retention)
      : catalog_(catalog), view_(view), retention_(retention) {}

  void note_hold(const Hold& hold);
  void note_source(SourceId source) { changed_sources_.insert(source); }
  void flush();
  const EraMap& eras();
  const EraMap& last_eras() const { return eras_; }  // without the cost of looking again

 private:
  struct Watched {
    Hold terms;
    Hold forgetful;  // only the cameras whose start has moved on
    HeldCameras cameras;
    std::set<std::pair<std::string, RunId>> runs;
    bool is_new = true;
  };
  struct Seen {
    std::vector<uint64_t> runs;  // their hashes, sorted
    std::vector<Jump> jumps;
  };

  std::vector<RunStanding> take_changed_runs(bool& has_new_jumps);
  void review(Watched& watched, const std::vector<RunStanding>& runs);

  const Catalog& catalog_;
  const View& view_;
  Retention& retention_;
  EraMap eras_;
  std::map<uint32_t, DayAnchor> forgotten_eras_;
  std::map<HoldId, Watched> watched_;
  std::map<SourceId, Seen> seen_;
  std::set<SourceId> changed_sources_;
  bool has_new_terms_ = false;
};

}  // namespace framealign
