#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "cluster/links/lookup_line.h"
#include "cluster/links/session.h"
#include "cluster/links/view_follower.h"
#include "gateway/hold_releases.h"
#include "gateway/inner_relay.h"
#include "playout/output/cursor.h"

namespace framealign {

// Runs an output for a plain client, and sends it a group for each Ready. A client that stops asking is put to rest:
// its output closes, and starts again from its cursor at the next Ready.
class ClientSession final : public Session {
 public:
  // `options` has the output's name and how to reach the cluster. On a `crowded` gateway, a live output starts only at
  // the first Ready, so that clients which were leaked take no links to the nodes.
  ClientSession(Host& host, Link& link, InnerRelay& relay, HoldReleases& releases, OutputOptions options, bool crowded)
      : host_(host), link_(link), relay_(relay), releases_(releases), options_(std::move(options)), crowded_(crowded) {}
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() override;

  Result<> on_message(Message& message) override;
  Result<> check() override;
  void on_closed(const std::string& reason) override;
  bool needs_heartbeats() const override { return false; }

 private:
  struct Unsent {
    GroupFrame frame;
    Bytes payload;
  };

  enum class Ending : uint8_t { not_asked, awaits_last_group, awaits_goodbye };

  Result<> handle(const Watch& request);
  Result<> handle(const ChangeCameras& request);
  Result<> handle(const Rank& request);
  Result<> handle(const Goodbye& goodbye);
  Result<> handle(const Ready& ready);
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  Result<> check_access(const std::string& camera) const;
  Result<> admit(const std::vector<std::string>& cameras);
  Result<> admit_cameras_of(const Watch& request);
  Result<> forget_dropped_cameras();
  void give_up_unseen_cameras(std::vector<TrackState>& tracks);
  void end_output();
  HoldId hold() const;
  void pass_hold_to(ByteView cursor);
  void warm_up();
  bool can_send() const;
  Result<> start_if_wanted();
  Result<> change_camera(const std::string& camera, bool wanted);
  void rest_if_stalled();
  void look_up(const Lookup& request);
  void send_groups();
  void end_if_asked();
  void end_subscription();
  void send(const Group& group, const ClockReading& now);
  void send_rest_of_group();

  Host& host_;
  Link& link_;
  InnerRelay& relay_;
  HoldReleases& releases_;
  OutputOptions options_;  // while there is no output, its cursor is the client's place
  bool crowded_;
  std::optional<uint32_t> attempt_;  // of the last Watch
  Ending ending_ = Ending::not_asked;
  bool knows_all_reasons_ = false;
  bool client_has_cursor_ = false;
  bool keeps_its_place_ = false;           // it has stalled, so this session may resume on its behalf
  std::set<std::string> admitted_;         // since then
  std::set<std::string> wanted_;           // of those, the ones that it has not dropped
  size_t drops_ = 0;                       // since dropped cameras were last forgotten
  std::map<std::string, bool> changes_;    // whether each is wanted, if the Watch does not tell
  std::map<std::string, int> importance_;  // and how much
  std::vector<NamedGap> given_up_;         // for the next group, whose cursor is the first without these cameras
  std::deque<MachineTime> ready_times_;
  MachineTime last_sent_at_ = host_.now();
  MachineTime last_needed_;
  bool held_back_ = true;  // the output is not waiting for anything, so it will not call when a group is ready
  Duration worked_for_{};  // on a complete output's groups, since it last let the loop turn
  bool resting_ = false;
  std::optional<OutputReport> last_report_;  // of the output that was put to rest
  std::optional<ViewFollower> deputy_;       // has links in its name, to say its goodbye
  bool started_since_check_ = false;         // each start costs the nodes some handshakes
  std::deque<Unsent> unsent_;                // a group with lead-ins or a backlog can be larger than a link may queue
  std::optional<GroupSeal> unsent_seal_;
  View passed_on_;
  std::string trouble_;
  LookupLine lookups_{host_, link_, [this](const Lookup& request) { look_up(request); }};
  std::unique_ptr<Output> output_;
  std::unique_ptr<Output> finder_;  // has no cameras, and makes the lookups, which outlast a rest
  MachineTime began_ = host_.now();
  bool sent_a_frame_ = false;
  std::unique_ptr<Timer> warm_up_timer_ = host_.make_timer([this] { warm_up(); });
  std::unique_ptr<Timer> rest_of_group_timer_ = host_.make_timer([this] {
    send_rest_of_group();
    if (output_) send_groups();
  });
  std::unique_ptr<Timer> next_turn_timer_ = host_.make_timer([this] {
    worked_for_ = {};
    if (output_) send_groups();
  });
};

}  // namespace framealign
