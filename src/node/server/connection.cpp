#include "node/server/connection.h"

namespace framealign {
namespace {

constexpr Duration kHelloLimit = 5s;
constexpr Duration kSilenceLimit = 15s;
constexpr size_t kMaxQueuedBytes = size_t{192} << 20;

}  // namespace

Connection::Connection(Host& host, Owner& owner, uint64_t id, std::unique_ptr<Link> link)
    : host_(host), owner_(owner), id_(id), link_(std::move(link)) {}

void Connection::on_message(Message& message) {
  silent_checks_ = 0;
  Result<> result = session_ ? session_->on_message(message) : greet(message);
  if (result && link_->queued_bytes() > kMaxQueuedBytes) result = failure("the peer asks for more than it reads");
  if (!result) refuse(result.error());
}

Result<> Connection::greet(const Message& message) {
  return read_hello(message)
      .and_then([this](const Hello& hello) { return owner_.open_session(*this, hello); })
      .map([this](std::unique_ptr<Session> session) { session_ = std::move(session); });
}

void Connection::on_closed(const std::string& reason) {
  if (session_) session_->on_closed(reason);
  owner_.remove(*this);
}

Result<> Connection::check() {
  const Duration silence = ++silent_checks_ * kCheckInterval;
  if (!session_) return silence > kHelloLimit ? failure("no Hello came") : Result<>();
  if (silence > kSilenceLimit && session_->needs_heartbeats()) {
    return failure("nothing came for {:.0f} s", to_seconds(kSilenceLimit));
  }
  if (link_->queued_bytes() > kMaxQueuedBytes) return failure("the peer does not read what it is sent");
  return session_->check();
}

void Connection::refuse(const std::string& reason) {
  host_.count("link_refused");
  host_.log(Severity::debug, fmt::format("closing the link from {}: {}", link_->peer_address(), reason));
  wire::send(*link_, Goodbye{reason});
  on_closed(reason);
}

}  // namespace framealign
