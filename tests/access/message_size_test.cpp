#include <gmock/gmock.h>

#include <deque>

#include "base/core/limits.h"
#include "io/harness.h"
#include "node/server/node.h"

namespace framealign::testing {
namespace {

std::vector<std::byte> envelope(MessageType type, size_t body, size_t payload) {
  return wire::encode(std::bit_cast<uint64_t>(
      std::array{static_cast<uint32_t>(type) | static_cast<uint32_t>(body << 8), static_cast<uint32_t>(payload)}));
}

TEST(MessageSize, ANodeRefusesWhatALinkHasNoUseForBeforeItHasGatheredIt) {
  const TempFolder folder;
  const Address address = free_address();
  const auto host = must(RealHost::create());
  const auto disk = must(host->open_disk(folder / "ring", {kMinRingBytes}));
  const auto node = must(Node::start(*host, *disk, {"node1", address, address, {{"node1", address}}}, {}));

  const std::vector<std::byte> hello = wire::encode(Hello{.purpose = Purpose::control, .name = "viewer"});
  const Descriptor connection = raw_connection(address);
  raw_send(connection, envelope(Hello::kType, hello.size(), 0));
  raw_send(connection, hello);
  raw_send(connection, envelope(Heartbeat::kType, 0, kMaxFrameBytes));
  EXPECT_TRUE(run_until({host.get()}, [&] { return host->counters().contains("oversized_message"); }));
}

TEST(MessageSize, AKeysLinksTakeTurnsToGatherLargeOnes) {
  const Address address = free_address();
  const auto host = must(RealHost::create());
  std::deque<Peer> accepted;
  const auto listener = must(host->listen(address, [&](std::unique_ptr<Link> link) {
    link->limit_messages(kMaxFrameBytes);
    accepted.emplace_back().link = std::move(link);
    return &accepted.back();
  }));
  std::vector<Descriptor> stalled;
  const auto must_wait = [&] { return host->counters().contains("link_waited_for_room"); };
  while (stalled.size() < 9) {
    raw_send(stalled.emplace_back(raw_connection(address)), envelope(Heartbeat::kType, 0, kMaxFrameBytes));
    ASSERT_TRUE(run_until({host.get()}, [&] { return accepted.size() == stalled.size(); }));
  }
  ASSERT_TRUE(run_until({host.get()}, must_wait));

  Peer small(*host, address);
  small.link->send(1, {}, noise(100'000, 1));
  ASSERT_TRUE(run_until({host.get()}, [&] { return accepted.size() == 10 && !accepted[9].received.empty(); }));
  small.link->send(1, {}, noise(kMaxFrameBytes, 2));
  small.link->send(1, {}, noise(kMaxFrameBytes, 3));
  EXPECT_FALSE(run_until({host.get()}, [&] { return accepted[9].received.size() > 1; }, 300ms));
  stalled.clear();
  EXPECT_TRUE(run_until({host.get()}, [&] { return accepted[9].received.size() == 3; }));
}

}  // namespace
}  // namespace framealign::testing
