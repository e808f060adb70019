#include "node/sending/link_meter.h"

#include <algorithm>
#include <cmath>

#include "cluster/lane/outbound_stream.h"

namespace framealign {
namespace {

constexpr Duration kResolution = 4ms;
constexpr double kPacketsRemembered = 3000;

Duration time_at(double pace, size_t bytes) {
  constexpr double kPaceReached = 0.8;
  return from_seconds(static_cast<double>(bytes) / (kPaceReached * pace));
}

}  // namespace

void LinkMeter::note_sent(size_t bytes, MachineTime now) {
  // A byte that is unsent and was not counted would pass for the end of an earlier message, however long ago that left.
  if (facts_.carrier == LinkFacts::Carrier::lane) bytes += lane::Envelope::kBytes - kEnvelopeBytes;
  if (undelivered_.empty() || now - undelivered_.back().time > kResolution) undelivered_.push_back({now});
  undelivered_.back().bytes = sent_ += bytes;
  if (pace_ > 0) paced_until_ = std::max(paced_until_, now) + time_at(pace_, bytes);
}

void LinkMeter::measure(const LinkFacts& facts, MachineTime now) {
  if (facts.packets_sent > facts_.packets_sent) {
    const auto sent = static_cast<double>(facts.packets_sent - facts_.packets_sent);
    const double kept = std::exp(-sent / kPacketsRemembered);
    lately_sent_ = kept * lately_sent_ + sent;
    // A link's totals fall when one of its connections is reset.
    const uint64_t resent = facts.packets_resent - std::min(facts.packets_resent, facts_.packets_resent);
    lately_resent_ = kept * lately_resent_ + static_cast<double>(resent);
  }
  facts_ = facts;
  measured_at_ = now;
  const uint64_t left = sent_ - std::min<uint64_t>(sent_, facts.unsent_bytes);
  delivered_ = std::max(delivered_, left - std::min<uint64_t>(left, facts.in_flight_bytes));
  deliveries_.note(delivered_, now);
  while (!undelivered_.empty() && undelivered_.front().bytes <= delivered_) undelivered_.pop_front();
  const auto first_unsent = std::ranges::upper_bound(undelivered_, left, {}, &Mark::bytes);
  queue_time_ = first_unsent == undelivered_.end() ? 0ns : now - first_unsent->time;
  whole_wait_ = undelivered_.empty() ? 0ns : std::max(now - undelivered_.front().time - facts.least_round_trip, 0ns);
  const Duration to_leave = pace_ > 0 ? time_at(pace_, facts.unsent_bytes) : 0ns;
  paced_until_ = std::min(paced_until_, now + to_leave);
  held_by_pace_ = pace_ > 0 && paced_until_ > now + to_leave / 2;
  if (pace_ > 0) whole_wait_ = std::min(whole_wait_, facts.round_trip - facts.least_round_trip);
}

size_t LinkMeter::held_on_path(Duration allowed) const {
  const auto expected = static_cast<size_t>(rate() * to_seconds(2 * facts_.least_round_trip + allowed));
  return facts_.in_flight_bytes - std::min(facts_.in_flight_bytes, expected);
}

Duration LinkMeter::delay_on_path() const { return std::max(facts_.round_trip - 2 * facts_.least_round_trip, 0ns); }

}  // namespace framealign
