#include "media/common/endpoint.h"

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/multicast.hpp>
#include <asio/ip/udp.hpp>
#include <cctype>
#include <utility>

namespace framealign::media {
namespace {

using Kind = Endpoint::Kind;
constexpr std::array<std::pair<std::string_view, Kind>, 5> kSchemes{{{"udp://", Kind::udp},
                                                                     {"srt://", Kind::srt},
                                                                     {"rtp://", Kind::rtp},
                                                                     {"rtsp://", Kind::rtsp},
                                                                     {"rtmp://", Kind::rtmp}}};
constexpr size_t kMinPassphrase = 10;  // SRT's own limits
constexpr size_t kMaxPassphrase = 79;
constexpr int kDatagramBytes = 7 * 188;
constexpr int kSocketBufferBytes = 8 << 20;  // a keyframe comes as one burst; the system caps this
constexpr int kLeastReceiveBufferBytes = 2 << 20;

// Only what an address cannot hold.
std::string escaped(char letter) {
  const auto byte = static_cast<unsigned char>(letter);
  const bool plain = byte > ' ' && byte <= '~' && std::string_view("%/?#@").find(letter) == std::string_view::npos;
  return plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
}

// The text is never repeated, since whatever is amiss in it may be a password.
Result<> read_address(Endpoint& endpoint, std::string_view host_and_port) {
  const Result<Address> address = Address::parse(host_and_port);
  if (!address || address->is_local_socket() || address->host.find_first_of("@/? ") != std::string::npos) {
    return failure("that address needs HOST:PORT, with no login or query");
  }
  const std::string dotted = "." + address->host;
  for (size_t dot = dotted.find(".0"); dot != std::string::npos; dot = dotted.find(".0", dot + 1)) {
    if (dotted.find_first_not_of(".0123456789") != std::string::npos || std::isdigit(dotted[dot + 2]) == 0) continue;
    return failure("in {}, a number that starts with 0 would be taken for octal", address->host);
  }
  endpoint.address = *address;
  return {};
}

Result<> look_up(Endpoint& endpoint) {
  const Address address = endpoint.address;
  asio::io_context context;
  std::error_code error;
  const auto found = asio::ip::udp::resolver(context).resolve(address.host, "", error);
  if (error || found.empty()) return failure("cannot find {}: {}", address.host, error.message());
  const asio::ip::address first = found.begin()->endpoint().address();  // the one that ffmpeg would pick
  endpoint.address = {first.to_string(), address.port};
  endpoint.on_this_machine = first.is_loopback();
  return {};
}

// What follows "rtsp://" or "rtmp://".
Result<> read_with_path(Endpoint& endpoint, std::string_view text) {
  const bool rtsp = endpoint.kind == Kind::rtsp;
  // A password may hold a slash, and a path hardly ever has an at sign unless there is a password too.
  if (const size_t at = text.rfind('@'); rtsp && at != std::string_view::npos) {
    for (const char letter : text.substr(0, at)) endpoint.login += letter == '%' ? "%" : escaped(letter);
    text.remove_prefix(at + 1);
  }
  const size_t slash = std::min(text.find('/'), text.size());
  endpoint.path = text.substr(slash);
  std::string host(text.substr(0, slash));
  if (host.find(':') == std::string::npos || host.ends_with(']')) host += rtsp ? ":554" : ":1935";
  if (auto read = read_address(endpoint, host); !read) return read;
  if (rtsp && !endpoint.srt.passphrase.empty()) {
    if (endpoint.login.empty() || endpoint.login.find(':') != std::string::npos) {
      return failure("with a password in a file, give only the user before the @");
    }
    endpoint.login += ':';
    for (const char letter : std::exchange(endpoint.srt.passphrase, {})) endpoint.login += escaped(letter);
  }
  return {};
}

Result<> check_passphrase(const Endpoint& endpoint) {
  const size_t size = endpoint.srt.passphrase.size();
  if (endpoint.kind != Kind::srt) return size == 0 ? Result<>() : failure("only SRT and RTSP can use a passphrase");
  if (size == 0 && !endpoint.on_this_machine) return failure("SRT beyond loopback needs --passphrase-file");
  // Other programs would cut it at a zero, and the other end would never guess a byte order mark.
  if (endpoint.srt.passphrase.find('\0') != std::string::npos || endpoint.srt.passphrase.starts_with("\uFEFF")) {
    return failure("save the passphrase as UTF-8 with no byte order mark");
  }
  if (size > 0 && (size < kMinPassphrase || size > kMaxPassphrase)) {
    return failure("an SRT passphrase has {} to {} characters", kMinPassphrase, kMaxPassphrase);
  }
  return {};
}

Result<Endpoint> read_endpoint(std::string_view text, Endpoint::Srt srt) {
  Endpoint endpoint{.srt = std::move(srt)};
  for (const auto& [scheme, kind] : kSchemes) {
    if (!text.starts_with(scheme)) continue;
    endpoint.kind = kind;
    const auto read = kind == Kind::rtsp || kind == Kind::rtmp ? read_with_path : read_address;
    if (auto done = read(endpoint, text.substr(scheme.size())); !done) return tl::unexpected(done.error());
  }
  if (endpoint.kind == Kind::rtp && endpoint.address.port == UINT16_MAX) return failure("{}", kNoPortForReports);
  if (endpoint.kind == Kind::pipe && text != "-") {
    if (const size_t scheme_end = text.find("://"); scheme_end != std::string_view::npos) {
      return failure("{}:// is not a udp, srt, rtp, rtsp or rtmp address", text.substr(0, scheme_end));
    }
    endpoint.path = text;
    if (text.ends_with(".sdp")) endpoint.kind = Kind::sdp;
  }
  return endpoint;
}

}  // namespace

Result<Endpoint> Endpoint::parse(std::string_view text, Srt srt) {
  return read_endpoint(text, std::move(srt)).and_then([](Endpoint endpoint) {
    // An RTSP camera's name may not be found until it is switched on.
    const bool is_needed_now = endpoint.address.port != 0 && endpoint.kind != Kind::rtsp;
    return (is_needed_now ? look_up(endpoint) : Result<>())
        .and_then([&] { return check_passphrase(endpoint); })
        .map([&] { return endpoint; });
  });
}

Result<Endpoint> Endpoint::outline(std::string_view text, Srt srt) {
  return read_endpoint(text, std::move(srt)).and_then([](Endpoint endpoint) {
    std::error_code is_a_name;
    const asio::ip::address address = asio::ip::make_address(endpoint.address.host, is_a_name);
    endpoint.on_this_machine = is_a_name || address.is_loopback();
    return check_passphrase(endpoint).map([&] { return endpoint; });
  });
}

std::string Endpoint::url() const {
  for (const auto& [scheme, its_kind] : kSchemes) {
    if (its_kind == kind) return std::string(scheme) + address.text();
  }
  return path.empty() ? "pipe:" : "file:" + path;
}

Result<Owned<AVIOContext>> Endpoint::open_to_write(const KeepWaiting& keep_waiting) const {
  const AVIOInterruptCB interrupt = interrupt_from(keep_waiting);
  Dictionary options(
      {{"pkt_size", std::to_string(kDatagramBytes)}, {"buffer_size", std::to_string(kSocketBufferBytes)}});
  AVIOContext* io = nullptr;
  const int code = avio_open2(&io, url().c_str(), AVIO_FLAG_WRITE, &interrupt, options.get());
  return check(code, "open " + url()).map([&] { return Owned<AVIOContext>(io); });
}

Result<Descriptor> listen_udp(const Address& numeric, Host& host) try {
  const asio::ip::udp::endpoint at(asio::ip::make_address(numeric.host), numeric.port);
  asio::io_context context;
  asio::ip::udp::socket socket(context, at.protocol());
  // Each reader of a group gets every datagram. Readers of any other address would take them from each other.
  socket.set_option(asio::socket_base::reuse_address(at.address().is_multicast()));
  socket.bind(at);
  socket.set_option(asio::socket_base::receive_buffer_size(kSocketBufferBytes));
  asio::socket_base::receive_buffer_size granted;
  socket.get_option(granted);
  if (granted.value() < kLeastReceiveBufferBytes) {
    host.log(Severity::warning,
             fmt::format("{} can hold only {} KB, so keyframes may be lost; run `sysctl net.core.rmem_max={}`",
                         numeric.text(), granted.value() >> 10, kSocketBufferBytes));
  }
  if (at.address().is_multicast()) socket.set_option(asio::ip::multicast::join_group(at.address()));
  return Descriptor(socket.release());
} catch (const std::system_error& error) {
  return failure("cannot listen at {}: {}", numeric.text(), error.code().message());
}

}  // namespace framealign::media
