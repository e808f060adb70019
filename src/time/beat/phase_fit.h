#pragma once

#include "time/beat/grid.h"
#include "time/beat/phase_sample.h"

namespace framealign::beat {

// Exposures as a straight line over cluster time.
struct Line {
  ClusterTime origin{};    // an exposure
  double drift = 0;        // the true period is the nominal one times 1 + drift
  double drift_error = 0;  // one standard deviation

  BeatSegment segment(uint64_t family) const;
};

// Follows one camera's exposures, by a regression that forgets old samples.
class PhaseFit {
 public:
  PhaseFit(const PhaseSample& first, ClusterTime now);

  void add(const PhaseSample& sample, ClusterTime now);

  Line line() const;
  const PhaseSample& latest() const { return latest_; }
  ClusterTime heard() const { return heard_; }
  Duration usual_bound() const { return usual_bound_; }  // what its path imposes, without passing congestion
  Duration span() const { return latest_.phase.exposure - first_; }

 private:
  ClusterTime first_;
  PhaseSample latest_;
  ClusterTime heard_;
  Duration usual_bound_;
  // Weighted sums. x is nominal time and y is how late an exposure was, both in seconds from the latest sample.
  double weight_ = 1;
  double mean_x_ = 0;
  double mean_y_ = 0;
  double spread_xx_ = 0;
  double spread_xy_ = 0;
  double bias_ = 0;  // the recent mean of samples minus predictions
};

}  // namespace framealign::beat
