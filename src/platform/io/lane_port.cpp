#include "platform/io/lane_port.h"

#include <netinet/udp.h>

#include "platform/io/payload_pool.h"
#include "platform/io/sockets.h"

namespace framealign::io {
namespace {

constexpr int kSocketBytes = 8 << 20;
constexpr size_t kEthernetPacket = 1472;
constexpr Duration kUnwatchedPoll = 2ms;  // if the system has no room to watch a socket

asio::ip::address unmapped(const asio::ip::address& address) {
  if (!address.is_v6() || !address.to_v6().is_v4_mapped()) return address;
  return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
}

LanePort::Endpoint end_of(int stream, int (*ask)(int, sockaddr*, socklen_t*)) {
  LanePort::Endpoint end;
  auto size = static_cast<socklen_t>(end.capacity());
  ask(stream, end.data(), &size);
  return {unmapped(end.address()), end.port()};
}

// Returns how many bytes can wait to be read. The kernel counts its own records too.
size_t tune(int socket) {
  // The second of each pair takes a privilege, and passes the system's limit.
  for (const int name : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE})
    set_option(socket, SOL_SOCKET, name, kSocketBytes);
  set_option(socket, SOL_UDP, UDP_GRO, 1);
  set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_DO);
  StampReader::ask_for_stamps(socket);
  int granted = 0;
  socklen_t size = sizeof granted;
  getsockopt(socket, SOL_SOCKET, SO_RCVBUF, &granted, &size);
  return static_cast<size_t>(granted) / 2;
}

}  // namespace

LanePort::LanePort(LaneTable& table, const LaneOrigin& origin, uint64_t id, Handler& handler)
    : table_(table),
      id_(static_cast<LaneTable::Id>(id)),
      handler_(handler),
      read_period_(*origin.read_period),
      here_(end_of(origin.stream, getsockname)),
      there_(end_of(origin.stream, getpeername)),
      dialed_(origin.dialed),
      sender_(std::make_shared<TrainSender>(origin.secrets.sending, id)),
      reader_(std::make_shared<TrainReader>(sender_, origin.secrets.receiving, id)) {
  if (!dialed_) return;
  here_.port(0);
  connect_to(there_.port());
}

LanePort::~LanePort() {
  stop_watching();
  table_.forget(id_);
}

// A lane that cannot have a socket is like one whose packets are lost.
void LanePort::connect_to(uint16_t port) {
  there_.port(port);
  const auto reach = [&](int socket) {
    return port != 0 && connect(socket, there_.data(), static_cast<socklen_t>(there_.size())) == 0;
  };
  if (sender_->socket() >= 0) {
    reach(sender_->socket());
    return;
  }
  Descriptor fresh(socket(here_.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  socket_bytes_ = tune(fresh.get());
  if (!dialed_) set_option(fresh.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  if (bind(fresh.get(), here_.data(), static_cast<socklen_t>(here_.size())) != 0 || !reach(fresh.get()))
    return table_.loop().count("lane_has_no_socket");
  sender_->adopt(std::move(fresh), there_.address().is_v4());
  table_.read_at(MachineTime::min(), id_);
}

size_t LanePort::largest_packet() const {
  const size_t most = table_.opens_within_machine() ? kEthernetPacket : LaneTable::kLargestPacket;
  return std::min(sender_->largest_packet(), most) - Train::kAddedBytes;
}

void LanePort::send(std::span<const ByteView> pieces, size_t size) {
  if (sender_->socket() < 0) return;
  while (!train_.add(pieces, size, shared_)) table_.send(sender_, train_);
}

void LanePort::share(const Bytes& payload) {
  if (payload.view().data() != shared_.view().data()) shared_ = payload;
}

void LanePort::flush() {
  if (!train_.empty()) table_.send(sender_, train_);
  shared_ = {};
}

PacketPort::Allocator LanePort::allocator() const { return allocate_payload; }

// The link has proved the peer's address. A NAT may give its packets any port, and later another.
bool LanePort::take_stray(ByteView datagram, const Endpoint& from, MachineTime arrived) {
  if (dialed_ || is_lent_ || unmapped(from.address()) != there_.address()) return false;
  std::vector<std::byte> copy(datagram.begin(), datagram.end());
  const auto opened = reader_->seal().open(copy);
  if (!opened) return false;
  if (opened->is_newest) connect_to(from.port());
  Train::unpack(opened->content, [&](ByteView packet) { handler_.on_packet(packet, packet.size(), arrived); });
  handler_.on_packets_read();
  return true;
}

MachineTime LanePort::clock_origin() const {
  const Duration raw = raw_now();
  return table_.loop().machine_time(raw) - raw;
}

void LanePort::read() {
  more_came_ = is_lent_;
  if (is_lent_) return;
  reader_->read(handler_, clock_origin());
  finish_reading();
}

std::optional<LanePort::Loan> LanePort::lend_reading() {
  std::shared_ptr<Reader> lent = is_lent_ ? nullptr : handler_.lend_reader();
  if (!lent) return std::nullopt;
  is_lent_ = true;
  return Loan{id_, reader_, std::move(lent), clock_origin()};
}

void LanePort::finish_reading() {
  const TrainReader::Haul& haul = reader_->last_haul();
  for (size_t count = 0; count < haul.refused; ++count) table_.loop().count("lane_packet_refused");
  await_input(haul);
  if (std::exchange(is_lent_, false) || haul.bytes > 0) handler_.on_packets_read();
}

void LanePort::stop_watching() {
  if (std::exchange(is_watched_, false)) table_.ready().remove(sender_->socket());
}

void LanePort::await_input(const TrainReader::Haul& last) {
  if (std::exchange(more_came_, false) || !last.emptied) return table_.read_at(MachineTime::min(), id_);
  const MachineTime now = table_.loop().turn_began();
  // A full socket loses packets, where a stream's would only hold up its sender.
  const bool may_gather = 4 * last.bytes < socket_bytes_;
  if (may_gather && read_period_ > 0ns) {
    stop_watching();
    return table_.read_at(next_multiple(now, read_period_), id_);
  }
  if (may_gather) table_.loop().note_traffic();
  is_watched_ = is_watched_ || table_.ready().add(sender_->socket(), id_);
  if (!is_watched_) table_.read_at(now + kUnwatchedPoll, id_);
}

}  // namespace framealign::io
