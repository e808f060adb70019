// CI runs these under ThreadSanitizer too, where the flood is enough to put all of a node's threads to work.
#include <gtest/gtest.h>

#include <thread>

#include "flood/parts/flood.h"
#include "node/server/node.h"
#include "platform/io/payload_pool.h"

namespace framealign::flood {
namespace {

class Serving {
 public:
  explicit Serving(const LoneNode& node) : thread_([this, &node] { node.serve_until(stop_, false); }) {}
  Serving(const Serving&) = delete;
  Serving& operator=(const Serving&) = delete;
  ~Serving() {
    stop_ = true;
    thread_.join();
  }

 private:
  std::atomic<bool> stop_ = false;
  std::thread thread_;
};

class WholeNode : public ::testing::TestWithParam<bool> {};

TEST_P(WholeNode, SavesAFloodOfSmallFramesAndHasThemAfterARestart) {
  io::let_small_payloads_share_blocks();
  const LoneNode node(kMinRingBytes, GetParam());
  const Flood flood{.cameras = 1200, .warm_up = 200ms, .span = 350ms, .patience = 60s};
  std::optional<Serving> serving(node);
  const Tally live = run(node, flood);
  EXPECT_GT(live.sent, 50'000);
  EXPECT_EQ(live.saved, live.sent);
  EXPECT_EQ(live.recorded, live.to_record);
  EXPECT_EQ(live.wrong, 0);

  serving.emplace(node);
  const Tally from_disk = read_back(node, flood, live.to_record);
  EXPECT_EQ(from_disk.recorded, live.to_record);
  EXPECT_EQ(from_disk.wrong, 0);
}

INSTANTIATE_TEST_SUITE_P(, WholeNode, ::testing::Bool(), [](const auto& each) { return each.param ? "Lanes" : "Tcp"; });

}  // namespace
}  // namespace framealign::flood
