#pragma once

#include <array>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/toml_reader/table_reader.h"

// Network and clock conditions for the estimator, and what it must achieve in each.
namespace framealign::study {

enum class Congested : uint8_t { neither, up, down, both, alternating };
// Each has a mean of half the queue's size.
enum class QueueShape : uint8_t { uniform, exponential, pareto, bell };

struct Target {
  double error_ms = 4;    // the worst true error while certified
  double on_share = 0;    // of the time certified, over all seeds; 1 means without a single lapse
  bool in_bound = false;  // the truth never leaves a certified bound
  double wrong_s = 0;     // how long an error over `error_ms` may last, where no probe can have shown it yet
};

// Both clocks are within 200 ppm and wander by 1 ppm. Each packet gets some noise, and 2% get up to 3 ms more.
struct Condition {
  std::string name;
  double clean_s = 300;       // before the trouble, and not scored
  double trouble_from_s = 0;  // when the queues come and go
  double trouble_until_s = std::numeric_limits<double>::infinity();
  double scored_s = 3600;

  NumberRange round_trip_ms{0.2, 0.2};
  double asymmetry_ms = 0;  // drawn up to this, of either sign
  std::optional<double> declared_ms;

  double noise_ms = 0.02;
  std::array<double, 2> jitter_ms{};  // of `shape`, up and down, from the very start

  Congested congested = Congested::neither;
  NumberRange down_during_s{0, std::numeric_limits<double>::infinity()};  // limits the downlink's congestion
  NumberRange floor_ms{8, 30};
  NumberRange queue_ms{20, 80};
  QueueShape shape = QueueShape::uniform;
  double clean_share = 0;
  double loss = 0;
  NumberRange floor_moves_s{0, 0};  // each floor moves at intervals of its own, to a fresh draw,
  double walk_ms = 0;               // or else gliding by up to this much
  double up_creep_ppm = 0;
  double down_creep_ppm = 0;

  double change_ppm = 0;  // this and the step are of either sign
  double change_at_s = 60;
  double change_for_s = 60;
  double step_ms = 0;     // ten minutes in
  bool handover = false;  // one minute in, with two silent seconds and a longer path afterwards

  std::optional<Target> target = Target{};  // empty: no probe could tell this from a healthy condition
};

std::vector<Condition> all_conditions();
Condition condition_named(std::string_view name);

}  // namespace framealign::study
