#include "platform/io/revoker.h"

#include <algorithm>
#include <list>

#include "base/wire/session.h"
#include "platform/io/authorizer.h"

namespace framealign {
namespace {

class Request final : Link::Handler {
 public:
  Request(Host& host, const Address& node, const RevokedKeys& keys) : link_(host.connect(node, *this)) {
    wire::send(*link_, Hello{.purpose = Purpose::control, .name = "revoke", .instance = host.random()});
    wire::send(*link_, Revoke{{keys.begin(), keys.end()}});
  }

  bool over() const { return !link_; }
  const RevokeOutcome& outcome() const { return outcome_; }

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Welcome::kType)) return;
    const Result<> done = wire::dispatch<RevokeDone, Goodbye>(message, [this]<class T>(const T& answer) -> Result<> {
      if constexpr (std::is_same_v<T, Goodbye>) {
        return tl::unexpected(answer.reason);
      } else {
        outcome_.kept = RevokedKeys(answer.keys.begin(), answer.keys.end());
        return answer.error.empty() ? Result<>() : tl::unexpected(answer.error);
      }
    });
    if (!done) outcome_.kept = tl::unexpected(done.error());
    link_.reset();
  }

  void on_closed(const std::string& reason) override {
    outcome_ = {tl::unexpected(reason), reason.ends_with(io::kRevokedNode)};
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  RevokeOutcome outcome_{failure("it does not answer")};
};

}  // namespace

std::vector<RevokeOutcome> revoke_at(RealHost& host, const std::vector<Address>& nodes, const RevokedKeys& keys,
                                     Duration patience) {
  std::list<Request> requests;
  for (const Address& node : nodes) requests.emplace_back(host, node, keys);
  host.run_until([&] { return std::ranges::all_of(requests, &Request::over); }, host.now() + patience);
  std::vector<RevokeOutcome> outcomes(requests.size());
  std::ranges::transform(requests, outcomes.begin(), &Request::outcome);
  return outcomes;
}

}  // namespace framealign
