#include "agent/capture/house_time.h"

#include <algorithm>

#include "time/beat/sharing.h"
#include "time/clock/time_of_day.h"

namespace framealign {

HouseTime house_time_for(const AskHouseTime& question, const IntakeContext& context) {
  const MachineTime now = context.host.now();
  HouseTime house{.at = now, .is_served = context.serves_time, .rate = question.rate};
  if (const auto reading = context.clock.at(now))
    house.day = time_of_day(context.view, reading->estimate, reading->era).value_or(WallTime{});

  const MachineTime near = std::clamp(question.near, now - kLongestHindsight, now);
  const auto reading = context.clock.at(near);
  if (!reading || !plausible_rate(question.rate)) return house;
  const View& view = context.era_views.of(reading->era);
  const beat::Tempo tempo = beat::tempo_of(question.rate);
  const Beat* beat = beat::find_beat(view, tempo.family);
  const Sharing sharing = beat::sharing_at(view, tempo.family, reading->estimate);
  const beat::Stretch stretch = beat::stretch_at(beat, tempo.family, reading->estimate);
  house.has_beat = stretch.fitted;
  if (!stretch.fitted || !sharing.is_anchored) return house;
  // A camera that is slower than the anchored ones may expose with any of their ticks.
  const int level = std::clamp<int>(sharing.anchored_level, tempo.level, std::max(tempo.level, 0));
  const ClusterTime tick =
      beat::time_at(stretch.segment, beat::nearest_step(stretch.segment, reading->estimate, level));
  house.tick = near + (tick - reading->estimate);
  house.tick_spacing = beat::spacing_at(tempo.family, level);
  house.tick_error = sharing.doubt;
  return house;
}

}  // namespace framealign
