#include "testbed/drill/impaired_datagrams.h"

#include <algorithm>
#include <map>

#include "base/core/limits.h"
#include "base/wire/codec.h"

// A request waits at its sender. A reply must leave during its callback, so it waits at its receiver instead.
namespace framealign::drill {
namespace {

constexpr size_t kMaxHeld = 16384;
constexpr size_t kHeaderBytes = 28;  // IP and UDP
constexpr uint32_t kTrailerMagic = 0x6c697264;

// Ends each datagram between two of the drill's processes. The product never sees it.
struct Trailer {
  StationId sender = 0;
  Duration early_by{};  // negative when the sender's timer was late, which the receive stamp must not show
  uint32_t magic = kTrailerMagic;
  FRAMEALIGN_FIELDS(sender, early_by, magic)
};
const size_t kTrailerBytes = wire::encoded_size(Trailer{});

std::vector<std::byte> with_trailer(ByteView bytes, const Trailer& trailer) {
  std::vector<std::byte> whole(bytes.begin(), bytes.end());
  if (whole.size() + kTrailerBytes <= kMaxDatagramBytes) wire::append(whole, trailer);
  return whole;
}

class ImpairedDatagrams : public DatagramSocket {
 public:
  ImpairedDatagrams(Vantage& vantage, Receive receive)
      : vantage_(vantage), receive_(std::move(receive)), timer_(vantage.host.make_timer([this] { release_one(); })) {}

  Result<> open(const DatagramOptions& options) {
    return vantage_.host.open_datagrams(options, [this](const Datagram& datagram) { take(datagram); })
        .map([this](std::unique_ptr<DatagramSocket> socket) { socket_ = std::move(socket); });
  }

  void send(const Address& to, ByteView bytes) override {
    const auto peer = vantage_.station_at(to);
    if (!peer) {
      socket_->send(to, bytes);
      return;
    }
    const auto delay = draw_fate(*peer, bytes.size());
    if (delay == 0ns) {
      socket_->send(to, with_trailer(bytes, {vantage_.facing(*peer)}));
    } else if (delay) {
      const Duration arrival = raw_now() + *delay;
      hold(arrival, [this, to, arrival, self = vantage_.facing(*peer), copy = Bytes::copy_of(bytes)] {
        socket_->send(to, with_trailer(copy.view(), {self, arrival - raw_now()}));
      });
    }
  }

 private:
  // The delay, or nothing if the datagram is lost.
  std::optional<Duration> draw_fate(StationId peer, size_t size) {
    const Path path = vantage_.path_to(peer);
    const Duration now = raw_now();
    if (!path.open() || path.draw_loss(vantage_.random, now, size)) return std::nullopt;
    return path.transmit(now, size + kHeaderBytes) - now + path.draw_delay(vantage_.random, true);
  }

  void take(const Datagram& datagram) {
    const size_t size = datagram.bytes.size() - std::min(datagram.bytes.size(), kTrailerBytes);
    const auto trailer = wire::decode<Trailer>(datagram.bytes.subspan(size));
    if (!trailer || trailer->magic != kTrailerMagic || trailer->sender >= vantage_.stations.size()) {
      receive_(datagram);
      return;
    }
    const StationId peer = trailer->sender;
    const MachineTime received = datagram.received + trailer->early_by;
    const Duration wait = received - vantage_.host.now();
    if (wait > 0ns) {
      hold(raw_now() + wait,
           [this, peer, received, sender = datagram.sender, copy = Bytes::copy_of(datagram.bytes.first(size))] {
             const std::function<void(ByteView)> reply = [this, peer](ByteView bytes) { send_to_node(peer, bytes); };
             receive_({copy.view(), std::min(received, vantage_.host.now()), sender, reply});
           });
      return;
    }
    const std::function<void(ByteView)> reply = [&](ByteView bytes) {
      if (const auto delay = draw_fate(peer, bytes.size()))
        datagram.reply(with_trailer(bytes, {vantage_.facing(peer), *delay}));
    };
    receive_({datagram.bytes.first(size), received, datagram.sender, reply});
  }

  void send_to_node(StationId node, ByteView bytes) {
    for (const auto& [address, station] : vantage_.nodes) {
      if (station == node) send(address, bytes);
    }
  }

  void hold(Duration until, std::function<void()> release) {
    if (held_.size() >= kMaxHeld) return;
    held_.emplace(until, std::move(release));
    vantage_.set(*timer_, held_.begin()->first);
  }

  // One at a time, because the receiver may destroy this socket.
  void release_one() {
    std::function<void()> release;
    if (held_.begin()->first <= raw_now()) release = std::move(held_.extract(held_.begin()).mapped());
    if (!held_.empty()) vantage_.set(*timer_, held_.begin()->first);
    if (release) release();
  }

  Vantage& vantage_;
  Receive receive_;
  std::multimap<Duration, std::function<void()>> held_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<DatagramSocket> socket_;
};

}  // namespace

Result<std::unique_ptr<DatagramSocket>> open_impaired_datagrams(Vantage& vantage, const DatagramOptions& options,
                                                                DatagramSocket::Receive receive) {
  auto socket = std::make_unique<ImpairedDatagrams>(vantage, std::move(receive));
  if (const Result<> opened = socket->open(options); !opened) return tl::unexpected(opened.error());
  return socket;
}

}  // namespace framealign::drill
