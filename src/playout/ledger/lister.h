#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/core/camera_choice.h"
#include "playout/ledger/archive_links.h"
#include "playout/ledger/run_evidence.h"
#include "time/clock/jump_log.h"

namespace framealign {

// Puts one query to every member, and keeps a listing of what their answers and the sources' own words add up to.
class Lister {
 public:
  Lister(Host& host, const LedgerLinks& stores, const ArchiveLinks& archives, std::vector<RecordKind> also_follows);

  void list(LedgerQuery query);
  void drop(const RunKey& run);
  void poll(std::optional<ClusterTime> cluster_now);  // each store that has answered the last time
  void note_time(const ClockReading& reading) { jumps_.note(reading, host_.now()); }
  void set_replay(bool replay) { review_all_ |= std::exchange(is_replay_, replay) != replay; }
  void on_up(LedgerLink& store);
  void on_down(const LedgerLink& store);
  void on_members_changed() { review_all_ = true; }
  void on_archives_changed();
  Result<> handle(LedgerLink& store, Inventory& inventory);
  Result<> handle(const LedgerLink& store, const CatalogNews& news);
  void note_refused(const LedgerLink& store, const std::string& camera, Range entries);
  void note_too_young(const LedgerLink& store, const RunKey& run, Range refused) {
    if (const auto found = runs_.find(run); found != runs_.end()) found->second.note_too_young(store, refused);
  }

  bool has_new_refusals() const { return has_new_refusals_; }        // since the last review
  bool review(const View& view);                                     // returns whether the listing has changed
  std::optional<MachineTime> ready_by() const { return ready_by_; }  // a review then finds it so, with no more answers
  const Listing& listing() const { return listing_; }
  const RunEvidence* evidence_of(const RunKey& run) const;
  bool puts_off_fetches(const LedgerLink& store) const;  // since it is short of CPU
  bool is_a_last_resort(const LedgerLink& store) const;  // it is draining, or an archive
  // A member had a newer one when its present link first answered, so the time of day may have changed meanwhile.
  bool has_missed_a_view(const View& view) const;
  const Catalog& catalog() const { return catalog_; }
  void note_own(const CatalogRecord& record) { std::ignore = catalog_.merge(record); }

 private:
  struct Round {
    uint64_t number = 0;
    MachineTime began;
    ClusterTime cluster_time{};
  };
  // Of one store, on its present connection.
  struct Dialogue {
    uint64_t listed_in = 0;  // the round of the present query
    std::optional<Round> open;
    Round answered;
    MachineTime answered_at;
    Inventory summary;
    std::optional<Membership> first_membership;
    bool has_sent_catalog = false;
    bool missed_its_chance = false;  // an earlier query was listed without it, and it has not spoken since
  };

  std::vector<LedgerLink*> links_that_are_up() const;
  void prefer_the_nodes_word(const CatalogNews& news);
  void take_manifests_of_archive(const CatalogNews& news);
  bool is_about_to_answer(const ArchiveLinks::Known& archive) const;
  bool reaches_past_the_rings() const;
  void survey_archives(Circumstances& found, Listing& summary) const;
  void ask_afresh(LedgerLink& store);
  static bool has_answered(const Dialogue& dialogue);
  bool has_heard_enough(const View& view, MachineTime now);
  bool may_have_forgotten_a_member(const View& view);
  Circumstances survey_members(const View& view, MachineTime now, Listing& summary);
  bool lacks_a_member(const View& view) const;
  void recall_silent_members(Circumstances& found, Listing& summary) const;
  ClusterTime manifests_through(const std::string& camera) const;
  void survey_sources(MachineTime now, Listing& summary) const;
  void survey_expected(Listing& summary) const;
  bool may_still_come(const ExpectedFrames& frames, const Manifest& teller, ClusterTime all_known_through) const;
  void survey_unlisted(Listing& summary) const;
  void follow_catalog();
  ClusterTime counted_by(SourceId source);
  bool review_run(const RunKey& key, const Circumstances& now);
  bool may_seem_wanted(const RunStanding& run, const LedgerQuery& query) const;  // to the nodes, by its manifest
  Position end_of_run_before(const RunStanding& run) const;
  bool may_allow_a_camera(const std::vector<std::string>& allowed) const;
  void take_in_earlier_run(const RunKey& key, const ListedRun& run);
  bool is_heard(SourceId source, MachineTime now) const;

  Host& host_;
  const LedgerLinks& stores_;
  const ArchiveLinks& archives_;
  std::vector<RecordKind> also_follows_;
  std::optional<LedgerQuery> query_;
  CameraChoice cameras_;
  CameraChoice companions_;
  Round round_;
  std::map<const LedgerLink*, Dialogue> dialogues_;  // only looked up, since its order differs from run to run
  MachineTime listed_at_;
  std::optional<MachineTime> first_answer_at_;
  std::optional<MachineTime> ready_by_;
  MachineTime provisional_until_ = MachineTime::min();
  ClusterTime asked_at_{};  // the answers take in all that was saved by then
  Catalog catalog_;
  std::set<SourceId> only_archived_;  // no node has told of these
  std::set<SourceId> forgotten_;      // of those, the ones that no archive has seen closed
  JumpLog jumps_;
  std::optional<uint64_t> catalog_revision_;
  std::map<SourceId, std::vector<std::string>> cameras_of_;
  std::set<std::string> placed_;  // a run of theirs goes on past the query's end, so no other machine matters for them
  std::map<SourceId, std::pair<uint64_t, ClusterTime>> dated_watermarks_;  // each with its number
  std::map<RunKey, RunEvidence> runs_;
  std::set<RunKey> to_review_;  // those with news, and those that are not settled
  std::set<RunKey> dropped_;
  bool may_know_more_than_nodes_ = false;
  bool review_all_ = false;
  bool is_replay_ = false;
  bool has_seen_two_members_ = false;
  bool has_new_refusals_ = false;
  std::optional<MachineTime> refusals_end_;
  std::set<std::string> known_cameras_;
  Listing listing_;
};

}  // namespace framealign
