#include "apps/web/web_exchange.h"

#include <fmt/format.h>
#include <http_parser.h>
#include <openssl/evp.h>
#include <strings.h>

#include <array>
#include <optional>
#include <utility>
#include <vector>

namespace framealign {
namespace {

constexpr size_t kMaxHeadBytes = size_t{32} << 10;
constexpr std::string_view kCommonHeaders =
    "Cache-Control: no-store\r\n"
    "Connection: close\r\n"
    "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n";

struct RequestHead {
  unsigned method = HTTP_GET;
  std::string target;
  std::vector<std::pair<std::string, std::string>> headers;
  bool in_a_name = false;  // the parser gives names and values in as many pieces as they were read in
  bool complete = false;

  std::string header(const char* wanted) const {
    for (const auto& [name, value] : headers) {
      if (strcasecmp(name.c_str(), wanted) == 0) return value;
    }
    return {};
  }
};

RequestHead& head_of(http_parser* parser) { return *static_cast<RequestHead*>(parser->data); }

constexpr http_parser_settings kCollectHead{.on_url =
                                                [](http_parser* parser, const char* text, size_t size) {
                                                  head_of(parser).target.append(text, size);
                                                  return 0;
                                                },
                                            .on_header_field =
                                                [](http_parser* parser, const char* text, size_t size) {
                                                  RequestHead& head = head_of(parser);
                                                  if (!std::exchange(head.in_a_name, true)) head.headers.emplace_back();
                                                  head.headers.back().first.append(text, size);
                                                  return 0;
                                                },
                                            .on_header_value =
                                                [](http_parser* parser, const char* text, size_t size) {
                                                  head_of(parser).in_a_name = false;
                                                  head_of(parser).headers.back().second.append(text, size);
                                                  return 0;
                                                },
                                            .on_headers_complete =
                                                [](http_parser* parser) {
                                                  head_of(parser).method = parser->method;
                                                  head_of(parser).complete = true;
                                                  http_parser_pause(parser, 1);
                                                  return 0;
                                                }};

std::optional<RequestHead> read_head(WebStream& stream) {
  RequestHead head;
  http_parser parser{.data = &head};
  http_parser_init(&parser, HTTP_REQUEST);
  std::array<char, 4096> piece{};
  for (size_t total = 0; !head.complete;) {
    const size_t size = stream.read(piece);
    total += size;
    if (size == 0 || total > kMaxHeadBytes) return std::nullopt;
    http_parser_execute(&parser, &kCollectHead, piece.data(), size);
    if (parser.http_errno != HPE_OK && !head.complete) return std::nullopt;
  }
  return head;
}

std::string password_in(const std::string& authorization) {
  const size_t space = authorization.find(' ');
  std::string given = authorization.substr(space + 1);
  if (strcasecmp(authorization.substr(0, space).c_str(), "Basic") != 0) return given;
  std::string pair(given.size(), '\0');
  EVP_DecodeBlock(reinterpret_cast<unsigned char*>(pair.data()), reinterpret_cast<const unsigned char*>(given.data()),
                  static_cast<int>(given.size()));
  const size_t start = pair.find(':') + 1;
  return pair.substr(start, pair.find('\0') - start);
}

std::string head_text(const WebResponse& response) {
  std::string text =
      fmt::format("HTTP/1.1 {} {}\r\n{}Content-Type: {}\r\n", response.status,
                  http_status_str(static_cast<http_status>(response.status)), kCommonHeaders, response.type);
  if (!response.endless_body) text += fmt::format("Content-Length: {}\r\n", response.body.size());
  if (response.status == HTTP_STATUS_UNAUTHORIZED) text += "WWW-Authenticate: Basic realm=\"framealign\"\r\n";
  // It repeats parts of the request, in which the parser lets no line end.
  if (!response.location.empty()) text += fmt::format("Location: {}\r\n", response.location);
  return text + "\r\n";
}

}  // namespace

std::function<void(WebStream&)> answer_one_request(WebStream& stream, WebRequest request,
                                                   const WebServer::Answer& answer) {
  const std::optional<RequestHead> head = read_head(stream);
  // Browsers connect ahead of need, and would take a refusal for the answer to their next request.
  if (!stream.has_spoken()) return {};
  WebResponse response{HTTP_STATUS_BAD_REQUEST, "the request is malformed, too long or too slow\n"};
  if (head && head->method != HTTP_GET && head->method != HTTP_HEAD && head->method != HTTP_POST) {
    response = {HTTP_STATUS_METHOD_NOT_ALLOWED, "only GET and POST are served\n"};
  } else if (head) {
    request.path = head->target.substr(0, head->target.find('?'));
    request.is_post = head->method == HTTP_POST;
    request.page_says = head->header("Framealign-Page");
    request.from_own_page = !request.page_says.empty();
    request.host = head->header("Host");
    request.password = password_in(head->header("Authorization"));
    response = answer(request);
  }
  const bool wants_body = !head || head->method != HTTP_HEAD;
  const bool written = stream.write(head_text(response) + (wants_body ? response.body : ""));
  return written && wants_body ? std::move(response.endless_body) : nullptr;
}

}  // namespace framealign
