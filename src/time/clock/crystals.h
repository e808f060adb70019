#pragma once

#include <optional>
#include <vector>

#include "base/wire/crystal_stamps.h"
#include "time/clock/estimator.h"

namespace framealign::timing {

// Measures each node's own clock, its *crystal*, apart from the time that it serves. A handover moves cluster time but
// no crystal, so the new conductor's first answer gives back all that was known of the offset and the rate.
class Crystals {
 public:
  explicit Crystals(std::optional<Duration> declared_asymmetry) : declared_asymmetry_(declared_asymmetry) {}

  // Of `trip`, only this machine's stamps count. `idle` is the round trip that the estimator goes by.
  void add(const CrystalStamps& stamps, const RoundTrip& trip, std::optional<double> idle);
  // What the answer that was just added says of cluster time, together with that node's earlier ones.
  std::optional<Inference> infer(const CrystalStamps& stamps, const RoundTrip& trip) const;

  // For a change in this machine's clock.
  void allow_for_sudden_rate_change();
  void forget() { crystals_.clear(); }

 private:
  struct Crystal {
    uint64_t id = 0;
    MachineTime origin{};
    MachineTime their_origin{};
    MachineTime heard{};
    OffsetRange range{0};
    double least_round_trip = std::numeric_limits<double>::infinity();
    double least_delay = 0;  // that its limits were tightened by
  };

  Crystal& find_or_add(const CrystalStamps& stamps, MachineTime sent);

  std::optional<Duration> declared_asymmetry_;
  std::vector<Crystal> crystals_;
};

bool is_plausible(const CrystalStamps& stamps, const RoundTrip& trip);

}  // namespace framealign::timing
