#pragma once

#include "base/wire/recalled_members.h"
#include "cluster/conductor/conductor.h"
#include "cluster/links/session.h"
#include "node/catalog/catalog_port.h"
#include "node/server/hold_port.h"
#include "node/server/node.h"
#include "node/server/report_board.h"
#include "node/store/repair/repair.h"

namespace framealign {

// A node's side of a link for views, reports, status and commands.
class ControlSession : public Session {
 public:
  ControlSession(Node& node, Conductor& conductor, std::optional<Repair>& repair, ReportBoard& board, HoldDesk& holds,
                 Link& link, const Hello& hello);

  Result<> on_message(Message& message) override;
  Result<> check() override;
  bool needs_heartbeats() const override { return !hold_.author_is_paused(); }
  void on_hung_up() override { hold_.on_hung_up(); }
  void offer_view(ByteView encoded_view);

 private:
  Result<> handle(const Heartbeat& heartbeat);
  Result<> handle(const FollowView& request);
  Result<> handle(const PhaseReport& report);
  Result<> handle(const RecalledMembers& recalled);
  Result<> handle(AgentReport& report);
  Result<> handle(OutputReport& report);
  Result<> handle(ShowReport& report);
  Result<> handle(RelayReport& report);
  Result<> handle(const ListCameras& request);
  Result<> handle(const StatusRequest& request);
  Result<> handle(KeepLogbook& kept);
  Result<> handle(const Dismiss& request);
  Result<> handle(const Command& command);
  Result<> handle(const PutOnAir& request);
  Result<> handle(const CatchUpRequest& request);
  template <class Report>
  Result<> post(Report& report);
  Result<> require(Action action, std::string_view what) const;

  Node& node_;
  Conductor& conductor_;
  std::optional<Repair>& repair_;  // empty while the node reads its ring
  ReportBoard& board_;
  Link& link_;
  CatalogPort catalog_;
  HoldPort hold_;
  std::string name_;
  uint64_t instance_;
  std::string peer_host_;
  bool knows_marks_;
  bool following_ = false;
};

}  // namespace framealign
