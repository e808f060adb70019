#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>

#include "io/harness.h"

namespace {

std::atomic<bool> name_server_is_up = true;
std::atomic<int> failed_look_ups = 0;

}  // namespace

// Replaces the C library's, for the one name that the test uses.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  const bool made_up = name != nullptr && std::string_view(name) == "node.test";
  if (made_up && !name_server_is_up) {
    ++failed_look_ups;
    return EAI_AGAIN;
  }
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return real(made_up ? "127.0.0.1" : name, service, hints, found);
}

namespace framealign::testing {
namespace {

TEST(Names, OneThatWasFoundOutlastsItsNameServer) {
  const auto host = must(RealHost::create());
  Server server(*host);
  const Address named{"node.test", server.address.port};
  const auto connects = [&] {
    const size_t before = server.peers.size();
    const Peer peer(*host, named);
    EXPECT_TRUE(run_until({host.get()}, [&] { return peer.closed || server.peers.size() > before; }));
    return server.peers.size() > before;
  };
  ASSERT_TRUE(connects());
  name_server_is_up = false;
  while (failed_look_ups == 0) {
    ASSERT_TRUE(connects());
    host->run_until(host->now() + 200ms);
  }
  EXPECT_TRUE(connects());

  const auto newcomer = must(RealHost::create());
  const Peer peer(*newcomer, named);
  ASSERT_TRUE(run_until({newcomer.get()}, [&] { return peer.closed.has_value(); }));
  EXPECT_THAT(peer.closed.value_or(""), ::testing::HasSubstr("cannot find the host"));
}

}  // namespace
}  // namespace framealign::testing
