#include "media/transport/rtsp_call.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <thread>

#include "media/transport/input.h"

namespace framealign::media {
namespace {

constexpr int kMostRedirections = 4;
constexpr size_t kMostUnsentBytes = 1 << 20;
constexpr Duration kConnectWithin = 5s;
constexpr Duration kAcknowledgedWithin = 30s;  // or the camera's machine has gone

Result<Descriptor> connect_to(const Address& address) {
  asio::io_context context;
  std::error_code error;
  const auto found = asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port), error);
  if (error) return failure("cannot find {}: {}", address.host, error.message());
  asio::ip::tcp::socket socket(context);
  error = asio::error::timed_out;
  asio::async_connect(socket, found, [&](const std::error_code& outcome, const auto& /*to*/) { error = outcome; });
  context.run_for(kConnectWithin);
  if (error) return failure("{}", error.message());
  const int patience = kAcknowledgedWithin / 1ms;
  ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience, sizeof patience);
  return Descriptor(socket.release());
}

}  // namespace

RtspCall::RtspCall(Endpoint camera, Host& host)
    : camera_(std::move(camera)),
      host_(host),
      session_(camera_, host.random()),
      buffer_(kLargestDatagram),
      heard_at_(host.now()) {
  connect();
}

RtspCall::~RtspCall() {
  session_.hang_up();
  if (socket_) write();
}

// A name server may take long, and nobody waits for a call that was given up.
void RtspCall::connect() {
  std::packaged_task<Result<Descriptor>()> task([address = camera_.address] { return connect_to(address); });
  connecting_ = task.get_future();
  std::thread(std::move(task)).detach();
}

Result<> RtspCall::advance() {
  if (!socket_) {
    if (connecting_.wait_for(0s) != std::future_status::ready) return {};
    Result<Descriptor> connected = connecting_.get();
    if (!connected) return tl::unexpected(connected.error());
    socket_ = std::move(*connected);
  }
  if (auto taken = read(); !taken) return taken;
  if (session_.state() == RtspSession::State::redirected) return follow_redirection();
  session_.tend(host_.now());
  write();
  return unsent_.size() < kMostUnsentBytes ? Result<>() : failure("it has stopped reading");
}

Result<> RtspCall::read() {
  const ssize_t size = ::recv(socket_.get(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
  if (size < 0) return errno == EAGAIN || errno == EINTR ? Result<>() : failure("{}", errno_text());
  if (size == 0) return failure("it hung up");
  heard_at_ = host_.now();
  return session_.add(ByteView(buffer_).first(static_cast<size_t>(size)), heard_at_);
}

Result<> RtspCall::follow_redirection() {
  Result<Endpoint> next = Endpoint::outline(session_.new_address(), {});
  if (!next || next->kind != Endpoint::Kind::rtsp || ++redirections_ > kMostRedirections)
    return failure("it redirects to no RTSP stream");
  // The password is for this camera alone.
  if (next->login.empty() && next->address.host == camera_.address.host) next->login = camera_.login;
  camera_ = std::move(*next);
  session_ = RtspSession(camera_, host_.random());
  socket_ = Descriptor();
  unsent_.clear();
  connect();
  return {};
}

// An error shows at the next read.
void RtspCall::write() {
  unsent_ += session_.take_output();
  if (unsent_.empty()) return;
  const ssize_t sent = ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent > 0) unsent_.erase(0, static_cast<size_t>(sent));
}

}  // namespace framealign::media
