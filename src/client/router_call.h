#pragma once

#include "base/wire/channel_messages.h"
#include "platform/io/real_host.h"

namespace framealign {

// Asks a router one thing.
template <class Answer>
class RouterQuestion : Link::Handler {
 public:
  template <class Request>
  RouterQuestion(Host& host, const Address& router, const Request& request) : link_(host.connect(router, *this)) {
    wire::send(*link_, Hello{.name = "route", .instance = host.random()});
    wire::send(*link_, request);
  }

  bool is_over() const { return !link_; }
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

// The constructor runs the host until that is answered, refused or overdue.
template <class Answer>
class RouterCall final : public RouterQuestion<Answer> {
 public:
  template <class Request>
  RouterCall(RealHost& host, const Address& router, const Request& request)
      : RouterQuestion<Answer>(host, router, request) {
    host.run_until([this] { return this->is_over(); }, host.now() + kRouteWithin);
  }
};

// Which of a pair's routers takes orders just now. Each has a head start on the next, beginning with `preferred`, which
// is also the answer if none does. An order itself is never sent twice, since a step would then be taken twice.
size_t find_working_router(RealHost& host, const std::vector<Address>& routers, size_t preferred);

}  // namespace framealign
