#include "apps/status/web_server.h"

#include <httplib.h>
#include <openssl/evp.h>
#include <sys/resource.h>

#include <asio/ip/tcp.hpp>
#include <thread>

#include "apps/status/web_stream.h"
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
  if (!answer.location.empty()) response.set_header("Location", answer.location);
  // Through a provider, because the library would spend a second of CPU on compressing a large body with Brotli.
  const size_t size = answer.body.size();
  response.set_content_provider(size, answer.type,
                                [body = std::move(answer.body)](size_t offset, size_t length, httplib::DataSink& sink) {
                                  return sink.write(body.data() + offset, length);
                                });
}

// The library parses and answers one request, on a stream that we give it.
class Exchange final : private httplib::Server {
 public:
  Exchange(int socket, const WebServer::Answer& answer, WebRequest origin) {
    svr_sock_ = socket;  // with none, the library takes itself to be stopping
    set_default_headers({{"Cache-Control", "no-store"},
                         {"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                         {"X-Content-Type-Options", "nosniff"}});
    set_pre_routing_handler(
        [&answer, asked = std::move(origin)](const httplib::Request& request, httplib::Response& response) mutable {
          asked.path = request.path;
          asked.host = request.get_header_value("Host");
          asked.password = password_in(request.get_header_value("Authorization"));
          const bool reads = request.method == "GET" || request.method == "HEAD";
          fill(response, reads ? answer(asked) : WebResponse{405, "only GET is served\n"});
          return HandlerResponse::Handled;
        });
  }

  void run(WebStream& stream) {
    bool closed = false;
    // Ranges are dropped: this version of the library does not check them against a provider's length.
    process_request(stream, true, closed, [](httplib::Request& request) { request.ranges.clear(); });
  }
};

// The library's own loop queues connections without limit, and ends for good when one accept() fails.
class HttpServer final : public WebServer {
 public:
  HttpServer(const asio::ip::tcp::endpoint& at, Answer answer, std::shared_ptr<SSL_CTX> tls)
      : answer_(std::move(answer)), tls_(std::move(tls)), acceptor_(context_, at) {
    for (size_t count = 0; count < kThreads; ++count) threads_.emplace_back([this] { accept_until_stopped(); });
  }

  ~HttpServer() override {
    stopping_ = true;
    shutdown(acceptor_.native_handle(), SHUT_RDWR);  // ends each thread's accept()
  }

  uint16_t port() const override { return acceptor_.local_endpoint().port(); }

 private:
  void accept_until_stopped() {
    run_in_background();
    while (!stopping_) {
      const Descriptor socket(accept4(acceptor_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
      if (socket) {
        serve(socket.get());
      } else if (io::is_out_of_resources(errno)) {
        std::this_thread::sleep_for(kPauseWithoutDescriptors);
      }
    }
  }

  void serve(int socket) const {
    WebStream stream(socket, tls_.get(), stopping_);
    const WebRequest origin{.from_own_user = io::is_from_own_user(socket),
                            .could_be_overheard = tls_ && !stream.encrypted() && !is_from_this_machine(socket)};
    Exchange(socket, answer_, origin).run(stream);
  }

  Answer answer_;
  std::shared_ptr<SSL_CTX> tls_;
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_;
  std::atomic<bool> stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<WebServer>> WebServer::start(const Address& at, Answer answer,
                                                    std::shared_ptr<SSL_CTX> tls) try {
  return io::resolve_now(at.host).map([&](const io::IpAddresses& addresses) -> std::unique_ptr<WebServer> {
    return std::make_unique<HttpServer>(asio::ip::tcp::endpoint(addresses.front(), at.port), std::move(answer),
                                        std::move(tls));
  });
} catch (const std::system_error& error) {
  return failure("cannot serve the status page at {}:{}: {}", at.host, at.port, error.code().message());
}

void run_in_background() { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kBackgroundNiceness); }

}  // namespace framealign
