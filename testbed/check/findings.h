#pragma once

#include <array>
#include <bit>
#include <map>

#include "testbed/check/faults.h"
#include "testbed/check/verdict.h"

namespace framealign::checking {

// Counts durations in buckets that are about 3% wide.
class Histogram {
 public:
  void add(Duration value) {
    const auto ns = static_cast<uint64_t>(std::max(value, 0ns).count());
    const unsigned shift = std::bit_width(ns | kSteps) - std::bit_width(kSteps);
    ++counts_.at((shift * kSteps) + (ns >> shift));
    ++total_;
    worst_ = std::max(worst_, value);
  }

  Duration worst() const { return worst_; }
  // Never less than the true quantile.
  Duration quantile(double share) const {
    uint64_t seen = 0;
    for (uint64_t bucket = 0; bucket < counts_.size(); ++bucket) {
      seen += counts_.at(bucket);
      if (static_cast<double>(seen) < share * static_cast<double>(total_)) continue;
      const uint64_t shift = std::max(bucket / kSteps, uint64_t{1}) - 1;
      return std::min(worst_, Duration((bucket - (shift * kSteps) + 1) << shift));
    }
    return worst_;
  }

 private:
  static constexpr uint64_t kSteps = 32;
  std::array<uint64_t, 64 * kSteps> counts_{};
  uint64_t total_ = 0;
  Duration worst_{};
};

// What the parts of the checker know in common, and where they put what they find.
struct Landmark {  // a released frame, which ties cluster time to true time
  ClusterTime instant{};
  TrueTime captured{};
  TrueTime received{};
};

struct Findings {
  static constexpr size_t kDetailsPerBreach = 4;

  explicit Findings(const RunInfo& run_info, Duration error)
      : run(run_info), faults(run_info), reference_error(error) {}

  template <class... Args>
  void report(Breach breach, TrueTime when, fmt::format_string<Args...> format, Args&&... args) {
    count(breach);
    explain(breach, when, format, std::forward<Args>(args)...);
  }
  template <class... Args>
  void explain(Breach breach, TrueTime when, fmt::format_string<Args...> format, Args&&... args) {
    if (details.at(static_cast<size_t>(breach))++ >= kDetailsPerBreach) return;
    verdict.violations.push_back({breach, when - run.start, fmt::format(format, std::forward<Args>(args)...)});
  }

  void count(Breach breach) { ++verdict.counts.at(static_cast<size_t>(breach)); }
  Figures& figures() { return verdict.figures; }
  double seconds(TrueTime time) const { return to_seconds(time - run.start); }

  const RunInfo& run;
  Faults faults;
  Duration reference_error;
  TrueTime now{};
  std::optional<Landmark> landmark;  // the latest of any live output
  Verdict verdict;
  Histogram lateness;
  Histogram ack_latency;
  std::array<uint64_t, kBreachNames.size()> details{};

  // Reasons that are true only if a process lacked CPU, which is known at the end.
  struct Doubted {
    uint64_t frames = 0;
    TrueTime first_due{};
    std::string first;
  };
  using OutputOrNodes = std::optional<uint32_t>;
  std::map<std::pair<OutputOrNodes, int64_t>, Doubted> doubted;  // by the second in which they fell due
};

inline void raise_to(Duration& worst, Duration value) { worst = std::max(worst, value); }

inline void tally(Share& share, bool counts) {
  ++share.whole;
  if (counts) ++share.part;
}

}  // namespace framealign::checking
