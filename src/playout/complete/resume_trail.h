#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "playout/complete/patience.h"

namespace framealign {

// Where an output has lately stood in one camera's runs. Its program may resume from any of those places, and one that
// catches up passes minutes of frames between two stores of its cursor.
class ResumeTrail {
 public:
  static constexpr Duration kOldestCursor = 20s;  // of the output's own running time

  void note_leaving(Position place, Patience::Mark now) {
    while (!stages_.empty() && stages_.front().is_too_old(now)) stages_.pop_front();
    if (stages_.empty() || now >= stages_.back().until) stages_.push_back({now + kStage});
    uint64_t& first = stages_.back().places.try_emplace(place.run, place.index).first->second;
    first = std::min(first, place.index);
  }

  std::vector<Position> earliest_places(Patience::Mark now) const {
    std::vector<Position> places;
    for (const Stage& stage : stages_) {
      if (stage.is_too_old(now)) continue;
      for (const auto& [run, index] : stage.places) places.push_back({run, index});
    }
    std::ranges::sort(places);
    places.erase(std::ranges::unique(places, {}, &Position::run).begin(), places.end());
    return places;
  }

 private:
  static constexpr Duration kStage = 2s;
  struct Stage {
    Patience::Mark until{};
    std::map<RunId, uint64_t> places;

    bool is_too_old(Patience::Mark now) const { return until + kOldestCursor < now; }
  };

  std::deque<Stage> stages_;
};

}  // namespace framealign
