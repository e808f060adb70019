#pragma once

#include <memory>

#include "cluster/conductor/conductor.h"
#include "cluster/links/session.h"

namespace framealign {

// Lends a link from another node to the conductor, which may drop it at any time.
class ConductSession : public Session {
 public:
  ConductSession(Conductor& conductor, Link& link, const Hello& hello);
  ConductSession(const ConductSession&) = delete;
  ConductSession& operator=(const ConductSession&) = delete;
  ~ConductSession() override { loan_->link = nullptr; }

  Result<> on_message(Message& message) override;
  Result<> check() override;
  void on_closed(const std::string& reason) override;
  bool needs_heartbeats() const override { return false; }

 private:
  struct Loan {
    Link* link = nullptr;  // null once either side is done with it
    Identity peer;
  };
  class BorrowedLink;

  std::shared_ptr<Loan> loan_;
  Link::Handler* handler_;
};

}  // namespace framealign
