#include "platform/io/handshake.h"

#include <poll.h>

#include <array>

#include "base/wire/session.h"
#include "platform/io/send_queue.h"

namespace framealign::io {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr std::string_view kKeyNeeded =
    "this cluster needs a key; make one with `framealign key issue`, and name its file in the settings";

bool has_hung_up(int socket) {
  pollfd watched{.fd = socket, .events = POLLRDHUP};
  return poll(&watched, 1, 0) > 0;
}

}  // namespace

Handshake::Handshake(Loop& loop, const TlsContext& context, Side side, Channel channel, ChannelCallback done)
    : loop_(loop),
      context_(context),
      side_(side),
      channel_(std::move(channel)),
      done_(std::move(done)),
      timeout_(loop.make_timer([this] { finish(failure("the TLS handshake took too long")); })) {
  timeout_->set(loop.now() + kHandshakeTimeout);
  step_when(side == Side::dialing ? Socket::wait_write : Socket::wait_read);
}

void Handshake::step_when(Socket::wait_type event) {
  channel_.socket.async_wait(event, lifetime_.guard([this](asio::error_code /*step finds out*/) {
    loop_.defer_rationed(lifetime_.guard([this] { step(); }));
  }));
}

void Handshake::step() {
  if (!done_) return;
  if (!tls_) {
    if (side_ == Side::accepting && turn_away_keyless_peer()) {
      finish(failure("it has no key"));
      return;
    }
    // A peer that tired of waiting is trying again, and must not queue behind work that is done for nobody.
    if (has_hung_up(channel_.socket.native_handle())) {
      finish(failure("it closed the connection"));
      return;
    }
    tls_ = std::make_unique<TlsTransport>(context_, side_, channel_.socket.native_handle());
  }
  const Result<bool> finished = tls_->shake_hands();
  if (!finished) {
    finish(tl::unexpected(finished.error()));
  } else if (tls_->held_bytes() > 0) {
    step_when(Socket::wait_write);
  } else if (*finished) {
    succeed();
  } else {
    step_when(Socket::wait_read);
  }
}

// A TLS alert would mean nothing to a peer that opened with a plain Hello, so it gets a plain Goodbye.
bool Handshake::turn_away_keyless_peer() {
  const int socket = channel_.socket.native_handle();
  std::array<uint8_t, 4096> opening{};
  if (recv(socket, opening.data(), 1, MSG_PEEK | MSG_DONTWAIT) != 1 ||
      opening[0] != static_cast<uint8_t>(Hello::kType)) {
    return false;
  }
  recv(socket, opening.data(), opening.size(), MSG_DONTWAIT);
  SendQueue goodbye;
  goodbye.push(static_cast<uint8_t>(Goodbye::kType), wire::encode(Goodbye{std::string(kKeyNeeded)}), {});
  goodbye.promote();
  std::array<iovec, 2> slots{};
  channel_.transport->write(goodbye.front(slots, goodbye.size()));
  return true;
}

void Handshake::succeed() {
  const std::optional<Credential>& peer = tls_->peer();
  invariant(peer.has_value());
  channel_.peer = peer->grant.identity;
  channel_.peer.key_id = peer->voucher.key;
  channel_.peer_key = {peer->voucher.key, side_ == Side::dialing, tls_->peer_checks_nodes()};
  channel_.lane_secrets = tls_->lane_secrets();
  channel_.transport = tls_->successor();
  if (!channel_.transport) channel_.transport = std::move(tls_);
  finish(std::move(channel_));
}

void Handshake::finish(Result<Channel> result) {
  timeout_->cancel();
  std::exchange(done_, {})(std::move(result));
}

}  // namespace framealign::io
