#include "testbed/drill/impaired_port.h"

#include <cstring>
#include <map>

namespace framealign::drill {
namespace {

// Begins each packet, so that a late timer here does not show in the receiver's stamp. The product never sees it.
using LateByMicroseconds = uint32_t;
constexpr size_t kPrefixBytes = sizeof(LateByMicroseconds);
constexpr size_t kHeaderBytes = 8;  // an impaired stream is charged for none
constexpr Duration kReleaseTogether = 200us;

void pass_up(PacketPort::Reader& reader, ByteView bytes, size_t size, MachineTime arrived) {
  LateByMicroseconds late_by = 0;
  invariant(bytes.size() >= kPrefixBytes);
  std::memcpy(&late_by, bytes.data(), kPrefixBytes);
  reader.on_packet(bytes.subspan(kPrefixBytes), size - kPrefixBytes, arrived - late_by * 1us);
}

class LentReader final : public PacketPort::Reader {
 public:
  explicit LentReader(std::shared_ptr<Reader> inner) : inner_(std::move(inner)) {}
  void on_packet(ByteView bytes, size_t size, MachineTime arrived) override { pass_up(*inner_, bytes, size, arrived); }

 private:
  std::shared_ptr<Reader> inner_;
};

class ImpairedPort final : public PacketPort, PacketPort::Handler {
 public:
  ImpairedPort(Vantage& vantage, StationId peer, PacketPort::Handler& handler)
      : vantage_(vantage), peer_(peer), handler_(handler), timer_(vantage.host.make_timer([this] { flush(); })) {}

  bool open(Link& link, uint64_t id) {
    port_ = link.open_lane(id, *this);
    return port_ != nullptr;
  }

  size_t largest_packet() const override { return port_->largest_packet() - kPrefixBytes; }
  Allocator allocator() const override { return port_->allocator(); }
  void share(const Bytes& payload) override { port_->share(payload); }

  void send(std::span<const ByteView> pieces, size_t size) override {
    if (held_.empty() && vantage_.path_is_clear(peer_, clear_at_version_)) return pass_on(pieces, size, 0ns);
    const Path path = vantage_.path_to(peer_);
    const Duration now = raw_now();
    if (!path.admits_packet(vantage_.random, now)) return;
    last_due_ = std::max(last_due_, path.transmit(now, size + kHeaderBytes) + path.draw_delay(vantage_.random, false));
    std::vector<std::byte> bytes;
    bytes.reserve(size);
    for (const ByteView piece : pieces) bytes.insert(bytes.end(), piece.begin(), piece.end());
    bytes.resize(size);
    held_.emplace(last_due_ + path.draw_detour(vantage_.random), std::move(bytes));
  }

  void flush() override {
    if (!held_.empty()) release_due();
    port_->flush();
  }

 private:
  void release_due() {
    for (const Duration now = raw_now(); !held_.empty() && held_.begin()->first <= now; held_.erase(held_.begin())) {
      const auto& [due, bytes] = *held_.begin();
      pass_on({{ByteView(bytes)}}, bytes.size(), now - due);
    }
    if (!held_.empty()) vantage_.set(*timer_, held_.begin()->first + kReleaseTogether);
  }

  void pass_on(std::span<const ByteView> pieces, size_t size, Duration late_by) {
    const auto prefix = static_cast<LateByMicroseconds>(late_by / 1us);
    pieces_.assign(1, std::as_bytes(std::span(&prefix, 1)));
    pieces_.insert(pieces_.end(), pieces.begin(), pieces.end());
    port_->send(pieces_, size + kPrefixBytes);
  }

  void on_packet(ByteView bytes, size_t size, MachineTime arrived) override { pass_up(handler_, bytes, size, arrived); }
  std::shared_ptr<PacketPort::Reader> lend_reader() override {
    std::shared_ptr<PacketPort::Reader> inner = handler_.lend_reader();
    return inner ? std::make_shared<LentReader>(std::move(inner)) : nullptr;
  }
  void on_packets_read() override { handler_.on_packets_read(); }

  Vantage& vantage_;
  StationId peer_;
  PacketPort::Handler& handler_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<PacketPort> port_;
  std::optional<uint64_t> clear_at_version_;
  std::multimap<Duration, std::vector<std::byte>> held_;
  Duration last_due_{};
  std::vector<ByteView> pieces_;
};

}  // namespace

std::unique_ptr<PacketPort> open_impaired_lane(Vantage& vantage, StationId peer, Link& link, uint64_t id,
                                               PacketPort::Handler& handler) {
  auto port = std::make_unique<ImpairedPort>(vantage, peer, handler);
  return port->open(link, id) ? std::move(port) : nullptr;
}

}  // namespace framealign::drill
