#include "media/router/route_desk.h"

#include <utility>

namespace framealign::media {

class RouteDesk::Caller final : public Link::Handler, public std::enable_shared_from_this<Caller> {
 public:
  Caller(std::unique_ptr<Link> link, const Handle& handle, MachineTime deadline)
      : link_(std::move(link)), handle_(handle), deadline_(deadline) {}

  bool over(MachineTime now) const { return !link_ || now > deadline_; }

 private:
  void on_message(Message& message) override {
    if (greeted_ && message.type == static_cast<uint8_t>(Heartbeat::kType)) return;
    const Result<> taken = std::exchange(greeted_, true)
                               ? wire::dispatch<RouteRequest>(message, std::bind_front(&Caller::ask, this))
                               : read_hello(message).map([](const Hello& /*hello*/) {});
    if (!taken) answer(tl::unexpected(taken.error()));
  }
  void on_closed(const std::string& /*reason*/) override { link_.reset(); }

  Result<> ask(const RouteRequest& request) {
    if (std::exchange(asked_, true)) return failure("a link takes one request");
    handle_(Identity(link_->peer()), request.route, [weak = weak_from_this()](const Result<RouteAnswer>& result) {
      if (const auto self = weak.lock()) self->answer(result);
    });
    return {};
  }

  void answer(const Result<RouteAnswer>& result) {
    if (!link_) return;
    result ? wire::send(*link_, *result) : wire::send(*link_, Goodbye{result.error()});
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  const Handle& handle_;
  MachineTime deadline_;
  bool greeted_ = false;
  bool asked_ = false;
};

Result<> RouteDesk::listen(const Address& at) {
  const auto accept = [this](std::unique_ptr<Link> link) -> Link::Handler* {
    return callers_.emplace_back(std::make_shared<Caller>(std::move(link), handle_, host_.now() + 2 * kRouteWithin))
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
