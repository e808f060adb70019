#include "playout/barrier/reader_link.h"

namespace framealign {
namespace {

constexpr Duration kLongestPause = 100ms;  // a link that waits to resend a lost packet has not failed
constexpr Duration kStandingQueue = 250ms;
constexpr Duration kUnheardLimit = 2s;

}  // namespace

// After a cut, the kernel can wait many seconds to resend our requests, while the store's notices already get through.
void ReaderLink::maintain(MachineTime now) {
  NodeLink::maintain(now);
  const bool heard_lately = now - last_heard() < kUnheardLimit;
  if (up() && heard_lately && std::min(lag_.waiting(now), now - last_progress_) > kUnheardLimit) time_out();
}

void ReaderLink::advance(Advance credit, MachineTime now) {
  if (!up() || subscriptions == 0 || asked_ - answered_ >= kMaxUnanswered) return;
  useful_from_ = credit.since;
  // A live frame that would fall due while it waits in a standing queue only lengthens the queue.
  const Duration queued = queue_time(now);
  if (credit.since != ClusterTime{} && std::min(queued, lag_.waiting(now)) > kStandingQueue) credit.since += queued;
  credit.number = ++asked_;
  send(credit);
  asked_until_[asked_ % kMaxUnanswered] = credit.until;
  lag_.asked(asked_, now);
}

Duration ReaderLink::queue_time(MachineTime now) const { return now - last_message_ < kLongestPause ? lag(now) : 0ns; }

void ReaderLink::on_up() {
  lag_.reset();
  answered_ = asked_;
  answered_until_ = {};
  draining_ = false;
  observer_.on_connection_change(*this);
}

Result<> ReaderLink::handle(Message& message) {
  last_message_ = host().now();
  return wire::dispatch<Delivery, Notices, Presence, Found>(message, [&]<class T>(const T& body) -> Result<> {
    if constexpr (std::is_same_v<T, Notices>) {
      if (body.answered > asked_ || !plausible_time(body.horizon) || !plausible_time(body.at_risk)) {
        return failure("its notices are malformed");
      }
      if (body.answered > answered_) {
        last_progress_ = last_message_;
        answered_until_ = asked_until_[body.answered % kMaxUnanswered];
      }
      answered_ = std::max(answered_, body.answered);
      lag_.answered(body.answered, host().now());
      horizon_ = body.horizon;
      at_risk_ = body.at_risk;
      draining_ = body.draining;
      load_ = body.load.value;
    }
    if (!message.payload.empty()) last_progress_ = last_message_;
    return observer_.on_received(*this, body, message.payload);
  });
}

}  // namespace framealign
