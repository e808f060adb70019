#include "gateway/inner_host.h"

#include "base/core/lifetime.h"

namespace framealign {
namespace {

class InnerLink final : public Link {
 public:
  explicit InnerLink(Host& host) : host_(host) {}
  InnerLink(const InnerLink&) = delete;
  InnerLink& operator=(const InnerLink&) = delete;
  ~InnerLink() override {
    if (other_end_ == nullptr) return;
    other_end_->other_end_ = nullptr;
    other_end_->wake();
  }

  void join(InnerLink& other) {
    other_end_ = &other;
    other.other_end_ = this;
  }
  void report_to(Handler& handler) { handler_ = &handler; }

  void send(uint8_t type, ByteView body, Bytes payload) override {
    if (other_end_ == nullptr) return;
    if (other_end_->inbox_.empty()) other_end_->wake();
    other_end_->inbox_.push_back({type, {body.begin(), body.end()}, std::move(payload)});
  }
  size_t queued_bytes() const override { return 0; }
  const Identity& peer() const override { return anyone_; }
  std::string peer_address() const override { return InnerHost::address().host; }

 private:
  struct Sent {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
  };

  void wake() { timer_->set(host_.now()); }

  void deliver() {
    const auto alive = lifetime_.token();
    const bool is_closed = other_end_ == nullptr;
    for (Sent& sent : std::exchange(inbox_, {})) {
      Message message{sent.type, sent.body, std::move(sent.payload)};
      handler_->on_message(message);
      if (alive.expired()) return;
    }
    if (is_closed) handler_->on_closed("the peer hung up");
  }

  Host& host_;
  InnerLink* other_end_ = nullptr;
  Handler* handler_ = nullptr;
  Identity anyone_;
  std::vector<Sent> inbox_;
  std::unique_ptr<Timer> timer_ = host_.make_timer([this] { deliver(); });
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Link> InnerHost::connect(const Address& to, Link::Handler& handler) {
  if (to != address()) return ForwardingHost::connect(to, handler);
  auto dialed = std::make_unique<InnerLink>(*this);
  auto accepted = std::make_unique<InnerLink>(*this);
  InnerLink& far_end = *accepted;
  dialed->join(far_end);
  dialed->report_to(handler);
  if (Link::Handler* taker = accept_(std::move(accepted))) far_end.report_to(*taker);
  return dialed;
}

Result<std::unique_ptr<Listener>> InnerHost::listen(const Address& at, Listener::Accept accept) {
  if (at != address()) return ForwardingHost::listen(at, std::move(accept));
  accept_ = std::move(accept);
  return std::make_unique<Listener>();
}

}  // namespace framealign
