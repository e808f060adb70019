#pragma once

#include <span>

#include "time/beat/kinship.h"
#include "time/beat/party_fit.h"
#include "time/beat/sharing.h"

namespace framealign::beat {

void weigh_by_machine(std::vector<Camera>& cameras);
// Strangers that keep step among themselves show the house signal. It tells which of a few cameras are genlocked.
void weigh_by_house(std::vector<Camera>& cameras, std::span<const Camera> strangers);

// One family's cameras at one moment. Declarations that bear each other out say which are genlocked. Without them, it
// weighs how likely each pair is to keep step by design and not by chance. `strangers`, from other families, count too:
// one house signal drives them all.
class GenlockClassifier {
 public:
  // Those declared `free` have no say, unless the family has no others.
  GenlockClassifier(std::span<const Camera> cameras, std::span<const Camera> free, std::span<const Camera> strangers)
      : cameras_(cameras.empty() ? free : cameras),
        free_(free),
        strangers_(cameras.empty() ? cameras : strangers),
        declared_(std::ranges::count_if(cameras, is_declared_genlocked)) {}

  std::span<const Camera> cameras() const { return cameras_; }
  // About how many others keep step with this camera.
  double support(const Camera& head) const;
  bool clearly_beats(double challenger, double incumbent) const;
  bool is_unbeatable(double incumbent) const;
  bool is_declared_party(const Camera& head) const { return declared_in_step(head) > 1; }
  bool all_run_free() const { return cameras_.front().declared == Genlock::free_running; }
  bool may_follow_house(const Camera& camera) const;
  const Camera* unless_discredited(const Camera* head) const;  // or else the likeliest to follow the house signal
  const Camera& closest_to(const Camera& head) const;
  Fit party_of(const Camera& head) const;

 private:
  double declared_in_step(const Camera& head) const;
  bool is_disputed(const Camera& head) const;
  bool free_keep_step(const Camera& head) const;
  double size() const { return static_cast<double>(cameras_.size() + strangers_.size()); }

  std::span<const Camera> cameras_;
  std::span<const Camera> free_;
  std::span<const Camera> strangers_;
  ptrdiff_t declared_;  // genlocked
};

}  // namespace framealign::beat
