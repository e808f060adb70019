#include "node/sending/link_meter.h"

#include <gtest/gtest.h>

#include "cluster/lane/outbound_stream.h"

namespace framealign {
namespace {

constexpr MachineTime kStart(1h);

TEST(LinkMeter, TheQueueIsTheWaitOfTheOldestUnsentByte) {
  LinkMeter meter;
  meter.note_sent(1000, kStart);
  meter.note_sent(1000, kStart + 40ms);
  meter.measure({.unsent_bytes = 1001}, kStart + 100ms);
  EXPECT_EQ(meter.queue_time(), 100ms);
  meter.measure({.unsent_bytes = 1000}, kStart + 110ms);
  EXPECT_EQ(meter.queue_time(), 70ms);
}

TEST(LinkMeter, ALanesLongerEnvelopeIsNoQueue) {
  LinkMeter meter;
  meter.measure({.carrier = LinkFacts::Carrier::lane}, kStart);
  meter.note_sent(kEnvelopeBytes + 50, kStart);
  meter.note_sent(kEnvelopeBytes + 50, kStart + 80ms);
  meter.measure({.unsent_bytes = lane::Envelope::kBytes + 50, .carrier = LinkFacts::Carrier::lane}, kStart + 80ms);
  EXPECT_EQ(meter.queue_time(), 0ms);
}

TEST(LinkMeter, BytesInSomeoneElsesQueueAreNeitherQueuedNorDelivered) {
  LinkMeter meter;
  meter.note_sent(1000, kStart);
  meter.measure({.in_flight_bytes = 900}, kStart + 200ms);
  EXPECT_EQ(meter.queue_time(), 0ms);
  EXPECT_EQ(meter.delivered(), 100);
}

TEST(LinkMeter, APathHoldsWhatItsDistanceDoesNotExplain) {
  LinkMeter meter;
  meter.measure({}, kStart);
  meter.note_sent(700'000, kStart);
  meter.measure({.in_flight_bytes = 400'000, .round_trip = 400ms, .least_round_trip = 50ms}, kStart + 300ms);
  EXPECT_EQ(meter.delay_on_path(), 300ms);
  EXPECT_NEAR(static_cast<double>(meter.held_on_path(200ms)), 100'000, 1);
  EXPECT_EQ(meter.held_on_path(1s), 0);
}

TEST(LinkMeter, TheRateIsWhatIsDeliveredAndNotWhatIsGiven) {
  LinkMeter meter;
  for (size_t step = 1; step <= 100; ++step) {
    meter.note_sent(3000, kStart + 10ms * step);
    meter.measure({.unsent_bytes = 2000 * step}, kStart + 10ms * step);
  }
  EXPECT_NEAR(meter.rate(), 100'000, 1);
}

// Encryption adds bytes that nobody told the meter of.
TEST(LinkMeter, ALinkThatHoldsMoreThanItWasGivenTakesNoDeliveryBack) {
  LinkMeter meter;
  meter.note_sent(1000, kStart);
  meter.measure({}, kStart);
  meter.measure({.unsent_bytes = 5000, .in_flight_bytes = 5000}, kStart + 10ms);
  EXPECT_EQ(meter.delivered(), 1000);
  EXPECT_EQ(meter.rate(), 0);
}

TEST(LinkMeter, TotalsThatFallWithAResetConnectionAreNoLoss) {
  LinkMeter meter;
  meter.measure({.packets_sent = 2000, .packets_resent = 40}, kStart);
  meter.measure({.packets_sent = 2100, .packets_resent = 39}, kStart + 50ms);
  EXPECT_NEAR(meter.loss(), 0.02, 0.005);
}

TEST(LinkMeter, LossNeedsSomePacketsAndIsForgotten) {
  LinkMeter meter;
  meter.measure({.packets_sent = 2, .packets_resent = 1}, kStart);
  EXPECT_LT(meter.loss(), 0.01);
  meter.measure({.packets_sent = 2000, .packets_resent = 100}, kStart + 1s);
  EXPECT_NEAR(meter.loss(), 0.05, 0.001);
  meter.measure({.packets_sent = 30'000, .packets_resent = 100}, kStart + 2s);
  EXPECT_LT(meter.loss(), 0.001);
}

}  // namespace
}  // namespace framealign
