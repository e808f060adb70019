#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "io/harness.h"
#include "node/server/node.h"

namespace framealign::testing {
namespace {

TEST(MessageSize, ANodeRefusesWhatALinkHasNoUseForBeforeItHasGatheredIt) {
  const TempFolder folder;
  const Address address = free_address();
  const auto host = must(RealHost::create());
  const auto disk = must(host->open_disk(folder / "ring", {kMinRingBytes}));
  const auto node = must(Node::start(*host, *disk, {"node1", address, address, {{"node1", address}}}, {}));

  const auto envelope = [](MessageType type, size_t body, size_t payload) {
    return wire::encode(std::bit_cast<uint64_t>(
        std::array{static_cast<uint32_t>(type) | static_cast<uint32_t>(body << 8), static_cast<uint32_t>(payload)}));
  };
  const std::vector<std::byte> hello = wire::encode(Hello{.purpose = Purpose::control, .name = "viewer"});
  const Descriptor connection = raw_connection(address);
  raw_send(connection, envelope(Hello::kType, hello.size(), 0));
  raw_send(connection, hello);
  raw_send(connection, envelope(Heartbeat::kType, 0, kMaxFrameBytes));
  EXPECT_TRUE(run_until({host.get()}, [&] { return host->counters().contains("oversized_message"); }));
}

}  // namespace
}  // namespace framealign::testing
