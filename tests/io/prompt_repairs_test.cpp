#include "platform/io/prompt_repairs.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

constexpr uint32_t kPacket = 1448;

// A filter sees a local datagram just as it sees a TCP segment, from the first byte of the header.
struct Repairs : testing::Test {
  struct Block {
    int begin = 0;  // in packets past the first that is missing
    double end = 0;
  };

  Repairs() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    peer = Descriptor(ends[0]);
    sender = Descriptor(ends[1]);
  }

  bool hears_of(const std::vector<Block>& blocks, size_t data_words = 0) const {
    constexpr uint32_t kMissing = UINT32_MAX - kPacket;  // so that the numbers wrap
    const auto number = [](double packets) {
      return static_cast<uint32_t>(kMissing + static_cast<int64_t>(packets * kPacket));
    };
    std::vector<uint32_t> words{0, 0, kMissing, 0, 0, 0x0101080a, 0, 0};
    if (!blocks.empty()) words.push_back(0x01010502 + (8 * static_cast<uint32_t>(blocks.size())));
    for (const Block& block : blocks) words.insert(words.end(), {number(block.begin), number(block.end)});
    words[3] = static_cast<uint32_t>(words.size()) << 28;
    words.resize(words.size() + data_words);
    for (uint32_t& word : words) word = htonl(word);
    EXPECT_TRUE(peer.write(std::as_bytes(std::span(words))));
    return recv(sender.get(), words.data(), sizeof words[0], 0) > 0;
  }

  Descriptor peer;
  Descriptor sender;
};

TEST_F(Repairs, OnANearPathOneBeginsOnlyOnceSeveralPacketsAreBehindTheLoss) {
  keep_repairs_wide(sender.get(), kPacket);
  EXPECT_FALSE(hears_of({{1, 2}}));
  EXPECT_FALSE(hears_of({{1, 4}}));
  EXPECT_FALSE(hears_of({{3, 4}, {1, 2}}));
  EXPECT_TRUE(hears_of({{1, 5}}));
  EXPECT_TRUE(hears_of({{4, 5}, {1, 3}}));
}

TEST_F(Repairs, OnANearPathWhatNoOtherReportMayFollowIsHeard) {
  keep_repairs_wide(sender.get(), kPacket);
  EXPECT_TRUE(hears_of({}));
  EXPECT_TRUE(hears_of({{1, 2.5}}));
  EXPECT_TRUE(hears_of({{0, 0.25}}));
  EXPECT_TRUE(hears_of({{-2, -1}}));
  EXPECT_TRUE(hears_of({{-1, 0}}));
  EXPECT_TRUE(hears_of({{1, 2}}, 1));
}

TEST_F(Repairs, OnAFarPathOnlyReportsOfNeedlessResendsAreKeptOut) {
  keep_repairs_prompt(sender.get());
  EXPECT_FALSE(hears_of({{2, 3}, {1, 4}}));
  EXPECT_TRUE(hears_of({{2, 3}, {1, 4}}, 1));
  EXPECT_TRUE(hears_of({{3, 4}, {1, 2}}));
  EXPECT_TRUE(hears_of({{1, 2}}));
}

}  // namespace
}  // namespace framealign::io
