#pragma once

#include <map>
#include <optional>
#include <vector>

#include "time/beat/genlock_classifier.h"
#include "time/beat/phase_sample.h"

namespace framealign::beat {

// The cameras of one family of rates. It follows one party of them, and changes only to a clearly larger one. So a
// show with no genlock keeps a steady beat too.
class Family {
 public:
  struct Cameras {
    std::vector<Camera> candidates;
    std::vector<Camera> free;  // by declaration
  };

  explicit Family(ClusterTime now) : first_heard_(now) {}

  void hear(const PhaseSample& sample, ClusterTime now);
  void forget_the_silent(ClusterTime now);
  bool empty() const { return tracks_.empty(); }
  Cameras cameras() const;
  bool all_run_free() const;  // by declaration
  // Timecodes give the beat only while no anchored camera does. An earlier conductor may have known of one.
  void inherit(const Sharing& published);

  bool knows_rate() const { return knows_rate_; }  // well enough to last through an agent's minute of absence
  // Whether enough has been heard to choose a party. It takes longer unless some family knows the rate.
  bool is_ripe(bool rate_is_known) const;
  bool is_overdue(ClusterTime now) const;    // it has waited long enough, ripe or not
  bool could_settle(ClusterTime now) const;  // with one that is overdue
  // Its majority runs at another rate than the beat that an earlier conductor settled, or its declared party is off it.
  bool has_left_beat() const { return has_left_beat_; }
  void settle() { settling_ = true; }
  // `published` and its `basis` say which party an earlier conductor followed. Empty while too little has been heard,
  // or the party is away.
  std::optional<Fit> fit(const GenlockClassifier& crowd, const Beat* published, Genlock basis, ClusterTime now);

 private:
  std::optional<int> slowest_anchored_level() const;
  const Camera& choose_head(const GenlockClassifier& crowd);
  bool awaits_party(const GenlockClassifier& crowd, const Camera& best, double best_support, Genlock basis,
                    ClusterTime now) const;

  ClusterTime first_heard_;
  std::map<uint64_t, PhaseFit> tracks_;
  ClusterTime anchored_until_{};
  int anchored_level_ = 0;
  std::optional<Camera> followed_;
  double support_ = 0;  // of that camera, when it was last followed
  ClusterTime followed_at_{};
  size_t next_challenger_ = 0;
  bool has_majority_ = false;
  bool knows_rate_ = false;
  bool declared_has_left_beat_ = false;
  bool has_left_beat_ = false;
  bool settling_ = false;
  bool settled_ = false;
  ClusterTime missing_until_{};
};

}  // namespace framealign::beat
