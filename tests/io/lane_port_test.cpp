#include <deque>
#include <thread>

#include "io/harness.h"
#include "platform/io/lane_table.h"

namespace framealign::testing {
namespace {

using io::PacketSeal;
using Packet = std::vector<std::byte>;

constexpr uint64_t kLane = 0x1122334455667788;

Packet sealed(PacketSeal& seal, std::string_view text = "a frame's part") {
  Packet packet(text.size() + PacketSeal::kAddedBytes);
  std::ranges::copy(bytes_of(text), &packet[PacketSeal::kHeaderBytes]);
  seal.seal(packet);
  return packet;
}

// With no rider.
Packet datagram(PacketSeal& seal) { return sealed(seal, std::string_view("part\0", 5)); }

bool opens(PacketSeal& seal, Packet packet) { return seal.open(packet).has_value(); }

TEST(PacketSeal, RefusesEveryAlterationAndStillTakesTheOriginal) {
  PacketSeal sending({}, kLane);
  PacketSeal receiving({}, kLane);
  Packet packet = sealed(sending);
  EXPECT_EQ(text_of(packet).find("frame"), std::string::npos);
  for (size_t at = 0; at < packet.size(); ++at) {
    Packet altered = packet;
    altered[at] ^= std::byte{0x40};
    EXPECT_FALSE(opens(receiving, altered)) << at;
    altered.resize(at);
    EXPECT_FALSE(opens(receiving, altered)) << at;
  }
  PacketSeal stranger({std::byte{1}}, kLane);
  EXPECT_FALSE(opens(stranger, packet));
  EXPECT_EQ(text_of(receiving.open(packet).value().content), "a frame's part");
}

TEST(PacketSeal, TakesEachPacketOnceInAnyOrderAcrossKeys) {
  constexpr uint64_t kPacketsPerKey = 100;
  PacketSeal sending({}, kLane, kPacketsPerKey);
  PacketSeal receiving({}, kLane, kPacketsPerKey);
  const Packet withheld = sealed(sending);
  for (int round = 0; round < 4; ++round) {
    std::vector<Packet> packets(PacketSeal::kReplayWindow / 2);
    std::ranges::generate(packets, [&] { return sealed(sending); });
    std::ranges::shuffle(packets, std::mt19937(1));
    for (const Packet& packet : packets) ASSERT_TRUE(opens(receiving, packet));
    for (const Packet& packet : packets) ASSERT_FALSE(opens(receiving, packet));
  }
  EXPECT_FALSE(opens(receiving, withheld));
}

std::vector<std::string> carried_by(const io::Train& train) {
  PacketSeal sending({}, kLane);
  PacketSeal receiving({}, kLane);
  Packet all(train.size());
  train.seal_into(all, sending);
  std::vector<std::string> packets;
  for (size_t at = 0; at < all.size(); at += train.datagram_bytes()) {
    const auto one = std::span(all).subspan(at, std::min(train.datagram_bytes(), all.size() - at));
    io::Train::unpack(receiving.open(one).value().content,
                      [&](ByteView packet) { packets.emplace_back(text_of(packet)); });
  }
  return packets;
}

TEST(Train, CarriesPacketsOfAnySizesAndKeepsThePayloadsThatItHasNotCopied) {
  constexpr std::array<size_t, 9> kSizes{1, 40, 255, 256, 700, 1200, 1444, 1445, 1445};
  std::mt19937 random(1);
  io::Train train;
  for (int round = 0; round < 2000; ++round, train.clear()) {
    std::vector<std::string> sent;
    const size_t full_ones = round % 3 == 0 ? random() % 50 : 0;
    for (size_t largest = io::Train::kSafeDatagramBytes;;) {
      const size_t size = sent.size() < full_ones ? 1445 : kSizes[random() % kSizes.size()];
      const std::string head(random() % std::min<size_t>(size, 13), 'h');
      const size_t zeros = random() % 4 == 0 ? (size - head.size()) / 2 : 0;
      const Bytes payload = noise(size - head.size() - zeros, random());
      if (!train.add({{bytes_of(head), payload.view()}}, size, random() % 8 == 0 ? Bytes() : payload)) break;
      sent.push_back(head + std::string(text_of(payload.view())) + std::string(zeros, '\0'));
      largest = std::max(largest, size + io::Train::kAddedBytes);
      ASSERT_LE(train.datagram_bytes(), largest);
    }
    ASSERT_LE(train.size(), io::Train::kMostBytes);
    ASSERT_EQ(carried_by(train), sent);
  }
}

TEST(Train, TakesAReportAlongBehindAShortLastPacket) {
  io::Train train;
  const std::vector<std::string> sent{std::string(1445, 'a'), std::string(700, 'b'), std::string(40, 'r')};
  for (const std::string& packet : sent) ASSERT_TRUE(train.add({{bytes_of(packet)}}, packet.size(), {}));
  EXPECT_EQ(carried_by(train), sent);
}

struct LaneEnd final : PacketPort::Handler {
  explicit LaneEnd(const Peer& peer) : port(peer.link->open_lane(kLane, *this)) {}
  void on_packet(ByteView bytes, size_t /*size*/, MachineTime arrived) override {
    packets.push_back(text_of(bytes));
    last_arrived = arrived;
  }
  void on_packets_read() override {}
  void send(const std::vector<std::string>& texts) const {
    for (const std::string& text : texts) port->send({{bytes_of(text)}}, text.size());
    port->flush();
  }

  std::unique_ptr<PacketPort> port;
  std::vector<std::string> packets;
  MachineTime last_arrived{};
};

struct LanePorts : ::testing::Test {
  void link(HostOptions node_options = {}, HostOptions client_options = {}) {
    node_options.lanes_within_machine = client_options.lanes_within_machine = true;
    node = must(RealHost::create(node_options));
    client = must(RealHost::create(client_options));
    server.emplace(*node);
    service = must(node->open_datagrams({server->address}, [this](const Datagram& /*probe*/) { ++probes; }));
    peer.emplace(*client, server->address);
    ASSERT_TRUE(run([&] { return !server->peers.empty(); }));
    server->peers.front().link->send(1, {}, {});
    ASSERT_TRUE(run([&] { return !peer->received.empty(); }));
    acceptor.emplace(server->peers.front());
  }
  bool run(const std::function<bool()>& done) const { return run_until({node.get(), client.get()}, done); }
  void send_from(const Descriptor& socket, const Packet& packet) const {
    const sockaddr_in to = loopback_at(server->address.port);
    sendto(socket.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }

  std::unique_ptr<RealHost> node;
  std::unique_ptr<RealHost> client;
  std::optional<Server> server;
  std::unique_ptr<DatagramSocket> service;
  size_t probes = 0;
  std::optional<Peer> peer;
  std::optional<LaneEnd> acceptor;
};

TEST_F(LanePorts, CarryTrainsInOrderUnderTheLinksKeysBesideProbes) {
  const Issuer issuer = Issuer::for_new_cluster();
  link({.key = must(issuer.issue({"node", Role::node})), .worker_threads = 2},
       {.key = must(issuer.issue({"output", Role::output}))});
  PacketSeal keyless({}, kLane);
  send_from(new_socket(SOCK_DGRAM), datagram(keyless));
  LaneEnd dialer(*peer);
  EXPECT_EQ(LaneEnd(*peer).port, nullptr);
  dialer.send({"hello"});
  const MachineTime sent = client->now();
  ASSERT_TRUE(run([&] { return !acceptor->packets.empty(); }));
  EXPECT_EQ(acceptor->packets.front(), "hello");
  std::vector<std::string> texts(100);
  for (size_t number = 0; number < texts.size(); ++number)
    texts[number] = text_of(noise(number % 60 == 7 ? number : acceptor->port->largest_packet(), number).view());
  std::this_thread::sleep_for(50ms);  // so the loop seems overworked, and another thread sends
  acceptor->send(texts);
  ASSERT_TRUE(run([&] { return dialer.packets.size() == texts.size(); }));
  EXPECT_EQ(dialer.packets, texts);
  EXPECT_GT(dialer.last_arrived, sent);

  std::deque<std::unique_ptr<DatagramSocket>> probers(20);
  for (auto& prober : probers) {
    prober = must(client->open_datagrams({}, [](const Datagram& /*reply*/) {}));
    prober->send(server->address, bytes_of("probe"));
  }
  EXPECT_TRUE(run([&] { return probes == probers.size(); }));
}

TEST_F(LanePorts, FollowANatToItsNewPortButNoReplayAndNoOtherAddress) {
  link();
  PacketSeal seal({}, kLane);
  const std::array sockets{new_socket(SOCK_DGRAM), new_socket(SOCK_DGRAM), new_socket(SOCK_DGRAM)};
  const auto& [first, second, elsewhere] = sockets;
  const sockaddr_in other_address{AF_INET, 0, {htonl(INADDR_LOOPBACK + 1)}};
  ASSERT_EQ(bind(elsewhere.get(), reinterpret_cast<const sockaddr*>(&other_address), sizeof other_address), 0);
  const auto answers_at = [&](const Descriptor& socket) {
    acceptor->send({"answer"});
    Packet room(100);
    return socket.readable_within(kPatience) && socket.read(room);
  };
  send_from(first, datagram(seal));
  ASSERT_TRUE(run([&] { return acceptor->packets.size() == 1; }));
  EXPECT_TRUE(answers_at(first));

  const Packet overtaken = datagram(seal);
  const Packet moved = datagram(seal);
  send_from(second, moved);
  send_from(first, moved);
  ASSERT_TRUE(run([&] { return acceptor->packets.size() == 2; }));
  send_from(second, datagram(seal));
  ASSERT_TRUE(run([&] { return acceptor->packets.size() == 3; }));
  send_from(elsewhere, datagram(seal));
  send_from(first, moved);
  send_from(first, overtaken);
  ASSERT_TRUE(run([&] { return acceptor->packets.size() >= 4; }));
  EXPECT_TRUE(answers_at(second));
  EXPECT_EQ(acceptor->packets.size(), 4U);
}

}  // namespace
}  // namespace framealign::testing
