#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/wire/catalog.h"
#include "base/wire/ledger_messages.h"
#include "base/wire/view.h"
#include "playout/ledger/listing.h"

namespace framealign {

class LedgerLink;

// What holds for all runs at one moment. Rounds count the reader's requests to the stores.
struct Circumstances {
  const LedgerQuery& query;
  uint64_t next_round = 0;
  uint64_t answered_round = 0;  // by every member that is not silent
  size_t silent_members = 0;
  ClusterTime horizon{};
  std::span<const Skip> skips;
  // Any run of that camera from before this time that has a manifest is known by it.
  std::function<ClusterTime(const std::string& camera)> manifests_through;
  // Of the frames that the other rings have overwritten, a silent member may still have those between these times.
  ClusterTime silent_keep_after{};
  ClusterTime silent_keep_until = ClusterTime::max();
  bool silent_keep_nothing = false;  // each has listed all that it holds, and only cannot say that it never had more
};

// All that the stores have said of one run, and what follows from that and its source's word.
class RunEvidence {
 public:
  struct Copy {
    LedgerLink* store = nullptr;
    RunHolding holding;
    bool is_current = true;  // otherwise its store has gone, and it only shows what existed
    bool is_missed = false;  // it has gone, and may have the only copy, as an archive does
    RangeSet refused;        // listed, but a fetch has lately come back without them
    RangeSet too_young;      // those of them that the reader's key may have only later
  };
  struct SourceWord {
    RunStanding standing;
    ClusterTime through{};
    ClusterTime counted_by = ClusterTime::max();  // no entry that it counts is later
    bool is_forgotten = false;                    // only an archive tells of it, and it may have more of the run
  };

  void note_holding(LedgerLink& store, RunHolding holding);
  void note_store_gone(const LedgerLink& store, bool is_missed);
  void note_refused(const LedgerLink& store, Range entries, uint64_t next_round);
  void note_too_young(const LedgerLink& store, Range refused);
  void forget_refusals();
  void note_query_began();
  bool note_leads_in() { return !std::exchange(leads_in_, true); }  // to a run that the query takes in
  bool opens_without_keyframe() const { return opens_without_keyframe_; }
  uint64_t reach() const { return reach_; }
  const std::vector<Copy>& copies() const { return copies_; }
  std::vector<RunEra> ended_where_held(std::vector<RunEra> eras) const;

  // Empty if the query does not take the run in.
  std::optional<ListedRun> review(const RunKey& key, const std::optional<SourceWord>& word, const Circumstances& now);
  // As of the last review: only news from a store or a manifest can change it.
  bool is_settled() const { return is_settled_; }
  bool needs_earlier_run() const { return needs_earlier_run_; }

 private:
  // What is said of each of the run's entries.
  struct Accounts {
    RangeSet listed;  // by a store that answers
    RangeSet held;    // and it does not refuse them
    RangeSet dropped;
    RangeSet to_come;
    uint64_t known_end = 0;
    ClusterTime wanted_from{};  // zero if the query has a place in the run
  };

  Accounts accounts_of(RunId run, const std::optional<SourceWord>& word, bool may_grow, uint64_t first) const;
  Stretch describe(Range entries, const Accounts& accounts, const std::optional<SourceWord>& word,
                   const Circumstances& now) const;
  std::vector<Stretch> stretches_of(Range wanted, const Accounts& accounts, const std::optional<SourceWord>& word,
                                    const Circumstances& now);
  bool is_taken_in(const std::optional<SourceWord>& word, const Circumstances& now) const;
  bool may_be_misdated(const Circumstances& now) const;
  uint64_t find_first(const std::optional<SourceWord>& word, const Circumstances& now);
  void follow_doubts(const RangeSet& ruled_out, const Circumstances& now);
  void judge_missing(Stretch& stretch, const Accounts& accounts, const Circumstances& now) const;
  std::optional<Duration> steady_period_of(const Stretch& stretch, const Circumstances& now) const;
  std::optional<Stretch> part_after_horizon(const Stretch& stretch, const std::optional<SourceWord>& word,
                                            const Circumstances& now) const;
  ClusterTime known_end_of(const Stretch& stretch, const std::optional<SourceWord>& word) const;
  void date(Stretch& stretch, const std::optional<SourceWord>& word) const;
  bool awaits_manifest(const std::string& camera, const Circumstances& now) const;
  uint64_t usual_entry_bytes() const;

  ClusterTime from_{};  // the query's, for this camera
  std::vector<Copy> copies_;
  uint64_t reach_ = 0;  // the end of all that any store has listed
  uint64_t reach_at_start_ = 0;
  uint64_t lead_in_at_start_ = 0;  // from which the entries after those can be decoded
  ClusterTime last_time_{};
  std::optional<uint64_t> keyframe_before_;
  std::optional<uint64_t> bundle_before_;
  uint64_t first_within_ = RunPlaces::kNone;
  uint64_t first_beyond_ = RunPlaces::kNone;
  uint64_t expired_before_query_ = 0;  // the entries before this index
  bool leads_in_ = false;
  bool opens_without_keyframe_ = false;
  // A store may answer just before it saves an entry, and its source say just after that it is saved. So an entry is
  // missing only if the stores still lack it when they are asked after that.
  RangeSet suspected_;
  uint64_t suspected_round_ = 0;
  RangeSet missing_;
  // Likewise a fetch may come back short because the ring has overwritten them, which the store's next answer tells.
  uint64_t refused_round_ = 0;
  size_t missing_despite_silent_ = 0;  // members, when that was found
  bool has_had_word_ = false;
  bool is_settled_ = false;
  bool needs_earlier_run_ = false;
};

}  // namespace framealign
