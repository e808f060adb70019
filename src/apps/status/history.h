#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "apps/status/logbook.h"
#include "apps/status/overview.h"

namespace framealign {

// Turns the problems of each moment into incidents with a beginning and an end, and lays each missed frame at the door
// of one of them.
class History {
 public:
  static constexpr size_t kMostIncidents = 300;

  void record(const Overview& overview);
  void merge(const Logbook& logbook);  // another observer's
  // True once for each incident whose start only others saw, when their count of it has become final.
  bool take_wish_to_compare(WallTime now);
  std::vector<Incident> latest_first() const;
  const std::vector<MajoritySpell>& majority_spells() const { return majority_spells_; }  // the latest first

 private:
  struct Entry {
    Incident incident;
    Subject subject = Subject::cluster;
    std::set<std::pair<Subject, std::string>> concerns;  // these two are dropped once it can explain nothing more
    std::set<std::string> off_air;
    std::map<std::string, Hit> hits;
    bool joined_late = false;
  };
  // The frames that one report added.
  struct Missed {
    WallTime at;
    std::string output;
    std::vector<std::pair<GapTotal, Duration>> gaps;  // with the time that they cover
  };

  Entry& entry_for(const std::string& key, WallTime began, WallTime until);
  void record(const Problem& problem, const Overview& overview,
              const std::map<std::string_view, const CameraStatus*>& cameras);
  Entry* cause_of(const Missed& missed, const GapTotal& gap, const std::vector<Entry*>& recent, bool last_chance);
  void blame(WallTime now);
  void forget_old(WallTime now);
  void note_majority(MajoritySpell spell);
  void drop_refuted_outages();

  bool show_began_ = false;
  WallTime counting_since_ = WallTime::max();
  std::optional<WallTime> majority_at_;  // if it answered at the last look
  std::vector<MajoritySpell> majority_spells_;
  std::list<Entry> entries_;
  std::deque<Missed> unexplained_;
};

}  // namespace framealign
