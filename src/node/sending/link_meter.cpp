#include "node/sending/link_meter.h"

#include <algorithm>
#include <cmath>

namespace framealign {
namespace {

constexpr Duration kResolution = 4ms;
constexpr double kPacketsRemembered = 3000;

}  // namespace

void LinkMeter::note_sent(size_t bytes, MachineTime now) {
  if (unsent_.empty() || now - unsent_.back().time > kResolution) unsent_.push_back({now});
  unsent_.back().bytes = sent_ += bytes;
}

void LinkMeter::measure(const LinkFacts& facts, MachineTime now) {
  if (facts.packets_sent > facts_.packets_sent) {
    const auto sent = static_cast<double>(facts.packets_sent - facts_.packets_sent);
    const double kept = std::exp(-sent / kPacketsRemembered);
    lately_sent_ = kept * lately_sent_ + sent;
    lately_resent_ = kept * lately_resent_ + static_cast<double>(facts.packets_resent - facts_.packets_resent);
  }
  facts_ = facts;
  measured_at_ = now;
  const uint64_t left = sent_ - std::min<uint64_t>(sent_, facts.unsent_bytes);
  while (!unsent_.empty() && unsent_.front().bytes <= left) unsent_.pop_front();
  queue_time_ = unsent_.empty() ? 0ns : now - unsent_.front().time;
  delivered_ = std::max(delivered_, left - std::min<uint64_t>(left, facts.in_flight_bytes));
  deliveries_.note(delivered_, now);
}

size_t LinkMeter::held_on_path(Duration allowed) const {
  const auto expected = static_cast<size_t>(rate() * to_seconds(2 * facts_.least_round_trip + allowed));
  return facts_.in_flight_bytes - std::min(facts_.in_flight_bytes, expected);
}

Duration LinkMeter::delay_on_path() const { return std::max(facts_.round_trip - 2 * facts_.least_round_trip, 0ns); }

}  // namespace framealign
