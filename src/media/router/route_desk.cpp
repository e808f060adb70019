#include "media/router/route_desk.h"

#include <utility>

#include "base/core/limits.h"
#include "base/wire/marks.h"

namespace framealign::media {
namespace {
// A cue of the longest playlist, and the patterns of the key that it speaks for.
constexpr size_t kMostRequestBytes = size_t{64} << 10;
static_assert(Playlist::kMostItems * (kMaxNameBytes + sizeof(Excerpt)) < kMostRequestBytes * 3 / 4);
}  // namespace

class RouteDesk::Caller final : public Link::Handler, public std::enable_shared_from_this<Caller> {
 public:
  Caller(std::unique_ptr<Link> link, const RouteDesk& desk, MachineTime deadline)
      : link_(std::move(link)), desk_(desk), deadline_(deadline) {}

  bool over(MachineTime now) const { return !link_ || now > deadline_; }

 private:
  void on_message(Message& message) override {
    if (greeted_ && message.type == static_cast<uint8_t>(Heartbeat::kType)) return;
    const Result<> taken = std::exchange(greeted_, true)
                               ? wire::dispatch<RouteRequest, ChannelRequest, PassphraseRequest>(
                                     message, [this](const auto& request) { return ask(request); })
                               : read_hello(message).map([](const Hello& /*hello*/) {});
    if (!taken) answer<RouteAnswer>(tl::unexpected(taken.error()));
  }
  void on_closed(const std::string& /*reason*/) override { link_.reset(); }

  Result<> ask(const RouteRequest& request) {
    if (std::exchange(asked_, true)) return failure("a link takes one request");
    desk_.handle_(Identity(link_->peer()), request.route, [weak = weak_from_this()](const Result<RouteAnswer>& result) {
      if (const auto self = weak.lock()) self->answer(result);
    });
    return {};
  }

  Result<> ask(const ChannelRequest& request) {
    if (std::exchange(asked_, true)) return failure("a link takes one request");
    const Identity& peer = link_->peer();
    const Identity caller =
        peer.may(Action::act_as_node) ? Identity{request.key_name, request.key_role, request.key_cameras} : peer;
    desk_.obey_(caller, request, [weak = weak_from_this()](const OrRefusal<ChannelAnswer>& outcome) {
      const auto self = weak.lock();
      if (!self || !self->link_) return;
      outcome ? wire::send(*self->link_, *outcome) : wire::send(*self->link_, outcome.error());
      self->link_.reset();
    });
    return {};
  }

  Result<> ask(const PassphraseRequest& /*request*/) {
    const Identity& caller = link_->peer();
    if (caller.role != Role::output) return failure("only an output's key may read from a router");
    answer(Result<PassphraseAnswer>(PassphraseAnswer{desk_.doorkeeper_.passphrase_for(caller.key_id)}));
    return {};
  }

  template <class Message>
  void answer(const Result<Message>& result) {
    if (!link_) return;
    result ? wire::send(*link_, *result) : wire::send(*link_, Goodbye{result.error()});
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  const RouteDesk& desk_;
  MachineTime deadline_;
  bool greeted_ = false;
  bool asked_ = false;
};

Result<> RouteDesk::listen(const Address& at) {
  const auto accept = [this](std::unique_ptr<Link> link) -> Link::Handler* {
    link->limit_messages(kMostRequestBytes);
    return callers_.emplace_back(std::make_shared<Caller>(std::move(link), *this, host_.now() + 2 * kRouteWithin))
        .get();
  };
  return host_.listen(at, accept).map([this](std::unique_ptr<Listener>&& listener) {
    listener_ = std::move(listener);
  });
}

void RouteDesk::dismiss_callers() {
  callers_.remove_if([now = host_.now()](const auto& caller) { return caller->over(now); });
}

}  // namespace framealign::media
