#pragma once

#include <functional>
#include <optional>
#include <ranges>
#include <vector>

#include "playout/barrier/live/camera_release.h"
#include "playout/barrier/supply/reader_link.h"

namespace framealign {

// Gets one camera's entries to its track. One store is the source and sends them; the others only say what they have,
// and whatever the source does not bring in time is fetched there. That covers dead, paused and slow stores alike.
// With two networks each store is a holder twice, once by each, so the same rule covers a network's failure.
class CameraFetcher {
 public:
  struct Holder {
    ReaderLink* store = nullptr;
    std::optional<Presence> presence;  // once it has confirmed the subscription
    std::optional<MachineTime> listening_since;
    bool subscribed = false;
    bool relays = false;
    bool sends = false;         // as it was last told
    uint64_t asked_before = 0;  // the link's last credit before the subscription
    Position reached;           // it has delivered or noticed up to here
    RangeSet offered;
    RangeSet asked;
    MachineTime delivered_at;   // or became the source
    MachineTime waiting_since;  // for something that we asked it for
  };

  // When the source's chance is over, for a frame of this instant.
  using NeededBy = std::function<MachineTime(ClusterTime)>;

  CameraFetcher(Host& host, CameraRelease& track, bool everyone_sends, bool from_keyframe)
      : host_(host), track_(track), everyone_sends_(everyone_sends), from_keyframe_(from_keyframe) {}

  // Subscribes at these stores and leaves the others. The first is the source, unless one of them already is.
  void place(const std::vector<ReaderLink*>& stores);
  // The stores that hold the camera whenever they are up. Any other stops getting it when they return.
  void note_home_stores(std::vector<const ReaderLink*> stores) { home_stores_ = std::move(stores); }
  void note_relaying_nodes(std::vector<const ReaderLink*> stores) { relaying_nodes_ = std::move(stores); }
  void start_again(bool from_keyframe);  // from where the track now is, as if nothing had come
  void on_connection_change(ReaderLink& store);

  bool on_delivered(const ReaderLink& store, Position position);  // whether it is news
  void on_held(const ReaderLink& store, Range range, MachineTime now);
  // The store's queue was too long for this frame to make it. Another store's may not be.
  void on_withheld(const ReaderLink& store, Position position);
  void on_shed(const ReaderLink& store, Range range, MachineTime now);  // for want of CPU
  void on_gone(const ReaderLink& store, Range range);
  void on_presence(const ReaderLink& store, const Presence& presence);

  // Fetches what is overdue, up to `limit` entries ahead. Returns when to look again, if anything is missing.
  std::optional<MachineTime> fetch_missing(MachineTime now, const NeededBy& needed_by_for, size_t limit);
  // Whether it could become the source now without a frame coming later for that.
  bool could_take_over(const Holder& holder, MachineTime now) const;
  void choose_source(ReaderLink* store);
  std::optional<Position> first_on_offer();
  void want(bool shed, Position broken_from);
  void tell_importance(int32_t importance);
  void send_from_all(bool all);
  bool awaits_keyframe() const { return want_.broken_from != Position{}; }
  bool shed() const { return want_.shed; }

  const std::vector<Holder>& holders() const { return holders_; }
  // One holder for each store: of twins, the one that has answered more lately.
  auto witnesses() const {
    return holders_ | std::views::filter([this](const Holder& holder) { return !is_outdone(holder); });
  }
  size_t store_count() const { return static_cast<size_t>(std::ranges::distance(witnesses())); }
  bool is_placed_at(const ReaderLink& store) const;  // or at its twin
  ReaderLink* source() const { return source_; }
  AgentState agent() const { return agent_; }
  const UnlistedRuns& unlisted_runs() const { return unlisted_; }
  RunId newest_run() const { return newest_run_; }
  bool has_standby() const { return track_.has_standby(); }
  uint64_t spread() const { return spread_; }
  uint64_t deliveries() const { return deliveries_; }
  ClusterTime horizon() const;  // some store has overwritten frames up to here
  bool blind(MachineTime now) const;
  // For a live output, which owes late marks through any outage that an ordinary network has.
  bool blind_to(ClusterTime instant) const;
  // No store is heard, or two fall behind together. That points to this output, which a node's death or joining does
  // not.
  bool seems_cut_off(ClusterTime instant, MachineTime now) const;
  // So many stores lag that both its holders may. Unless the view is current, one may be a member that it lacks.
  bool unheard_at(ClusterTime instant, MachineTime now, bool view_is_current = true) const;
  bool heard_enough() const;            // so many stores have answered that one of them must hold the camera
  bool knows_presence() const;          // likewise, but only the subscription
  RelayLag lag(MachineTime now) const;  // of the promptest stores of which that is so

 private:
  Holder* holder_at(const ReaderLink* store);
  bool is_outdone(const Holder& holder) const;
  bool should_relay(const Holder& holder) const;
  bool should_send(const Holder& holder) const;
  void tell_who_sends();
  void subscribe(Holder& holder);
  void send_want();
  bool speaks_of_latest_tenure(const Presence& presence) const;
  void merge_presence();
  UnlistedRuns merge_unlisted() const;
  bool sole_store_keeps_up(ClusterTime instant, MachineTime now) const;
  bool another_has_room(const Holder& holder, MachineTime now) const;
  // The source, and each other store that could send its frames.
  bool all_senders(bool (ReaderLink::*is_so)() const, MachineTime now) const;
  bool another_is_far_quicker(const Holder& holder, MachineTime now) const;
  bool is_far_stand_in(const Holder& holder) const;
  Duration sources_grace() const;
  Duration least_grace(const Holder& holder, MachineTime since, MachineTime needed_by) const;
  MachineTime chance_ends(const Holder& holder, MachineTime since, Duration grace, MachineTime needed_by,
                          MachineTime now) const;
  MachineTime fetch_by(Position position, const NeededBy& needed_by_for) const;
  size_t entries_overdue(Duration since_chance_ended) const;
  std::optional<MachineTime> leave_to_source(RangeSet& wanted, const NeededBy& needed_by_for, MachineTime now);
  RangeSet on_offer_from(Position first, size_t limit) const;
  std::vector<Holder*> best_first(MachineTime now);
  bool ask(Holder& holder, RangeSet& wanted, MachineTime now);  // false if it has none of them
  bool no_slower_than_source(const Holder& holder, MachineTime now) const;
  void replace_source(const Holder& holder, MachineTime now);
  uint32_t slot() const { return track_.camera().number; }

  Host& host_;
  CameraRelease& track_;
  bool everyone_sends_;
  bool from_keyframe_;
  std::vector<Holder> holders_;
  std::vector<const ReaderLink*> home_stores_;
  std::vector<const ReaderLink*> relaying_nodes_;
  ReaderLink* source_ = nullptr;
  Want want_;
  RangeSet received_;
  uint64_t deliveries_ = 0;
  Duration waste_{};  // rises with each entry that comes twice, and falls with each that is new
  bool has_offers_ = false;
  Position shed_before_;  // by the source, while no other store had room either
  Position first_missing_;
  MachineTime missing_since_;
  Position first_owed_;  // by the source, while an earlier entry is missing
  MachineTime owed_since_;
  MachineTime last_notice_;
  const ReaderLink* shunned_ = nullptr;  // the last source that failed
  MachineTime shunned_until_;
  Duration shun_time_{};
  AgentState agent_ = AgentState::unknown;
  UnlistedRuns unlisted_;
  RunId newest_run_ = 0;
  uint64_t spread_ = 0;
};

}  // namespace framealign
