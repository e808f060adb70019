#include "testbed/sim/operator.h"

namespace framealign::sim {
namespace {

constexpr Duration kLookInterval = 100ms;
constexpr Duration kPatience = 20s;

}  // namespace

Operator::Operator(Host& host, std::vector<Address> nodes, TrueClock true_now, OnSafe on_safe)
    : host_(host),
      nodes_(std::move(nodes)),
      true_now_(std::move(true_now)),
      on_safe_(std::move(on_safe)),
      looks_(host, kLookInterval, [this] { look(); }) {
  ask({});
}

void Operator::ask_for_the_last_time(FinishTerms terms) {
  is_last_time_ = true;
  ask(std::move(terms));
}

void Operator::ask(FinishTerms terms) {
  asked_ = true_now_();
  inquiry_ = std::make_unique<FinishInquiry>(host_, nodes_, std::move(terms));
}

void Operator::promote(const Address& node) {
  if (!promotion_)
    promotion_.emplace(host_, node, Hello{.purpose = Purpose::control, .name = "promote", .instance = host_.random()});
}

Result<> Operator::Promotion::handle(Message& message) {
  return wire::dispatch<CommandDone>(message, [this](const CommandDone& done) -> Result<> {
    is_done |= done.error.empty();
    return {};
  });
}

void Operator::look() {
  if (promotion_ && !promotion_->is_done) {
    promotion_->maintain(host_.now());
    if (promotion_->up()) promotion_->send(Command{CommandKind::promote});
  }
  if (last_answer_) return;
  const FinishVerdict& verdict = inquiry_->verdict();
  const bool is_answered = verdict.safety == Safety::safe || verdict.safety == Safety::incomplete;
  if (verdict.safety == Safety::safe) on_safe_(asked_);
  if (is_last_time_ && is_answered) {
    last_answer_ = verdict;
    inquiry_->publish_closures();
  } else if (!is_last_time_ && (is_answered || true_now_() > asked_ + kPatience)) {
    ask({});
  }
}

}  // namespace framealign::sim
