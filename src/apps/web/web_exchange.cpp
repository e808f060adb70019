#include "apps/web/web_exchange.h"

#include <fmt/format.h>
#include <http_parser.h>
#include <openssl/evp.h>
#include <strings.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

namespace framealign {
namespace {

constexpr size_t kMaxHeadBytes = size_t{32} << 10;
constexpr size_t kMaxRequestBytes = 3 * kMaxHeadBytes;
constexpr std::array kMethods{HTTP_GET, HTTP_HEAD, HTTP_POST, HTTP_PUT, HTTP_PATCH, HTTP_DELETE};
constexpr std::string_view kCommonHeaders =
    "Cache-Control: no-store\r\n"
    "Connection: close\r\n"
    "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n";

struct RawRequest {
  http_method method = HTTP_GET;
  std::string target;
  std::vector<std::pair<std::string, std::string>> headers;
  bool in_a_name = false;  // the parser gives names and values in as many pieces as they were read in
  std::string body;
  bool has_head = false;
  bool complete = false;

  std::string header(const char* wanted) const {
    for (const auto& [name, value] : headers) {
      if (strcasecmp(name.c_str(), wanted) == 0) return value;
    }
    return {};
  }
};

RawRequest& raw_of(http_parser* parser) { return *static_cast<RawRequest*>(parser->data); }

int on_target(http_parser* parser, const char* text, size_t size) {
  raw_of(parser).target.append(text, size);
  return 0;
}

int on_name(http_parser* parser, const char* text, size_t size) {
  RawRequest& raw = raw_of(parser);
  if (!std::exchange(raw.in_a_name, true)) raw.headers.emplace_back();
  raw.headers.back().first.append(text, size);
  return 0;
}

int on_value(http_parser* parser, const char* text, size_t size) {
  raw_of(parser).in_a_name = false;
  raw_of(parser).headers.back().second.append(text, size);
  return 0;
}

int on_head_complete(http_parser* parser) {
  raw_of(parser).method = static_cast<http_method>(parser->method);
  raw_of(parser).has_head = true;
  return 0;
}

int on_body(http_parser* parser, const char* text, size_t size) {
  raw_of(parser).body.append(text, size);
  return 0;
}

int on_complete(http_parser* parser) {
  raw_of(parser).complete = true;
  http_parser_pause(parser, 1);
  return 0;
}

constexpr http_parser_settings kCollect{.on_url = on_target,
                                        .on_header_field = on_name,
                                        .on_header_value = on_value,
                                        .on_headers_complete = on_head_complete,
                                        .on_body = on_body,
                                        .on_message_complete = on_complete};

std::optional<RawRequest> read_request(WebStream& stream) {
  RawRequest raw;
  http_parser parser{.data = &raw};
  http_parser_init(&parser, HTTP_REQUEST);
  std::array<char, 4096> piece{};
  bool has_asked_for_body = false;
  for (size_t total = 0; !raw.complete;) {
    const size_t size = stream.read(piece);
    total += size;
    if (size == 0 || total > (raw.has_head ? kMaxRequestBytes : kMaxHeadBytes)) return std::nullopt;
    http_parser_execute(&parser, &kCollect, piece.data(), size);
    if (parser.http_errno != HPE_OK && !raw.complete) return std::nullopt;
    if (raw.has_head && !raw.complete && !raw.header("Expect").empty() && !std::exchange(has_asked_for_body, true))
      stream.write("HTTP/1.1 100 Continue\r\n\r\n");
  }
  return raw;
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
  if (!response.endless_body || response.length)
    text += fmt::format("Content-Length: {}\r\n", response.length.value_or(response.body.size()));
  if (response.status == HTTP_STATUS_UNAUTHORIZED) text += "WWW-Authenticate: Basic realm=\"framealign\"\r\n";
  // It repeats parts of the request, in which the parser lets no line end.
  if (!response.location.empty()) text += fmt::format("Location: {}\r\n", response.location);
  return text + "\r\n";
}

}  // namespace

std::function<void(WebStream&)> answer_one_request(WebStream& stream, WebRequest request,
                                                   const WebServer::Answer& answer) {
  std::optional<RawRequest> raw = read_request(stream);
  // Browsers connect ahead of need, and would take a refusal for the answer to their next request.
  if (!stream.has_spoken()) return {};
  WebResponse response{HTTP_STATUS_BAD_REQUEST, "the request is malformed, too long or too slow\n"};
  if (raw && std::ranges::count(kMethods, raw->method) == 0) {
    response = {HTTP_STATUS_METHOD_NOT_ALLOWED, "that method is not served\n"};
  } else if (raw) {
    request.path = raw->target.substr(0, raw->target.find('?'));
    if (raw->method != HTTP_HEAD) request.method = http_method_str(raw->method);
    request.page_says = raw->header("Framealign-Page");
    request.from_own_page = !request.page_says.empty();
    request.host = raw->header("Host");
    const std::string origin = raw->header("Origin");
    request.from_another_site = !origin.empty() && !origin.ends_with("//" + request.host);
    request.password = password_in(raw->header("Authorization"));
    request.body = std::move(raw->body);
    response = answer(request);
  }
  const bool wants_body = !raw || raw->method != HTTP_HEAD;
  const bool written = stream.write(head_text(response) + (wants_body ? response.body : ""));
  return written && wants_body ? std::move(response.endless_body) : nullptr;
}

}  // namespace framealign
