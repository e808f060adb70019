#include "node/server/conduct_session.h"

namespace framealign {

class ConductSession::BorrowedLink : public Link {
 public:
  explicit BorrowedLink(std::shared_ptr<Loan> loan) : loan_(std::move(loan)) {}
  BorrowedLink(const BorrowedLink&) = delete;
  BorrowedLink& operator=(const BorrowedLink&) = delete;
  ~BorrowedLink() override { loan_->link = nullptr; }

  void send(uint8_t type, ByteView body, Bytes payload) override {
    if (loan_->link != nullptr) loan_->link->send(type, body, std::move(payload));
  }
  size_t queued_bytes() const override { return loan_->link != nullptr ? loan_->link->queued_bytes() : 0; }
  const Identity& peer() const override { return loan_->peer; }
  std::string peer_address() const override { return loan_->link != nullptr ? loan_->link->peer_address() : ""; }

 private:
  std::shared_ptr<Loan> loan_;
};

ConductSession::ConductSession(Conductor& conductor, Link& link, const Hello& hello)
    : loan_(std::make_shared<Loan>(Loan{&link, link.peer()})),
      handler_(conductor.adopt(std::make_unique<BorrowedLink>(loan_), hello)) {}

Result<> ConductSession::on_message(Message& message) {
  if (loan_->link != nullptr) handler_->on_message(message);
  return check();
}

Result<> ConductSession::check() {
  return loan_->link != nullptr ? Result<>() : failure("the link is no longer needed");
}

void ConductSession::on_closed(const std::string& reason) {
  if (loan_->link != nullptr) handler_->on_closed(reason);
}

}  // namespace framealign
