#include "platform/io/revoker.h"

#include <algorithm>
#include <list>

#include "base/wire/session.h"

namespace framealign {
namespace {

class Request final : Link::Handler {
 public:
  Request(Host& host, const Address& node, const RevokedKeys& keys) : link_(host.connect(node, *this)) {
    wire::send(*link_, Hello{.purpose = Purpose::control, .name = "revoke", .instance = host.random()});
    wire::send(*link_, Revoke{{keys.begin(), keys.end()}});
  }

  bool over() const { return !link_; }
  const Result<>& outcome() const { return outcome_; }

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Welcome::kType)) return;
    finish(wire::dispatch<RevokeDone, Goodbye>(message, []<class T>(const T& answer) -> Result<> {
      if constexpr (std::is_same_v<T, Goodbye>) {
        return tl::unexpected(answer.reason);
      } else {
        return answer.error.empty() ? Result<>() : tl::unexpected(answer.error);
      }
    }));
  }

  void on_closed(const std::string& reason) override { finish(tl::unexpected(reason)); }

  void finish(Result<> outcome) {
    outcome_ = std::move(outcome);
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  Result<> outcome_ = failure("it does not answer");
};

}  // namespace

std::vector<Result<>> revoke_at(RealHost& host, const std::vector<Address>& nodes, const RevokedKeys& keys,
                                Duration patience) {
  std::list<Request> requests;
  for (const Address& node : nodes) requests.emplace_back(host, node, keys);
  host.run_until([&] { return std::ranges::all_of(requests, &Request::over); }, host.now() + patience);
  std::vector<Result<>> outcomes(requests.size());
  std::ranges::transform(requests, outcomes.begin(), &Request::outcome);
  return outcomes;
}

}  // namespace framealign
