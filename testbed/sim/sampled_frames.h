#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/wire/entry.h"
#include "testbed/check/rows.h"

namespace framealign::sim {

// Every tenth of each camera's recent frames, for checks that only the simulator can make.
class SampledFrames {
 public:
  struct Sample {
    uint64_t index = 0;
    TrueTime captured{};
    TrueTime saved_at = TrueTime::max();
    std::optional<WallTime> time_of_day;  // as first released
  };
  using BySeq = std::map<Position, Sample>;

  SampledFrames(size_t cameras, Duration kept) : cameras_(cameras), kept_(kept) {}

  void take(const CaptureBatch& batch);
  BySeq& of(uint32_t camera) { return cameras_.at(camera); }

 private:
  std::vector<BySeq> cameras_;
  Duration kept_;
};

}  // namespace framealign::sim
