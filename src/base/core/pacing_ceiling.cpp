#include "base/core/pacing_ceiling.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr int kRoundTripsToSeeLoss = 2;
constexpr Duration kLeastInterval = 100ms;
constexpr uint64_t kLeastPackets = 100;
constexpr Duration kLongestInterval = 1s;
constexpr double kOverDelivered = 1.1;  // leaves room to resend what the path loses by itself
constexpr double kGrowth = 1.25;
constexpr double kFarAbove = 8;
constexpr double kLeastCeiling = 250e3;

}  // namespace

bool PacingCeiling::review(const LinkFacts& facts, MachineTime now) {
  const Duration elapsed = now - since_.emplace(since_.value_or(now));
  const uint64_t sent = facts.packets_sent - before_.packets_sent;
  if (elapsed < std::max(kLeastInterval, kRoundTripsToSeeLoss * facts.round_trip)) return false;
  if (sent < kLeastPackets && elapsed < kLongestInterval) return false;

  const LinkFacts before = std::exchange(before_, facts);
  since_ = now;
  const auto resent = static_cast<double>(facts.packets_resent - before.packets_resent);
  const uint64_t bytes = facts.delivered_bytes - std::min(facts.delivered_bytes, before.delivered_bytes);
  const double delivered = static_cast<double>(bytes) / to_seconds(elapsed);
  // After an outage all that was in flight is resent, and little was delivered, but the link is no smaller.
  const bool outage = elapsed > 2 * std::max(kLeastInterval, kRoundTripsToSeeLoss * facts.round_trip);
  const std::optional<double> old = ceiling_;
  if (!outage && sent >= kLeastPackets && resent > kLossOfAFullLink * static_cast<double>(sent)) {
    ceiling_ = std::max({kOverDelivered * delivered, ceiling_.value_or(0) / kGrowth, kLeastCeiling});
  } else if (ceiling_) {
    ceiling_ = *ceiling_ > kFarAbove * delivered ? std::nullopt : std::optional(*ceiling_ * kGrowth);
  }
  return ceiling_ != old;
}

}  // namespace framealign
