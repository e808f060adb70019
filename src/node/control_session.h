#pragma once

#include <optional>

#include "cluster/session.h"
#include "conductor/conductor.h"
#include "node/node.h"

namespace framealign {

// A node's side of a link for views, reports, status and commands.
class ControlSession : public Session {
 public:
  ControlSession(Node& node, Conductor& conductor, Link& link, uint64_t instance);

  Result<> on_message(Message& message) override;
  void offer_view(ByteView encoded_view);
  void add_reports_to(NodeReport& report) const;

 private:
  Result<> handle(const Heartbeat& heartbeat);
  Result<> handle(const FollowView& request);
  Result<> handle(const PhaseReport& report);
  Result<> handle(AgentReport& report);
  Result<> handle(OutputReport& report);
  Result<> handle(const StatusRequest& request);
  Result<> handle(const Command& command);
  Result<> require(Action action, std::string_view what) const;

  Node& node_;
  Conductor& conductor_;
  Link& link_;
  uint64_t instance_;
  bool following_ = false;
  std::optional<AgentReport> agent_;
  std::optional<OutputReport> output_;
};

}  // namespace framealign
