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
  void inherit(RunId run);  // the last that it is to save of an earlier agent's, or of an off-air log
  // Binds the slot at this store, if its present connection does not have it yet. True if it did so.
  bool introduce_to(StoreLink& store);
  // Tells a store when it becomes the only one that answers, and when it no longer is.
  void note_route(const std::vector<StoreLink*>& route);
  bool may_write_to(const StoreLink& store) const;
  void on_answer(StoreLink& store, const ClaimAnswer& answer);
  // For a camera with two sources.
  void declare_standby(bool is_standby);
  void on_air_news(const StoreLink& store, const AirNews& news);
  void call_on_air() { is_called_ = state_ == ClaimState::standing_by; }
  // Takes the name without waiting for an answer, if it is called, or the other source has been silent for `patience`.
  bool try_to_take_over(const Readiness& keyframe, Duration patience, MachineTime now, ClusterTime cluster_now);
  // Returns whether the state or its reason changed.
  bool update(MachineTime now, std::optional<ClusterTime> cluster_now);
  // An id for frames that wait. `now` may be this machine's time of day. `above`: the last that its spool has known.
  RunId reserve_run(ClusterTime now, RunId above);
  bool has_tenure_of(RunId run) const { return run_ != 0 && tenure_of(run) == tenure_of(run_); }
  void give_up_reserved_tenure() { last_reserved_ = 0; }  // a run of it has begun
  RunId begin_run(RunId reserved);                        // on the air; 0 for the next id
  void skip_run();
  void release();  // once all of its frames are saved

  ClaimState state() const { return state_; }
  const std::string& reason() const { return reason_; }
  bool is_standby() const { return is_standby_; }
  RunId run() const { return run_; }
  RunId last_run() const { return is_begun(run_) ? run_ : newest_at_grant_; }

 private:
  struct Standing {
    StoreLink* store = nullptr;
    uint32_t connection = 0;
    std::optional<ClaimVerdict> verdict;
    bool may_publish = false;  // it has said so
    std::optional<bool> hears_other_source;
    MachineTime news_at;
    bool other_source_has_gone = false;
    ClusterTime other_source_reached{};
    bool current() const { return store->up() && store->connection() == connection; }
  };

  static bool is_begun(RunId run) { return run >= first_run_of(tenure_of(run)); }
  void claim_at(StoreLink& store) const;
  void claim_everywhere();
  void let_go();
  void tell_of_inherited_run(StoreLink& store) const;
  uint64_t take_tenure(ClusterTime now);
  void refuse(const std::string& reason, ClaimState state);
  bool all_agree(MachineTime now) const;
  void take_name(ClusterTime now);
  void stand_by();
  bool review_protocols();  // whether that changes its claim
  std::string other_source_has_it() const;
  bool has_stale_news(const Standing& standing, MachineTime now) const;
  bool other_source_is_silent(const Readiness& keyframe, Duration patience, MachineTime now,
                              ClusterTime cluster_now) const;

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
  RunId inherited_run_ = 0;
  RunId last_reserved_ = 0;  // in the tenure that it hopes to have
  RunId last_given_ = 0;     // in the one that it has, reserved or begun
  bool asks_ = false;
  bool is_standby_ = false;
  bool has_stood_by_ = false;
  bool stores_know_standbys_ = true;
  bool is_called_ = false;
  MachineTime head_start_ends_;  // that a standby gives the first source
  bool ever_granted_ = false;
  std::optional<MachineTime> first_grant_;
  std::optional<MachineTime> ask_again_at_;
  std::optional<MachineTime> namesake_since_;
};

}  // namespace framealign
