#include "platform/io/tcp_facts.h"

#include <gtest/gtest.h>
#include <linux/tcp.h>

namespace framealign::io {
namespace {

constexpr uint32_t kPacket = 1448;

// 10 MB have been acknowledged.
tcp_info sender(uint64_t bytes_counted_beyond_that, uint32_t unacknowledged_packets) {
  tcp_info info{};
  info.tcpi_snd_mss = kPacket;
  info.tcpi_bytes_acked = 10'000'000;
  info.tcpi_bytes_retrans = 50'000;
  info.tcpi_bytes_sent = info.tcpi_bytes_acked + info.tcpi_bytes_retrans + bytes_counted_beyond_that;
  info.tcpi_unacked = unacknowledged_packets;
  return info;
}

TEST(TcpFacts, PacketsThatALocalRateLimitDroppedAreNotInFlight) {
  EXPECT_EQ(bytes_in_flight(sender(3'000'000, 0)), 0);
  EXPECT_EQ(bytes_in_flight(sender(3'000'000, 10)), 10 * kPacket);
}

TEST(TcpFacts, SmallPacketsCountForTheirBytes) { EXPECT_EQ(bytes_in_flight(sender(300, 3)), 300); }

TEST(TcpFacts, WhatArrivedBehindAHoleIsNotInFlight) {
  tcp_info info = sender(uint64_t{10} * kPacket, 10);
  info.tcpi_sacked = 7;
  EXPECT_EQ(bytes_in_flight(info), 3 * kPacket);
}

}  // namespace
}  // namespace framealign::io
