#include "status/web_server.h"

#include <httplib.h>
#include <openssl/evp.h>
#include <poll.h>
#include <sys/resource.h>

#include <semaphore>
#include <thread>

#include "core/time.h"

namespace framealign {
namespace {

using SteadyTime = std::chrono::steady_clock::time_point;

constexpr size_t kThreads = 8;
constexpr ptrdiff_t kMaxConnections = 64;
constexpr size_t kMaxRequestBytes = size_t{32} << 10;
constexpr Duration kReadWithin = 1s;
constexpr Duration kWriteWithin = 5s;
constexpr int kBackgroundNiceness = 15;

// The library's own stream reads headers without end, and restarts its timeout at each byte.
class BoundedStream final : public httplib::Stream {
 public:
  BoundedStream(int socket, const std::atomic<bool>& stopping) : socket_(socket), stopping_(stopping) {}

  bool is_readable() const override { return wait_for(POLLIN, start_ + kReadWithin); }
  bool is_writable() const override { return wait_for(POLLOUT, start_ + kWriteWithin); }

  ssize_t read(char* into, size_t size) override {
    if (taken_ == filled_) {
      if (filled_ == request_.size() || !is_readable()) return -1;
      const ssize_t got = recv(socket_, &request_[filled_], request_.size() - filled_, MSG_DONTWAIT);
      if (got <= 0) return got;
      filled_ += static_cast<size_t>(got);
    }
    const size_t count = request_.copy(into, std::min(size, filled_ - taken_), taken_);
    taken_ += count;
    return static_cast<ssize_t>(count);
  }

  ssize_t write(const char* from, size_t size) override {
    return is_writable() ? send(socket_, from, size, MSG_DONTWAIT | MSG_NOSIGNAL) : -1;
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return socket_; }

 private:
  bool wait_for(short event, SteadyTime deadline) const {
    constexpr int kSliceMs = 100;
    pollfd watched{socket_, event, 0};
    while (!stopping_ && std::chrono::steady_clock::now() < deadline) {
      if (poll(&watched, 1, kSliceMs) > 0) return true;
    }
    return false;
  }

  int socket_;
  const std::atomic<bool>& stopping_;
  SteadyTime start_ = std::chrono::steady_clock::now();
  std::string request_ = std::string(kMaxRequestBytes, '\0');
  size_t filled_ = 0;
  size_t taken_ = 0;
};

// While it is full, nothing more is accepted.
class BoundedPool final : public httplib::ThreadPool {
 public:
  BoundedPool() : ThreadPool(kThreads) {}

  void enqueue(std::function<void()> serve) override {
    places_.acquire();
    ThreadPool::enqueue([this, serve = std::move(serve)] {
      serve();
      places_.release();
    });
  }

 private:
  std::counting_semaphore<kMaxConnections> places_{kMaxConnections};
};

std::string password_in(const std::string& authorization) {
  const size_t space = authorization.find(' ');
  std::string given = authorization.substr(space + 1);
  if (!authorization.starts_with("Basic ")) return given;
  std::string pair(given.size(), '\0');
  EVP_DecodeBlock(reinterpret_cast<unsigned char*>(pair.data()), reinterpret_cast<const unsigned char*>(given.data()),
                  static_cast<int>(given.size()));
  const size_t start = pair.find(':') + 1;
  return pair.substr(start, pair.find('\0') - start);
}

void fill(httplib::Response& response, WebResponse answer) {
  response.status = answer.status;
  if (answer.status == 401) response.set_header("WWW-Authenticate", "Basic realm=\"framealign\"");
  // Through a provider, because the library would spend a second of CPU on compressing a large body with Brotli.
  const size_t size = answer.body.size();
  response.set_content_provider(size, answer.type,
                                [body = std::move(answer.body)](size_t offset, size_t length, httplib::DataSink& sink) {
                                  return sink.write(body.data() + offset, length);
                                });
}

class HttpServer final : public WebServer, private httplib::Server {
 public:
  explicit HttpServer(Answer answer) : answer_(std::move(answer)) {
    new_task_queue = [] { return new BoundedPool; };
    set_socket_options([](socket_t socket) {  // without the library's SO_REUSEPORT, which hides a port in use
      const int yes = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    });
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                         {"X-Content-Type-Options", "nosniff"}});
    set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
      const bool reads = request.method == "GET" || request.method == "HEAD";
      fill(response, reads ? answer_({request.path, request.get_header_value("Host"),
                                      password_in(request.get_header_value("Authorization"))})
                           : WebResponse{405, "only GET is served\n"});
      return HandlerResponse::Handled;
    });
  }

  ~HttpServer() override {
    if (!thread_.joinable()) return;
    while (!is_running() && !ended_) std::this_thread::sleep_for(1ms);  // the library ignores an earlier stop()
    stopping_ = true;
    stop();
    thread_.join();
  }

  Result<> open(const Address& at) {
    const int port = at.port == 0 ? bind_to_any_port(at.host) : at.port;
    if (port < 0 || (at.port != 0 && !bind_to_port(at.host, port))) {
      return failure("cannot serve the status page at {}:{}: {}", at.host, at.port, std::strerror(errno));
    }
    port_ = static_cast<uint16_t>(port);
    thread_ = std::thread([this] {
      run_in_background();
      listen_after_bind();
      ended_ = true;
    });
    return {};
  }

  uint16_t port() const override { return port_; }

 private:
  bool process_and_close_socket(socket_t socket) override {
    BoundedStream stream(socket, stopping_);
    bool closed = false;
    // Ranges are dropped: this version of the library does not check them against a provider's length.
    const bool served =
        process_request(stream, true, closed, [](httplib::Request& request) { request.ranges.clear(); });
    close(socket);
    return served;
  }

  Answer answer_;
  uint16_t port_ = 0;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> ended_ = false;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<WebServer>> WebServer::start(const Address& at, Answer answer) {
  auto server = std::make_unique<HttpServer>(std::move(answer));
  return server->open(at).map([&]() -> std::unique_ptr<WebServer> { return std::move(server); });
}

void run_in_background() { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kBackgroundNiceness); }

}  // namespace framealign
