#include "time/clock/crystals.h"

namespace framealign::timing {
namespace {

constexpr size_t kMostCrystals = 64;
constexpr Duration kLatestStamp{int64_t{1} << 61};

}  // namespace

bool is_plausible(const CrystalStamps& stamps, const RoundTrip& trip) {
  return stamps.received >= MachineTime(-kLatestStamp) && stamps.sent >= stamps.received &&
         stamps.sent <= MachineTime(kLatestStamp) &&
         stamps.sent - stamps.received <= trip.returned - trip.sent + kStampError &&
         std::abs(stamps.rate) <= kMaxRate && stamps.rate_bound >= 0 && stamps.rate_bound < 1;
}

Crystals::Crystal& Crystals::find_or_add(const CrystalStamps& stamps, MachineTime sent) {
  const auto found = std::ranges::find(crystals_, stamps.crystal, &Crystal::id);
  if (found != crystals_.end()) return *found;
  if (crystals_.size() == kMostCrystals) crystals_.erase(std::ranges::min_element(crystals_, {}, &Crystal::heard));
  return crystals_.emplace_back(Crystal{stamps.crystal, sent, stamps.received});
}

void Crystals::add(const CrystalStamps& stamps, const RoundTrip& trip, std::optional<double> idle) {
  Crystal& crystal = find_or_add(stamps, trip.sent);
  const double sent = to_seconds(trip.sent - crystal.origin);
  const double returned = to_seconds(trip.returned - crystal.origin);
  const Sample sample{.leg = {Point{sent, to_seconds(stamps.received - crystal.their_origin) - sent},
                              Point{returned, returned - to_seconds(stamps.sent - crystal.their_origin)}}};
  crystal.heard = trip.returned;
  crystal.range.advance(returned);

  crystal.least_round_trip = std::min(crystal.least_round_trip, sample.round_trip());
  const double least_delay = idle ? least_delay_of(std::min(*idle, crystal.least_round_trip), declared_asymmetry_) : 0;
  if (least_delay < crystal.least_delay) crystal.range.loosen(crystal.least_delay - least_delay, 0);
  crystal.least_delay = least_delay;

  const auto contradicts = [&](Direction direction) {
    const Point limit{sample.leg[direction].time, sample.leg[direction].value - least_delay};
    return crystal.range.narrow(direction, limit) == OffsetRange::Outcome::contradiction;
  };
  if (std::ranges::any_of(kDirections, contradicts)) crystal.range = OffsetRange(returned);
}

std::optional<Inference> Crystals::infer(const CrystalStamps& stamps, const RoundTrip& trip) const {
  const auto crystal = std::ranges::find(crystals_, stamps.crystal, &Crystal::id);
  if (crystal == crystals_.end()) return {};
  const Span offset = crystal->range.offset();
  const Span rate = crystal->range.rate();
  if (offset.half_width() > 1) return {};
  // By their clock, from the answer until it came back.
  const double since =
      to_seconds((trip.returned - crystal->origin) - (stamps.sent - crystal->their_origin)) + offset.middle();
  return Inference{
      .machine = trip.returned,
      .cluster = trip.answered + from_seconds(since * (1 + stamps.rate)),
      .bound =
          offset.half_width() * (1 + 2 * kMaxRate) + to_seconds(trip.node_bound) + stamps.rate_bound * std::abs(since),
      .rate = rate.shifted(stamps.rate * (1 + rate.middle())).widened(stamps.rate_bound + kMaxRate * rate.half_width()),
      .slack = crystal->range.slack()};
}

void Crystals::allow_for_sudden_rate_change() {
  for (Crystal& crystal : crystals_) crystal.range.allow_for_sudden_rate_change();
}

}  // namespace framealign::timing
