#pragma once

#include <deque>
#include <memory>

#include "barrier/barrier.h"
#include "cluster/session.h"
#include "wire/group_messages.h"
#include "wire/store_messages.h"

namespace framealign {

// Runs a barrier for a plain client, and sends it the groups.
class WatchSession : public Session {
 public:
  WatchSession(Host& host, Link& link, std::string client_name, const View& view, NodeTime time);

  Result<> on_message(Message& message) override;
  Result<> check() override;

 private:
  Result<> handle(const Watch& request);
  Result<> handle(const ChangeCameras& request);
  Result<> handle(const Ready& ready);
  Result<> handle(const Lookup& request);
  Result<> handle(const Heartbeat& heartbeat);

  Result<> check_access(const std::vector<std::string>& cameras) const;
  void send_groups();
  void send(const Group& group, const ClockReading& now);
  void pass_on_view();
  void send_heartbeat();

  Host& host_;
  Link& link_;
  OutputOptions options_;
  uint32_t attempt_ = 0;
  std::deque<MachineTime> ready_times_;
  size_t open_lookups_ = 0;
  View passed_on_;
  const View& view_;
  NodeTime time_;
  std::unique_ptr<Output> output_;
  std::unique_ptr<Timer> heartbeat_;
};

}  // namespace framealign
