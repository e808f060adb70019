#include "apps/web/web_server.h"

#include <sys/resource.h>

#include <asio/ip/tcp.hpp>
#include <csignal>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "apps/web/web_exchange.h"
#include "base/core/time.h"
#include "base/files/descriptor.h"
#include "platform/io/local_user.h"
#include "platform/io/sockets.h"

namespace framealign {
namespace {

constexpr size_t kThreads = 8;
constexpr Duration kPauseWithoutDescriptors = 20ms;
constexpr int kBackgroundNiceness = 15;

bool is_from_this_machine(int socket) {
  asio::ip::tcp::endpoint near;
  asio::ip::tcp::endpoint far;
  auto size = static_cast<socklen_t>(near.capacity());
  return getsockname(socket, near.data(), &size) == 0 && getpeername(socket, far.data(), &size) == 0 &&
         near.address() == far.address();
}

// A connection waits in the kernel's queue until a thread is free, so a flood takes none of the node's descriptors.
class HttpServer final : public WebServer {
 public:
  HttpServer(const asio::ip::tcp::endpoint& at, Answer answer, std::shared_ptr<SSL_CTX> tls, Urgency urgency)
      : answer_(std::move(answer)), tls_(std::move(tls)), acceptor_(context_, at) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to its socket without MSG_NOSIGNAL
    for (size_t count = 0; count < kThreads; ++count)
      threads_.emplace_back([this, urgency] { accept_until_stopped(urgency); });
  }

  ~HttpServer() override {
    stopping_ = true;
    shutdown(acceptor_.native_handle(), SHUT_RDWR);  // ends each thread's accept()
  }

  uint16_t port() const override { return acceptor_.local_endpoint().port(); }

 private:
  void accept_until_stopped(Urgency urgency) {
    if (urgency == Urgency::background) run_in_background();
    while (!stopping_) {
      Descriptor socket(accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (socket) {
        serve(std::move(socket));
      } else if (io::is_out_of_resources(errno)) {
        std::this_thread::sleep_for(kPauseWithoutDescriptors);
      }
    }
  }

  void serve(Descriptor socket) {
    const int handle = socket.get();
    auto stream = std::make_unique<WebStream>(std::move(socket), tls_.get(), stopping_);
    const WebRequest origin{.from_own_user = io::is_from_own_user(handle),
                            .could_be_overheard = tls_ && !stream->encrypted() && !is_from_this_machine(handle)};
    auto endless_body = answer_one_request(*stream, origin, answer_);
    if (!endless_body) return;
    stream->keep_open();
    const std::scoped_lock held(mutex_);
    endless_.remove_if([](const auto& writer) { return writer.wait_for(0s) == std::future_status::ready; });
    // The parameters take over the connection and the body, so that both go as soon as it has ended.
    const auto write = [](auto to, auto body) { std::exchange(body, {})(*to); };
    endless_.push_back(std::async(std::launch::async, write, std::move(stream), std::move(endless_body)));
  }

  Answer answer_;
  std::shared_ptr<SSL_CTX> tls_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  std::list<std::future<void>> endless_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<WebServer>> WebServer::start(const Address& at, Answer answer, std::shared_ptr<SSL_CTX> tls,
                                                    Urgency urgency) try {
  return io::resolve_now(at.host).map([&](const io::IpAddresses& addresses) -> std::unique_ptr<WebServer> {
    return std::make_unique<HttpServer>(asio::ip::tcp::endpoint(addresses.front(), at.port), std::move(answer),
                                        std::move(tls), urgency);
  });
} catch (const std::system_error& error) {
  return failure("cannot serve a page at {}:{}: {}", at.host, at.port, error.code().message());
}

WebResponse redirection_to_https(const WebRequest& request) {
  return {.status = 308, .body = "Use https.\n", .location = "https://" + request.host + request.path};
}

void run_in_background() { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kBackgroundNiceness); }

}  // namespace framealign
