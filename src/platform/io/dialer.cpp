#include "platform/io/dialer.h"

#include "platform/io/occasional_warning.h"

namespace framealign::io {
namespace {

// The kernel would wait a second to repeat a lost request, so each address gets a few tries of rising patience.
constexpr Duration kFirstPatience = 300ms;
constexpr Duration kLastPatience = 8 * kFirstPatience;

}  // namespace

Dialer::Dialer(Loop& loop, const TlsContext* tls, Address to, ChannelCallback done)
    : loop_(loop),
      tls_(tls),
      to_(std::move(to)),
      done_(std::move(done)),
      patience_(kFirstPatience),
      socket_(loop.context()),
      timeout_(loop.make_timer([this] { socket_.close(); })) {
  if (to_.is_local_socket()) {
    const auto endpoint = local_endpoint(to_.host);
    if (endpoint) untried_.push_back(*endpoint);
    loop_.defer(lifetime_.guard([this, endpoint] { try_next(endpoint ? "" : endpoint.error()); }));
    return;
  }
  resolve(loop_, to_.host, lifetime_.guard([this](const Result<IpAddresses>& addresses) {
    for (const auto& address : addresses.value_or(IpAddresses{})) {
      untried_.emplace_back(asio::ip::tcp::endpoint(address, to_.port));
    }
    try_next(addresses ? "" : addresses.error());
  }));
}

void Dialer::try_next(const std::string& last_error) {
  if (untried_.empty()) {
    finish(tl::unexpected(last_error));
    return;
  }
  const auto on_result = [this](asio::error_code error) {
    timeout_->cancel();
    if (error == asio::error::operation_aborted || !socket_.is_open()) {
      if (patience_ < kLastPatience) untried_.push_front(trying_);
      patience_ = patience_ < kLastPatience ? 2 * patience_ : kFirstPatience;
      try_next("no answer");
    } else if (error) {
      try_next(error.message());
    } else {
      on_connected();
    }
  };
  // Asio would open one that the application's children inherit, and so keep connected.
  const auto protocol = untried_.front().protocol();
  Result<Socket> opened = adopt_socket(loop_, protocol, socket(protocol.family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!opened) {
    thread_local OccasionalWarning shortage;
    shortage.log(loop_, fmt::format("cannot open a socket to {}: {}", to_.text(), opened.error()));
    untried_.pop_front();
    loop_.defer(lifetime_.guard([this, error = opened.error()] { try_next(error); }));
    return;
  }
  socket_ = std::move(*opened);
  prepare_stream(socket_.native_handle());
  socket_.async_connect(untried_.front(), lifetime_.guard([this, on_result](asio::error_code error) {
    loop_.defer(lifetime_.guard([on_result, error] { on_result(error); }));
  }));
  trying_ = untried_.front();
  untried_.pop_front();
  timeout_->set(loop_.now() + patience_);
}

void Dialer::on_connected() {
  tune_stream(socket_, to_.is_local_socket());
  Channel channel = Channel::plain(std::move(socket_), to_.text());
  if (tls_ == nullptr || to_.is_local_socket()) {
    finish(std::move(channel));
    return;
  }
  handshake_ = std::make_unique<Handshake>(loop_, *tls_, Side::dialing, std::move(channel),
                                           [this](Result<Channel> proven) { finish(std::move(proven)); });
}

void Dialer::finish(Result<Channel> channel) {
  dialing_.reset();
  std::exchange(done_, {})(std::move(channel));
}

}  // namespace framealign::io
