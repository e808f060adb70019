#pragma once

#include "base/wire/channel_messages.h"
#include "platform/io/real_host.h"

namespace framealign {

// Asks a router one thing. The constructor runs the host until that is answered, refused or overdue.
template <class Answer>
class RouterCall final : Link::Handler {
 public:
  template <class Request>
  RouterCall(RealHost& host, const Address& router, const Request& request) : link_(host.connect(router, *this)) {
    wire::send(*link_, Hello{.name = "route", .instance = host.random()});
    wire::send(*link_, request);
    host.run_until([this] { return !link_; }, host.now() + kRouteWithin);
  }

  const Result<Answer>& answer() const { return answer_; }
  bool was_heard() const { return was_heard_; }
  Refusal::Kind refusal_kind() const { return refusal_kind_; }

 private:
  void on_message(Message& message) override {
    was_heard_ = true;
    const Result<> read =
        wire::dispatch<Answer, Goodbye, Refusal>(message, [this]<class T>(const T& answer) -> Result<> {
          if constexpr (std::is_same_v<T, Refusal>) refusal_kind_ = answer.kind;
          if constexpr (!std::is_same_v<T, Answer>) {
            answer_ = tl::unexpected(answer.reason);
          } else {
            answer_ = answer;
          }
          return {};
        });
    if (!read) answer_ = failure("that is not a router");
    link_.reset();
  }

  void on_closed(const std::string& reason) override {
    answer_ = failure("no router answers: {}", reason);
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  Result<Answer> answer_ = failure("the router does not answer");
  bool was_heard_ = false;
  Refusal::Kind refusal_kind_ = Refusal::Kind::unavailable;
};

}  // namespace framealign
