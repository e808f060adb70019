#include "playout/complete/merge_front.h"

#include <algorithm>

#include "playout/output/timing.h"

namespace framealign {

void MergeFront::follow_encoder(const Patience& patience) {
  if (!runs_.lanes().empty() && runs_.lanes().front().supply.awaits_encoder()) {
    handover_ = Handover{runs_.lanes().front().place.run, runs_.lanes().front().supply.sure_reach(), patience.mark()};
  } else if (handover_ && (patience.mark() - handover_->last_open >= kEncoderAllowance ||
                           (!runs_.lanes().empty() && runs_.lanes().front().place.run > handover_->run))) {
    handover_.reset();
  }
}

// How far some run leaves no room for another that is unknown.
ClusterTime MergeFront::cover() const {
  ClusterTime cover{};
  for (const Lane& lane : runs_.lanes()) {
    const std::deque<Step>& steps = lane.supply.steps();
    const bool is_about_to = !steps.empty() && steps.front().entry != nullptr &&
                             steps.front().entry->header.is_placed() &&
                             steps.front().time <= rules_.sealed + Lane::kNextToOutput;
    // A standby has frames all along, but they are worth nothing before its next keyframe.
    const bool has_a_picture =
        lane.place.on_air || choice_.is_playing(lane) || (is_about_to && steps.front().entry->header.key);
    // Its time is in doubt for now, but it still supersedes any run of lower rank.
    const bool goes_on = lane.place.on_air && lane.place.first_time != ClusterTime{} &&
                         lane.era == rules_.present_era && lane.is_giving();
    if (has_a_picture && (lane.covers() || goes_on || is_about_to)) cover = std::max(cover, lane.supply.reach());
  }
  return cover;
}

ClusterTime MergeFront::watermark() const {
  ClusterTime next_run_after = rules_.unknown_runs_after;
  if (handover_) {
    ClusterTime reach = std::max({handover_->reach, choice_.covered_through(), rules_.floor});
    for (const Lane& lane : runs_.lanes())
      reach = std::max(reach, lane.supply.awaits_encoder() ? lane.reach() : lane.supply.reach());
    next_run_after = std::min(next_run_after, reach);
  }
  ClusterTime watermark = std::max(next_run_after, cover());
  ClusterTime covered{};
  for (const Lane& lane : runs_.lanes()) {
    // A run with no frame yet is not expected to overlap another.
    const bool is_empty = lane.supply.awaits_encoder() && lane.supply.listed().entries == 0;
    watermark = std::min(watermark, std::max(lane.reach(), is_empty ? cover() : covered));
    if (choice_.is_inside_bundle(lane) ||
        (choice_.is_playing(lane) && lane.is_of_another_machine_than(runs_.lanes().front().place.machine)))
      watermark = std::min(watermark, lane.reach());
    // Its first frame may be of the same exposure as the other source's next.
    const Stretch* obstacle = lane.supply.obstacle();
    if (lane.place.seq == 0 && lane.supply.steps().empty() && obstacle != nullptr &&
        obstacle->standing == Standing::held && lane.is_of_another_machine_than(choice_.given_by()))
      watermark = std::min(watermark, std::max(lane.reach() - Lane::kNextToOutput, covered));
    if (lane.covers()) covered = std::max(covered, lane.supply.reach());
  }
  return watermark;
}

}  // namespace framealign
