#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/capture/camera_log.h"
#include "agent/uplink/store_link.h"

namespace framealign {

// An agent's hold on one camera's name: asks the stores for it, numbers its runs, and gives it up.
class CameraNameLease {
 public:
  CameraNameLease(Host& host, uint32_t slot, std::string camera)
      : host_(host), slot_(slot), camera_(std::move(camera)) {}

  // Until then it only binds the slot, so that saving what an earlier agent left takes the name from nobody.
  void ask_for_name();
  void inherit(RunId run, ClusterTime until);  // the last run and time that an earlier agent left in the spool
  // Binds the slot at this store, if its present connection does not have it yet. True if it did so.
  bool introduce_to(StoreLink& store);
  // Tells a store when it becomes the only one that answers, and when it no longer is.
  void note_route(const std::vector<StoreLink*>& route);
  bool may_write_to(const StoreLink& store) const;
  void on_answer(StoreLink& store, const ClaimAnswer& answer);
  // Returns whether the state or its reason changed.
  bool update(MachineTime now, std::optional<ClusterTime> cluster_now);
  RunId begin_run();
  // Once it has begun a run: one that comes before all of those, in a tenure of its own. 0 if it has no more.
  RunId begin_earlier_run();
  // These two are about the agent that it was last refused for. Nothing precedes one whose tenure is not known.
  bool precedes_rival(ClusterTime time) const;
  RunId run_before_rival(ClusterTime began);  // the first of a tenure that began then; it takes the name from nobody
  void release();                             // once all of its frames are saved

  ClaimState state() const { return state_; }
  const std::string& reason() const { return reason_; }
  RunId run() const { return run_; }
  RunId last_run() const { return is_begun(run_) ? run_ : newest_at_grant_; }
  bool has_earlier_runs() const { return is_begun(run_) && is_begun(next_earlier_run_); }
  ClusterTime earlier_frames_until() const { return earlier_frames_until_; }  // of other tenures
  const RangeSet& saved_drafts() const { return saved_drafts_; }              // by earlier agents, as the stores say

 private:
  struct Standing {
    StoreLink* store = nullptr;
    uint32_t connection = 0;
    std::optional<ClaimVerdict> verdict;
    bool may_publish = false;  // it has said so
    bool current() const { return store->up() && store->connection() == connection; }
  };

  static bool is_begun(RunId run) { return run >= first_run_of(tenure_of(run)); }
  void claim_at(StoreLink& store) const;
  void claim_everywhere();
  void let_go();
  void tell_of_inherited_run(StoreLink& store) const;
  void refuse(const std::string& reason);
  bool all_agree(MachineTime now) const;

  Host& host_;
  uint32_t slot_;
  std::string camera_;
  std::vector<Standing> standings_;
  StoreLink* sole_store_ = nullptr;
  ClaimState state_ = ClaimState::pending;
  std::string reason_;
  bool changed_ = false;
  RunId run_ = 0;  // as in Claim
  RunId newest_known_ = 0;
  RunId newest_at_grant_ = 0;
  RunId rival_run_ = 0;
  RunId inherited_run_ = 0;
  RunId next_earlier_run_ = 0;
  ClusterTime earlier_frames_until_{};
  RangeSet saved_drafts_;
  bool asks_ = false;
  bool ever_granted_ = false;
  std::optional<MachineTime> first_grant_;
  std::optional<MachineTime> ask_again_at_;
  std::optional<MachineTime> namesake_since_;
};

}  // namespace framealign
