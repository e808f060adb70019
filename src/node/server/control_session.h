#pragma once

#include "cluster/conductor/conductor.h"
#include "cluster/links/session.h"
#include "node/server/node.h"
#include "node/server/report_board.h"

namespace framealign {

// A node's side of a link for views, reports, status and commands.
class ControlSession : public Session {
 public:
  ControlSession(Node& node, Conductor& conductor, ReportBoard& board, Link& link, uint64_t instance);

  Result<> on_message(Message& message) override;
  void offer_view(ByteView encoded_view);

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
  ReportBoard& board_;
  Link& link_;
  uint64_t instance_;
  bool following_ = false;
};

}  // namespace framealign
