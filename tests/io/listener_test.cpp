#include <gmock/gmock.h>
#include <sys/resource.h>

#include "io/failing_accept.h"
#include "io/harness.h"
#include "platform/io/local_user.h"

namespace framealign::testing {
namespace {

TEST(Listener, AConnectionThatFailedWhileItWaitedStopsNothing) {
  const auto host = must(RealHost::create());
  Server server(*host);
  for (const int error : {ECONNABORTED, EPROTO, ENETUNREACH}) {
    next_accept_error = error;
    const Descriptor failed = raw_connection(server.address);
    ASSERT_TRUE(run_until({host.get()}, [] { return next_accept_error == 0; }));
  }
  const Descriptor sound = raw_connection(server.address);
  EXPECT_TRUE(run_until({host.get()}, [&] { return server.peers.size() == 1; }));
  EXPECT_FALSE(host->counters().contains("accept_failed"));
}

TEST(Listener, WithoutKeysItTakesOnlyItsOwnUser) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  const auto host = must(RealHost::create());
  Server server(*host);
  as_another_user([&] { raw_connection(server.address); });  // gone before it is accepted
  std::optional<Descriptor> other;
  as_another_user([&] { other = raw_connection(server.address); });
  const Descriptor own = raw_connection(server.address);
  ASSERT_TRUE(run_until({host.get()}, [&] { return !server.peers.empty() && other->readable_within(0s); }));

  EXPECT_EQ(server.peers.size(), 1U);
  std::array<std::byte, 1000> answer{};
  EXPECT_THAT(text_of(ByteView(answer).first(must(other->read(answer)))), ::testing::HasSubstr("framealign init"));
}

TEST(LocalUser, NobodyIsTrustedWhileTheKernelCannotBeAsked) {
  const auto host = must(RealHost::create());
  const Server server(*host);
  const Descriptor own = raw_connection(server.address);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const bool trusted = io::is_from_own_user(own.get());
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_FALSE(trusted);
}

TEST(Datagrams, WithoutKeysOnlyItsOwnUsersAreHeard) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  const auto host = must(RealHost::create());
  const Address address = free_address();
  std::vector<std::string> heard;
  const auto server = must(
      host->open_datagrams({address}, [&](const Datagram& datagram) { heard.push_back(text_of(datagram.bytes)); }));
  std::unique_ptr<DatagramSocket> other;
  as_another_user([&] { other = must(host->open_datagrams({}, {})); });
  const auto own = must(host->open_datagrams({}, {}));
  other->send(address, bytes_of("other"));
  own->send(address, bytes_of("own"));
  ASSERT_TRUE(run_until({host.get()}, [&] { return !heard.empty(); }));
  EXPECT_THAT(heard, ::testing::ElementsAre("own"));
}

// A connected socket takes nothing from any other address, and neither does an NTP client.
TEST(Datagrams, APublicServiceAnswersFromTheAddressThatWasAsked) {
  const auto host = must(RealHost::create());
  const uint16_t port = free_address().port;
  const auto echo = must(host->open_datagrams({.bind = {"0.0.0.0", port}, .is_public = true},
                                              [](const Datagram& datagram) { datagram.reply(datagram.bytes); }));
  const Descriptor client = new_socket(SOCK_DGRAM);
  const sockaddr_in second{AF_INET, htons(port), {htonl(INADDR_LOOPBACK + 1)}};
  ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&second), sizeof second), 0);
  raw_send(client, bytes_of("time?"));
  std::array<char, 8> reply{};
  EXPECT_TRUE(
      run_until({host.get()}, [&] { return recv(client.get(), reply.data(), 8, MSG_DONTWAIT | MSG_PEEK) > 0; }));
}

}  // namespace
}  // namespace framealign::testing
