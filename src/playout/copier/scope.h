#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire/debts.h"
#include "playout/copier/survey.h"

namespace framealign {

// Cameras that a recording is owed, by name or pattern, and for which time.
struct Term {
  std::string cameras;
  ClusterTime since{};
  ClusterTime until = ClusterTime::max();
  Occasion start;             // what `since` stands for, if that is known
  ClusterTime earlier_end{};  // of a term that was finished before this one
  ClusterTime
      untraced_from{};   // unless zero: takes from then on may have been overwritten and unlisted before it looked
  uint64_t machine = 0;  // as in Debt
  FRAMEALIGN_FIELDS(cameras, since, until, start, wire::kMayEnd, earlier_end, wire::kMayEnd, untraced_from,
                    wire::kMayEnd, machine)
  bool operator==(const Term&) const = default;
};

Debts debts_of(const std::vector<Term>& terms);
void take_on(std::vector<Term>& terms, const Debts& debts, const View& view);
// Ends the terms of other cameras `now`. New cameras begin at `since`, for which `start` stands.
void select_cameras(std::vector<Term>& terms, const std::vector<std::string>& cameras, ClusterTime now,
                    ClusterTime since, const Occasion& start);

// A log whose name is a camera's and one of these suffixes is that camera's sound.
struct SoundNames {
  std::vector<std::string> suffixes;  // each begins with the first
  bool is_wanted = true;
};

// Which logs a recording takes, as which cameras, and for which time.
class Scope {
 public:
  Scope(std::vector<Term> terms, SoundNames sound, const std::vector<WrittenRange>& in_other_folders = {});

  void set_terms(std::vector<Term> terms);
  const std::vector<Term>& terms() const { return terms_; }
  void end_at(ClusterTime end, Occasion occasion) { std::tie(end_, end_occasion_) = std::tie(end, occasion); }
  // Moves back the start of each camera that has frames of its period under earlier times. True if it moved any.
  bool reach_back(const Listing& listing);
  bool note_machines(const Listing& listing);  // true if a term of one machine's frames may take in further cameras
  void note_untraced_takes(const Listing& listing, ClusterTime seen_through);
  void restate_starts(const EraMap& eras, uint32_t present) {
    for (Term& term : terms_) term.start = eras.for_others(term.start, present);
  }

  const std::optional<std::string>& camera_of(const std::string& log);  // empty if the recording does not take it
  std::vector<std::string> logs_of(const std::string& camera) const;    // that it may have
  Period period_of(const std::string& camera) const;
  std::optional<ClusterTime> earlier_start_of(const std::string& log);  // if reach_back() has moved its camera's
  const Term& first_term() const;
  ClusterTime start() const { return first_term().since; }
  ClusterTime end() const;
  LedgerQuery query() const;
  const std::multimap<std::string, WrittenRange>& in_other_folders() const { return in_other_folders_; }  // by log

 private:
  bool selects(const std::string& camera) const;
  std::optional<std::string> find_camera_of(const std::string& log) const;

  std::vector<Term> terms_;
  SoundNames sound_;
  std::multimap<std::string, WrittenRange> in_other_folders_;
  ClusterTime end_ = ClusterTime::max();
  Occasion end_occasion_;
  std::map<std::string, ClusterTime> earlier_starts_;  // by camera
  std::set<std::pair<std::string, uint64_t>> machines_of_cameras_;
  std::map<std::string, std::optional<std::string>> cameras_of_logs_;
};

}  // namespace framealign
