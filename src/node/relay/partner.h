#pragma once

#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"
#include "cluster/links/relay_address.h"

namespace framealign {

// A relay's link to the other of its pair, by which they agree which one pulls from the nodes. That one keeps the job
// until it fails. While they cannot hear each other both pull, which costs only room on the line.
class Partner final : public NodeLink {
 public:
  static constexpr Duration kReviewInterval = 20ms;

  Partner(Host& host, const RelayAddress& address, const Hello& hello);

  // `deaf_for`: since this relay heard any node.
  void review(Duration deaf_for, bool can_read_partner, MachineTime now);
  const RelayState& own_state() const { return own_; }
  bool is_heard() const { return theirs_.has_value(); }

 private:
  void on_up() override { send(own_); }
  void on_down() override { theirs_.reset(); }
  Result<> handle(Message& message) override;
  bool should_pull(MachineTime now) const;

  uint64_t own_instance_;
  RelayState own_;
  std::optional<RelayState> theirs_;
  uint64_t latest_term_ = 0;
  int unanswered_ = 0;  // counted in reviews, so that a pause of our own is not blamed on the partner
  MachineTime began_;
};

}  // namespace framealign
