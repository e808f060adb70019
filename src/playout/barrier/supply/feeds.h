#pragma once

#include <deque>
#include <map>
#include <ranges>
#include <string>

#include "cluster/links/member_links.h"
#include "cluster/links/placement.h"
#include "playout/barrier/live/auto_delay.h"
#include "playout/barrier/supply/camera_budget.h"
#include "playout/barrier/supply/camera_fetcher.h"
#include "playout/barrier/supply/load_balance.h"
#include "playout/output/frame_finder.h"
#include "playout/output/output.h"

namespace framealign {

// All that an output keeps for one camera.
struct Feed {
  static constexpr Duration kAmpleTime = 600ms;  // to spread a burst of keyframes

  Feed(Host& host, TrackState state, uint32_t number, const ReleaseRules& rules, bool both_holders)
      : track(std::move(state), number, rules), supply(host, track, both_holders, rules.instant_picture) {}

  CameraRelease track;
  CameraFetcher supply;
  LoadBalance balance;
  CameraRate rate;
  MachineTime added_at;
  MachineTime activated_at;
  Duration start_put_off{};  // while its first frames are still on their way
  MachineTime last_delivery = MachineTime::min();
  uint64_t deliveries_then = 0;
  int importance = 0;
  std::optional<ClusterTime> wanted_from;  // at a relay: by the first of its present readers
  bool comes_shed = false;                 // its latest frame did
  SteadyAge age;
  Duration to_spare{};                    // of its latest frame, as that left the encoder
  bool in_a_hurry = false;                // its frames leave the encoder soon before they are due
  std::optional<MachineTime> wide_until;  // subscribed at every member, not only the likely ones
  uint64_t deliveries_a_second_ago = 0;
  uint64_t spread = 0;  // as of its last placing
};

struct FeedOptions {
  std::vector<Address> nodes;
  std::vector<RelayAddress> relays;  // to pull from in their place
  bool has_partner = false;          // that is the one relay, and the nodes must be ready to take its place
  bool both_holders = false;
  bool decode_rough = false;
  std::string own_node;  // if it pulls a hot camera for a node
};

// An output's cameras, and its links to the stores that hold them.
class Feeds : private ReaderLink::Observer {
 public:
  struct Observer {
    virtual ~Observer() = default;
    virtual void on_delivery(const Delivery& /*delivery*/, const Bytes& /*payload*/) {}  // even one that is no use
    virtual void on_entry(const Entry& entry) = 0;        // just before the track takes it
    virtual void on_notices(const Notices& notices) = 0;  // which are empty when a link has come or gone
    virtual void on_in_time(const SlotRange& /*seqs*/, ArrivalAge /*below*/) {}
    virtual void on_presence(const Feed& /*feed*/) {}
    virtual void on_store_up(ReaderLink& store) = 0;
  };

  Feeds(Host& host, Hello hello, const View& view, const ReleaseRules& rules, FeedOptions options, Observer& observer);

  Feed* find(const std::string& camera);
  Feed& add(TrackState state);
  void activate(Feed& feed);  // after its track is subscribed
  void retire_finished();
  std::deque<Feed>& all() { return feeds_; }
  const std::deque<Feed>& all() const { return feeds_; }
  const std::vector<Feed*>& active() const { return active_; }

  void on_view();
  void connect_ahead(const Feed& feed);  // of its subscription, which waits for the clock
  void widen(Feed& feed, MachineTime now);
  bool at_every_member(const Feed& feed) const {
    return goes_through_relays_ || feed.supply.store_count() >= count_stores(view_);
  }
  bool goes_through_relays() const { return goes_through_relays_; }
  void go_through_relays(bool through);
  // `needed_by` is given the instant before the missing frame. Returns when to look again, if before the next tick.
  std::optional<MachineTime> fetch_missing(MachineTime now, const std::function<MachineTime(ClusterTime)>& needed_by);
  void advance(const Advance& credit, MachineTime now);
  bool both_holders() const { return options_.both_holders; }
  auto links() const { return links_ | std::views::values; }
  void maintain_links(MachineTime now);
  void review_placement(MachineTime now);  // once a second
  void find_frame(const std::string& camera, RunId run, uint64_t seq, FrameFinder::Done done);

  std::string problem() const;
  std::string problem_of_links() const;

 private:
  void on_connection_change(ReaderLink& store) override;
  Result<> on_received(ReaderLink& store, const Delivery& delivery, Bytes& payload) override;
  Result<> on_received(ReaderLink& store, const Notices& notices, Bytes& payload) override;
  Result<> on_received(ReaderLink& store, const Presence& presence, Bytes& payload) override;
  Result<> on_received(ReaderLink& store, const Found& found, Bytes& payload) override;

  bool still_needed(const Feed& feed, const ReaderLink& store) const;
  bool may_be_elsewhere(const Feed& feed, ClusterTime falling_due, MachineTime now) const;
  std::vector<const Member*> nodes_to_relay(const Feed& feed) const;
  size_t newcomers_for(const Feed& feed) const;
  void place(Feed& feed);
  void place_at_relays(Feed& feed);
  Network network_for(const std::string& camera) const;  // while both are as good
  std::vector<ReaderLink*> links_to_relays();
  void pursue_searches();

  Host& host_;
  Hello hello_;
  const View& view_;
  const ReleaseRules& rules_;
  FeedOptions options_;
  bool goes_through_relays_ = !options_.relays.empty();
  View stores_;  // the members, and then the relays
  Observer& observer_;
  std::optional<MachineTime> keep_holders_until_;
  size_t newcomers_ = 0;  // until then, a camera that is added looks this much further down its ranking
  MemberLinks<ReaderLink> links_;
  std::deque<Feed> feeds_;  // by Camera::number, which is also the slot
  std::map<std::string, Feed*> by_name_;
  std::vector<Feed*> active_;
  FrameFinder finder_;
  std::unique_ptr<Timer> search_timer_;
};

}  // namespace framealign
