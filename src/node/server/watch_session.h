#pragma once

#include <deque>
#include <list>
#include <memory>

#include "base/wire/group_messages.h"
#include "base/wire/store_messages.h"
#include "cluster/links/session.h"
#include "node/server/early_sender.h"
#include "node/server/referrals.h"
#include "node/server/routes.h"
#include "playout/barrier/barrier.h"

namespace framealign {

// Runs a barrier for a plain client, and sends it the groups.
class WatchSession : public Session {
 public:
  // What a node's plain clients share.
  struct Shared {
    const View& view;
    NodeTime time;
    Routes& routes;
    Referrals referrals;
  };

  WatchSession(Host& host, Link& link, const Hello& hello, Shared& node);

  Result<> on_message(Message& message) override;
  Result<> check() override;

 private:
  Result<> handle(const Watch& request);
  Result<> handle(const Rest& request);
  Result<> handle(const ChangeCameras& request);
  Result<> handle(const Ready& ready);
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  Result<> start_barrier();
  void put_down_if_stalled();
  Result<> take_up();
  bool can_send() const;
  bool can_send_early() const;
  Result<> check_access(const std::vector<std::string>& cameras) const;
  void look_up(std::list<Lookup>::iterator request);
  void send_groups();
  void send(const Group& group, const ClockReading& now);
  void pass_on_view();
  void send_heartbeat();

  Host& host_;
  Link& link_;
  Shared& node_;
  uint64_t instance_;
  OutputOptions options_;
  uint32_t attempt_ = 0;
  std::deque<MachineTime> ready_times_;
  MachineTime last_sent_at_ = host_.now();
  std::list<Lookup> open_lookups_;
  View passed_on_;
  int blind_checks_ = 0;
  MachineTime last_needed_;
  bool put_down_ = false;  // there is no barrier for now, but options_ has its cursor
  std::optional<EarlySender> early_;
  std::unique_ptr<Output> output_;
  std::unique_ptr<Timer> heartbeat_;
};

}  // namespace framealign
