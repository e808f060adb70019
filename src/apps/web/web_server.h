#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/core/address.h"
#include "base/core/result.h"

namespace framealign {

class WebStream;

struct WebRequest {
  std::string path;
  std::string host;            // the Host header
  std::string password;        // from Basic or Bearer authorization
  std::string method = "GET";  // for HEAD too
  bool from_own_page = false;  // it has a header that a browser lets no other site send
  bool from_own_user = false;
  bool could_be_overheard = false;  // it came from another machine without TLS, which this server offers
  std::string page_says;            // the value of that header, Framealign-Page
  bool from_another_site = false;   // as its browser says
  std::string body;

  bool only_reads() const { return method == "GET"; }
};

struct WebResponse {
  int status = 200;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
  std::string location;  // of a redirection
  // In place of `body`. It must return once a write fails. Whoever answers limits their number.
  std::function<void(WebStream&)> endless_body;
  std::optional<uint64_t> length;  // of that, if it does end
};

WebResponse redirection_to_https(const WebRequest& request);

// Answers requests on threads of its own. Each request's size and time are capped,
// and so is the number of connections, so that no client can use up the memory or descriptors of the process.
class WebServer {
 public:
  using Answer = std::function<WebResponse(const WebRequest&)>;  // called from several threads at once

  enum class Urgency : uint8_t { background, ordinary };

  // Port 0 picks a free one. Given `tls`, the one port takes both HTTP and HTTPS.
  static Result<std::unique_ptr<WebServer>> start(const Address& at, Answer answer, std::shared_ptr<SSL_CTX> tls = {},
                                                  Urgency urgency = Urgency::background);
  virtual ~WebServer() = default;
  virtual uint16_t port() const = 0;
};

// For threads that must give way to those that carry frames. Threads that they start inherit it.
void run_in_background();

}  // namespace framealign
