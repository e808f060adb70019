#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "media/transport/inputs.h"
#include "media/transport/rtp_stream.h"
#include "media/transport/sdp.h"

namespace framealign::media {
namespace {

constexpr int kDatagramsAtOnce = 64;

Result<std::vector<Medium>> read_sdp(const std::string& path) {
  const Result<std::string> text = read_file(path);
  if (!text) return tl::unexpected(text.error());
  std::vector<Medium> media = SessionDescription::parse(*text).media;
  if (media.empty()) return failure("{} describes no picture or sound", path);
  return media;
}

// MPEG-TS, RTP, or one inside the other, whichever comes.
class DatagramInput final : public Input {
 public:
  DatagramInput(const InputOptions& options, PieceSink& sink, Host& host)
      : options_(options), sink_(sink), host_(host), transport_stream_(options.program, sink, host) {}

  Result<> listen(const Medium& medium, bool with_pictures) {
    const Result<Endpoint> at = Endpoint::parse("udp://" + medium.address.text(), {});
    if (!at) return tl::unexpected(at.error());
    const bool has_reports = options_.from.kind != Endpoint::Kind::udp;
    if (has_reports && at->address.port == UINT16_MAX) return failure("{}", kNoPortForReports);
    if (!at->on_this_machine && options_.from.on_this_machine && options_.expect_reports && !options_.trust_any_host) {
      return failure("{} is beyond loopback, so its stream needs --declared-delay-ms or --time-from",
                     at->address.text());
    }
    RtpStream& stream =
        streams_.emplace_back(RtpStream::Options{.track = streams_.size() + (with_pictures ? 0 : 1),
                                                 .description = medium.description,
                                                 .codec = options_.codec,
                                                 .expect_reports = options_.expect_reports,
                                                 .leader = streams_.empty() ? nullptr : &streams_.front(),
                                                 .with_pictures = with_pictures && !medium.is_picture},
                              sink_, transport_stream_);
    // Reports are read first, since a sender's first comes just before its first frame.
    for (int above = has_reports ? 1 : 0; above >= 0; --above) {
      Result<Descriptor> socket =
          listen_udp({at->address.host, static_cast<uint16_t>(at->address.port + above)}, host_);
      if (!socket) return tl::unexpected(socket.error());
      const int on = 1;
      ::setsockopt(socket->get(), SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on);
      watched_.push_back({.fd = socket->get(), .events = POLLIN});
      ports_.push_back({std::move(*socket), &stream, above == 1});
    }
    return {};
  }

  Result<> run(const KeepWaiting& keep_waiting) override {
    transport_stream_.run([&] {
      ::poll(watched_.data(), watched_.size(), kInputPollInterval / 1ms);
      bool drained = true;
      for (size_t index = 0; index < ports_.size(); ++index) {
        if (watched_[index].revents != 0 && !receive(ports_[index])) drained = false;
      }
      const bool going_on = keep_waiting();
      for (RtpStream& stream : streams_) {
        if (drained || !going_on) stream.tend(going_on ? host_.now() : MachineTime::max());
      }
      return going_on;
    });
    return {};
  }

 private:
  struct Port {
    Descriptor socket;
    RtpStream* stream = nullptr;
    bool for_reports = false;
    uint32_t dropped = 0;  // by the kernel, for want of room, before the last datagram
  };

  ssize_t read_datagram(Port& port) {
    iovec into{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof port.dropped)> control{};
    msghdr message{.msg_iov = &into, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const ssize_t size = ::recvmsg(port.socket.get(), &message, MSG_DONTWAIT);
    if (const cmsghdr* count = size >= 0 ? CMSG_FIRSTHDR(&message) : nullptr)
      std::memcpy(&port.dropped, CMSG_DATA(count), sizeof port.dropped);
    return size;
  }

  // False if more may be waiting.
  bool receive(Port& port) {
    for (int count = 0; count < kDatagramsAtOnce; ++count) {
      const uint32_t dropped = port.dropped;
      const ssize_t size = read_datagram(port);
      if (size < 0) return true;
      if (port.dropped != dropped && !port.for_reports) transport_stream_.note_loss();
      const ByteView datagram = ByteView(buffer_).first(static_cast<size_t>(size));
      if (is_bare_transport_stream(datagram)) {
        if (!port.for_reports) transport_stream_.add_datagram(datagram, {host_.now()});
      } else if (!port.for_reports || !RtpHeader::parse(datagram)) {
        port.stream->add(datagram, host_.now());
      }
    }
    return false;
  }

  // Bare MPEG-TS may be cut anywhere, so at udp:// a datagram is RTP only if it is unmistakably so.
  bool is_bare_transport_stream(ByteView datagram) const {
    if (options_.from.kind != Endpoint::Kind::udp) return !datagram.empty() && (datagram[0] >> 6) != std::byte{2};
    const std::optional<RtpHeader> header = RtpHeader::parse(datagram);
    return !transport_stream_.between_packets() ||
           !(header ? header->holds_transport_stream() : is_sender_report(datagram));
  }

  InputOptions options_;
  PieceSink& sink_;
  Host& host_;
  TsReader transport_stream_;
  std::deque<RtpStream> streams_;
  std::vector<Port> ports_;
  std::vector<pollfd> watched_;
  std::vector<std::byte> buffer_ = std::vector<std::byte>(kLargestDatagram);
};

}  // namespace

Result<std::unique_ptr<Input>> open_datagrams(const InputOptions& options, PieceSink& sink, Host& host) {
  const Result<std::vector<Medium>> media = options.from.kind == Endpoint::Kind::sdp
                                                ? read_sdp(options.from.path)
                                                : std::vector<Medium>{{.address = options.from.address}};
  if (!media) return tl::unexpected(media.error());
  auto input = std::make_unique<DatagramInput>(options, sink, host);
  for (const Medium& medium : *media) {
    if (auto listening = input->listen(medium, media->front().is_picture); !listening)
      return tl::unexpected(listening.error());
  }
  return input;
}

}  // namespace framealign::media
