#pragma once

#include "base/core/limits.h"
#include "time/beat/camera.h"

namespace framealign::beat {

// The line that a party of cameras shares.
struct Fit {
  uint64_t family = 0;
  Line line;  // through an exposure of its slowest camera
  FrameRate slowest_rate;
  int slowest = 0;  // levels
  int fastest = 0;
  int fastest_in_house = 0;
  int fastest_to_share = 0;  // of all its cameras: a fast one is hard to tell for a member
  Duration widest_bound{};
  Duration longest_span{};  // of a member's samples
  Duration phase_doubt{};
  Duration path_doubt{};  // how far lopsided paths may have moved the line
  // How far its ticks can move and still fit. Not at all if free-running cameras need them evenly spaced.
  Duration earliest{};
  Duration latest{};
  Duration utmost_earliest{};  // the same for those that are surely genlocked, whatever it does to the others
  Duration utmost_latest{};
  Duration even_room = kHalfWindow;  // how far they can move before the others need a fifth group
  // Where an undeclared party's sure members fit, whatever it does to the others.
  Duration sure_earliest = -Duration::max();
  Duration sure_latest = Duration::max();
  Duration spare{};  // how much every sure member's usual bound may grow before one misses the tick
  Duration spare_in_house{};
  Genlock basis = Genlock::undeclared;
  BeatFindings findings;
  std::optional<int> anchored_level;
  size_t members = 0;
  size_t undeclared_outsiders = 0;
  bool tick_holds_all = true;    // that were fitted, at their usual bounds
  bool majority = false;         // the party is most of its family
  bool credible = false;         // it is not just free-running cameras that keep step by chance
  bool on_house = false;         // its exposures coincide with those of another family's party
  bool settled = false;          // its rate has been measured
  bool someone_missing = false;  // a camera fell silent lately, so its agent may be cut off

  int64_t doubt_grade() const { return path_doubt / 200us; }  // so that noise does not decide between equals
  bool runs_free() const { return basis == Genlock::free_running; }
  bool can_move() const { return earliest < latest; }
  void leave_room_for_outsider(const Camera& camera);
};

struct PartyTerms {
  bool by_declaration = false;  // declared cameras say where the truth is, and their room comes first
  bool has_strangers = false;   // there are other families
};

// Of the family's cameras that keep step with `head`.
Fit fit_party(const Camera& head, std::span<const Camera> family, PartyTerms terms);

}  // namespace framealign::beat
