#include "apps/web/web_server.h"

#include <sys/resource.h>

#include <algorithm>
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

constexpr ptrdiff_t kMostConnections = 128;
constexpr Duration kTimeToEnd = 1s;
constexpr Duration kPauseWithoutDescriptors = 20ms;
constexpr int kBackgroundNiceness = 15;

bool is_from_this_machine(int socket) {
  asio::ip::tcp::endpoint near;
  asio::ip::tcp::endpoint far;
  auto size = static_cast<socklen_t>(near.capacity());
  return getsockname(socket, near.data(), &size) == 0 && getpeername(socket, far.data(), &size) == 0 &&
         near.address() == far.address();
}

// Each connection has a thread, so one that is idle holds up no other. Past the limit the oldest makes room, so a flood
// takes few of the node's descriptors.
class HttpServer final : public WebServer {
 public:
  HttpServer(const asio::ip::tcp::endpoint& at, Answer answer, std::shared_ptr<SSL_CTX> tls, Urgency urgency)
      : answer_(std::move(answer)), tls_(std::move(tls)), acceptor_(context_, at) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to its socket without MSG_NOSIGNAL
    accepting_ = std::jthread([this, urgency] { accept_until_stopped(urgency); });
  }

  ~HttpServer() override {
    stopping_ = true;
    shutdown(acceptor_.native_handle(), SHUT_RDWR);  // ends accept()
  }

  uint16_t port() const override { return acceptor_.local_endpoint().port(); }

 private:
  enum class Stage : uint8_t { asking, welcome, out_of_count };  // in the order in which they make room
  struct Connection {
    int socket = -1;
    Stage stage = Stage::asking;
    std::future<void> served;
  };

  void accept_until_stopped(Urgency urgency) {
    if (urgency == Urgency::background) run_in_background();
    while (!stopping_) {
      Descriptor socket(accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (socket) {
        make_room();
        admit(std::move(socket));
      } else if (io::is_out_of_resources(errno)) {
        std::this_thread::sleep_for(kPauseWithoutDescriptors);
      }
    }
  }

  void make_room() {
    connections_.remove_if(
        [](const Connection& each) { return each.served.wait_for(0s) == std::future_status::ready; });
    std::unique_lock held(mutex_);
    const auto counts = [](const Connection& each) { return each.stage != Stage::out_of_count; };
    if (std::ranges::count_if(connections_, counts) < kMostConnections) return;
    const auto oldest = std::ranges::min_element(connections_, {}, &Connection::stage);
    shutdown(oldest->socket, SHUT_RDWR);
    held.unlock();
    if (oldest->served.wait_for(kTimeToEnd) == std::future_status::ready) connections_.erase(oldest);
  }

  void admit(Descriptor socket) {
    Connection& connection = connections_.emplace_back(Connection{socket.get()});
    try {
      connection.served =
          std::async(std::launch::async, &HttpServer::serve, this, std::ref(connection), std::move(socket));
    } catch (const std::system_error&) {  // there is no thread to be had
      connections_.pop_back();
    }
  }

  void serve(Connection& connection, Descriptor socket) {
    const auto enter = [&](Stage stage) {
      const std::scoped_lock held(mutex_);
      connection.stage = stage;
    };
    WebStream stream(std::move(socket), tls_.get(), stopping_);
    const WebRequest origin{
        .from_own_user = io::is_from_own_user(connection.socket),
        .could_be_overheard = tls_ && !stream.encrypted() && !is_from_this_machine(connection.socket)};
    const auto endless_body = answer_one_request(stream, origin, [&](const WebRequest& request) {
      WebResponse response = answer_(request);
      if (response.status == 200) enter(Stage::welcome);
      return response;
    });
    enter(Stage::out_of_count);  // before its socket's number can be used again
    if (!endless_body) return;
    stream.keep_open();
    endless_body(stream);
  }

  Answer answer_;
  std::shared_ptr<SSL_CTX> tls_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;                   // for their stages
  std::list<Connection> connections_;  // oldest first; only the accepting thread changes the list
  std::jthread accepting_;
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
