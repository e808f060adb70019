#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "testbed/drill/impaired_host.h"
#include "testbed/drill/ports.h"

// Real sockets on one loop. A loaded machine can only make things later, so these assert that nothing comes early.
namespace framealign::drill {
namespace {

constexpr StationId kServer = 0;
constexpr StationId kClient = 1;
constexpr Duration kPatience = 30s;

struct End : Link::Handler {
  std::unique_ptr<Link> link;
  std::vector<uint8_t> types;
  bool closed = false;

  void on_message(Message& message) override { types.push_back(message.type); }
  void on_closed(const std::string& /*reason*/) override { closed = true; }
};

class ImpairedNetwork : public testing::Test {
 protected:
  ImpairedNetwork() {
    for (const StationId station : {kServer, kClient}) rewire(station, [](Wiring& wiring) { wiring.kind = 1; });
    listener = server_host
                   .listen(address,
                           [this](std::unique_ptr<Link> link) {
                             server.link = std::move(link);
                             return &server;
                           })
                   .value();
  }

  Vantage vantage(StationId self) { return {*real, stations, self, {{address, kServer}}, std::mt19937_64(self)}; }

  template <class Change>
  void rewire(StationId station, Change change) {
    Wiring wiring = stations.at(station).wiring.load();
    change(wiring);
    stations.at(station).wiring.store(wiring);
  }

  void connect() {
    client.link = client_host.connect(address, client);
    client.link->send(1, {}, {});
    ASSERT_TRUE(wait_for([&] { return !server.types.empty(); }));
    server.types.clear();
  }

  bool wait_for(const std::function<bool()>& done) { return real->run_until(done, real->now() + kPatience); }
  void pass(Duration span) { real->run_until(real->now() + span); }

  // The uplink's and the downlink's delay, by the receive stamps.
  std::optional<std::pair<Duration, Duration>> probe(Duration patience = kPatience) {
    MachineTime arrived{};
    std::optional<MachineTime> back;
    MachineTime answered{};
    const auto answering = server_host.open_datagrams({address}, [&](const Datagram& datagram) {
      EXPECT_EQ(datagram.bytes.size(), 4);
      arrived = datagram.received;
      answered = real->now();
      datagram.reply(datagram.bytes);
    });
    const auto asking = client_host.open_datagrams({}, [&](const Datagram& datagram) { back = datagram.received; });
    const MachineTime sent = real->now();
    asking.value()->send(address, bytes_of("ping"));
    if (!real->run_until([&] { return back.has_value(); }, sent + patience)) return std::nullopt;
    return std::pair(arrived - sent, *back - answered);
  }

  std::unique_ptr<RealHost> real = RealHost::create().value();
  PortReservations ports;
  Address address = ports.reserve().value();
  std::array<Station, 2> stations;
  ImpairedHost server_host{vantage(kServer)};
  ImpairedHost client_host{vantage(kClient)};
  End server;
  End client;
  std::unique_ptr<Listener> listener;
};

TEST_F(ImpairedNetwork, JitterDelaysMessagesButKeepsTheirOrder) {
  connect();
  rewire(kClient, [](Wiring& wiring) { wiring.out.congestion = {.floor = 30ms, .queue = 20ms, .loss = 0.2}; });
  const MachineTime sent = real->now();
  std::vector<uint8_t> types;
  for (uint8_t type = 0; type < 20; ++type) {
    types.push_back(type);
    client.link->send(type, {}, {});
    pass(1ms);
    EXPECT_TRUE(server.types.empty() || real->now() - sent >= 30ms);
  }
  ASSERT_TRUE(wait_for([&] { return server.types.size() == types.size(); }));
  EXPECT_EQ(server.types, types);
}

TEST_F(ImpairedNetwork, ACappedLinkPacesMessagesAndPushesBack) {
  connect();
  rewire(kServer, [](Wiring& wiring) { wiring.bits_per_second = 8e6; });
  const MachineTime sent = real->now();
  const Bytes payload = Bytes::adopt(std::vector<std::byte>(10'000));
  for (int count = 0; count < 30; ++count) client.link->send(2, {}, payload);
  EXPECT_GE(client.link->queued_bytes(), 300'000);
  ASSERT_TRUE(wait_for([&] { return server.types.size() == 30; }));
  EXPECT_GE(real->now() - sent, 300ms);
  EXPECT_EQ(client.link->queued_bytes(), 0);
}

TEST_F(ImpairedNetwork, ProbesQueueBehindOtherTraffic) {
  rewire(kClient, [](Wiring& wiring) { wiring.bits_per_second = 8e6; });
  const Duration empty_at = Path(stations[kClient], stations[kServer]).transmit(raw_now(), 200'000);
  ASSERT_TRUE(probe());
  EXPECT_GE(raw_now(), empty_at);
}

TEST_F(ImpairedNetwork, StampsShowEachDirectionsDelay) {
  rewire(kClient, [](Wiring& wiring) {
    wiring.out.delay = 40ms;
    wiring.in.delay = 10ms;
  });
  const auto delays = probe();
  ASSERT_TRUE(delays);
  EXPECT_GE(delays->first, 39900us);
  EXPECT_GE(delays->second, 9900us);
}

TEST_F(ImpairedNetwork, APartitionIsSilentAndLosesNoMessage) {
  connect();
  rewire(kServer, [](Wiring& wiring) { wiring.in.cut_from = wiring.out.cut_from = 1; });
  client.link->send(2, {}, {});
  client.link.reset();
  EXPECT_FALSE(probe(300ms));
  EXPECT_TRUE(server.types.empty());
  EXPECT_FALSE(server.closed);

  rewire(kServer, [](Wiring& wiring) { wiring.in.cut_from = wiring.out.cut_from = 0; });
  ASSERT_TRUE(wait_for([&] { return server.closed; }));
  EXPECT_EQ(server.types, std::vector<uint8_t>{2});
}

TEST_F(ImpairedNetwork, AOneWayPartitionLosesOnlyWhatTheTargetSends) {
  connect();
  rewire(kServer, [](Wiring& wiring) { wiring.out.cut_from = 1; });
  server.link->send(2, {}, {});
  client.link->send(3, {}, {});
  ASSERT_TRUE(wait_for([&] { return !server.types.empty(); }));
  pass(100ms);
  EXPECT_TRUE(client.types.empty());
}

TEST_F(ImpairedNetwork, APowerLossIsHeardOnlyInAnswerToAMessage) {
  connect();
  rewire(kServer, [](Wiring& wiring) {
    wiring.dark = true;
    ++wiring.power_losses;
  });
  server.link.reset();
  pass(100ms);
  rewire(kServer, [](Wiring& wiring) { wiring.dark = false; });
  pass(500ms);
  EXPECT_FALSE(client.closed);

  client.link->send(2, {}, {});
  EXPECT_TRUE(wait_for([&] { return client.closed; }));
}

TEST_F(ImpairedNetwork, ADarkNodeRefusesNoConnection) {
  listener.reset();
  rewire(kServer, [](Wiring& wiring) { wiring.dark = true; });
  client.link = client_host.connect(address, client);
  pass(200ms);
  EXPECT_FALSE(client.closed);
}

}  // namespace
}  // namespace framealign::drill
