#include "node/sending/link_meter.h"

#include <algorithm>
#include <cmath>

namespace framealign {
namespace {

constexpr Duration kResolution = 4ms;
constexpr double kPacketsRemembered = 3000;

}  // namespace

void LinkMeter::note_sent(size_t bytes, MachineTime now) {
  if (undelivered_.empty() || now - undelivered_.back().time > kResolution) undelivered_.push_back({now});
  undelivered_.back().bytes = sent_ += bytes;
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
  const uint64_t delivered = sent_ - std::min<uint64_t>(sent_, facts.unsent_bytes + facts.in_flight_bytes);
  while (!undelivered_.empty() && undelivered_.front().bytes <= delivered) undelivered_.pop_front();
  queue_time_ =
      undelivered_.empty() ? 0ns : std::max(now - undelivered_.front().time - 2 * facts.least_round_trip, 0ns);

  deliveries_.note(delivered, now);
}

}  // namespace framealign
