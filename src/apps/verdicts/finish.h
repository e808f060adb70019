#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire/catalog.h"
#include "base/wire/hold.h"
#include "base/wire/reports.h"
#include "time/clock/era_map.h"

// Decides whether the power may go, from what sources, holds and nodes say now. Nothing here remembers or expires, so
// forgetting can never give a yes.
namespace framealign {

struct FinishTerms {
  std::set<std::string> without;  // silent machines, recordings and nodes that the operator gives up
  bool accepts_losses = false;
  // What a show file expects.
  std::set<std::string> machines;
  std::set<std::string> recordings;
  std::set<std::string> cameras;
  std::set<std::string> unheard_outputs;  // of users' own programs, which status has not seen
  std::set<std::string> absent;           // machines that have not run their part of it, as its other machines report
  // Those that status misses. The catalog may not know of them, as after an upgrade.
  std::set<std::string> silent_machines;
  std::set<std::string> silent_recorders;
  bool may_close = true;                                     // otherwise nobody else hears of what is given up
  std::map<std::string, std::vector<std::string>> recorded;  // the names and patterns of each of those outputs
  std::map<std::string, std::vector<std::string>> captured;  // the cameras of each of `machines`, if they are known
  std::set<HoldId> successors;                               // as an earlier verdict of this inquiry found them
};

struct MemberEvidence {
  std::string name;
  std::optional<NodeReport> report;  // empty unless it answers, and has told its catalog
};

struct FinishEvidence {
  MachineTime now;
  std::vector<MemberEvidence> members;
  std::vector<Member> layout;  // the same members, with their racks and seats
  // These are zero until some node has had the cluster's time.
  ClusterTime asked_at{};
  ClusterTime all_saved_at{};  // a count of copies from before this may be out of date
  // Since each source was last seen to list a further frame. One that has not been seen to is not here.
  std::map<SourceId, Duration> since_a_frame;
  EraMap eras;
};

enum class Safety : uint8_t {
  unknown,
  not_yet,
  confirming,  // nothing is known to be amiss, and the last words are seconds away
  incomplete,  // nothing more can be done, and a recording lacks frames for good
  safe,
};

struct FinishVerdict {
  Safety safety = Safety::unknown;
  std::vector<std::string> awaited;
  bool awaits_only_a_count = false;
  std::vector<std::string> losses;
  std::vector<std::string> machines;  // this and the next: those that it has checked
  std::vector<std::string> recordings;
  std::vector<CatalogRecord> closures;         // that would make the operator's words last
  std::vector<CatalogRecord> urgent_closures;  // of those, the ones that a full disk or a recorder waits for
  std::vector<std::string> urgent_losses;      // of those holds; no later verdict can name them
  std::set<std::string> dismissals;            // what is given up, and has no record to close
  std::set<HoldId> successors;                 // of namesakes that are given up; only its id gives up such a one
  std::vector<std::string> unheard_machines;   // of `machines`; any that has started again unseen may hold frames
  std::optional<CatalogRecord> seal;           // if it is safe, and its key may store that

  // Only a verdict that has heard every node knows who is truly silent, but a full disk cannot wait for the show to
  // end.
  const std::vector<CatalogRecord>& due_closures() const {
    return safety >= Safety::incomplete ? closures : urgent_closures;
  }
  bool has_due_dismissals() const { return safety >= Safety::incomplete && !dismissals.empty(); }
};

// Whether that key covers the show file's cameras that this output has. If the file names none, it has them all.
bool may_be_the_shows_output(const FinishTerms& terms, const std::string& name,
                             const std::vector<std::string>& key_cameras);

FinishVerdict judge_finish(const Catalog& catalog, const FinishEvidence& evidence, const FinishTerms& terms);

}  // namespace framealign
