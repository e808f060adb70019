#include "node/server/pipe.h"

namespace framealign {

PipeEnd::Pair PipeEnd::make_pair(Host& host, const Identity& peer, const std::string& peer_address) {
  Pair pair{std::make_unique<PipeEnd>(host, peer, peer_address), std::make_unique<PipeEnd>(host, peer, peer_address)};
  pair.near->other_ = pair.far.get();
  pair.far->other_ = pair.near.get();
  return pair;
}

PipeEnd::PipeEnd(Host& host, Identity peer, std::string peer_address)
    : host_(host),
      peer_(std::move(peer)),
      peer_address_(std::move(peer_address)),
      timer_(host.make_timer([this] { deliver(); })) {}

PipeEnd::~PipeEnd() {
  if (other_ == nullptr) return;
  other_->other_ = nullptr;
  other_->wake();
}

void PipeEnd::offer(std::unique_ptr<PipeEnd> end, const Listener::Accept& accept) {
  PipeEnd& offered = *end;
  if (Handler* handler = accept(std::move(end))) offered.deliver_to(*handler);
}

void PipeEnd::send(uint8_t type, ByteView body, Bytes payload) {
  if (other_ == nullptr) return;
  if (other_->receives_copies_ && !payload.empty()) payload = Bytes::copy_of(payload.view());
  Inbox& inbox = other_->inbox_;
  if (inbox.items.empty()) other_->wake();
  inbox.payload_bytes += payload.size();
  inbox.bodies.insert(inbox.bodies.end(), body.begin(), body.end());
  inbox.items.push_back({type, body.size(), std::move(payload)});
}

size_t PipeEnd::queued_bytes() const {
  if (other_ == nullptr) return 0;
  const size_t beyond = other_->onward_ != nullptr ? other_->onward_->queued_bytes() : 0;
  return other_->inbox_.payload_bytes + other_->inbox_.bodies.size() + beyond;
}

// Like input from a socket, this goes ahead of the timers that a busy process has let fall due.
void PipeEnd::wake() { timer_->set(host_.now() - 1s); }

void PipeEnd::deliver() {
  const auto alive = lifetime_.token();
  Inbox inbox = std::exchange(inbox_, {});
  ByteView bodies = inbox.bodies;
  for (Inbox::Item& item : inbox.items) {
    Message message{item.type, bodies.first(item.body_bytes), std::move(item.payload)};
    bodies = bodies.subspan(item.body_bytes);
    handler_->on_message(message);
    if (alive.expired()) return;
  }
  if (other_ != nullptr || !inbox_.items.empty()) return;
  timer_->cancel();
  handler_->on_closed("the other end closed it");
}

}  // namespace framealign
