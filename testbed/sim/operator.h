#pragma once

#include <optional>

#include "apps/verdicts/finish_inquiry.h"
#include "testbed/check/rows.h"

namespace framealign::sim {

// Runs `finish` again and again, from the start of the show, so that a false "safe" has every chance to be said.
class Operator {
 public:
  using OnSafe = std::function<void(TrueTime asked)>;

  Operator(Host& host, std::vector<Address> nodes, TrueClock true_now, OnSafe on_safe);

  // From now on it waits for one answer, on these terms.
  void ask_for_the_last_time(FinishTerms terms);
  // It repeats the order until the node takes it. A node refuses while a conductor can be had without.
  void promote(const Address& node);
  bool has_last_answer() const { return last_answer_.has_value(); }
  const FinishVerdict& verdict() const { return last_answer_ ? *last_answer_ : inquiry_->verdict(); }

 private:
  class Promotion : public NodeLink {
   public:
    using NodeLink::NodeLink;
    bool is_done = false;

   private:
    void on_up() override {}
    Result<> handle(Message& message) override;
  };

  void ask(FinishTerms terms);
  void look();

  Host& host_;
  std::vector<Address> nodes_;
  TrueClock true_now_;
  OnSafe on_safe_;
  std::unique_ptr<FinishInquiry> inquiry_;
  std::optional<Promotion> promotion_;
  TrueTime asked_{};
  bool is_last_time_ = false;
  std::optional<FinishVerdict> last_answer_;
  Ticker looks_;
};

}  // namespace framealign::sim
