#include "media/timing/exposure_picker.h"

#include "media/timing/cadence.h"
#include "media/timing/sei_stamper.h"

namespace framealign::media {
namespace {

constexpr std::string_view kNoBeatYet =
    "the cluster has no beat yet, which could give the timecode's exposures their phase";
constexpr std::string_view kBetweenExposures =
    "the timecode may be of either of two exposures of the genlocked cameras; move it toward its own with --offset-ms, "
    "or give the encoder a better clock and lower --clock-error-ms";

}  // namespace

void pick_exposure(Captured& labelled, const HouseTime& house, Duration period) {
  if (!labelled.doubt.empty() || labelled.assumption == kUnknownJam) return;
  if (!house.has_beat) {
    labelled.error += period / 2;
    labelled.assumption = kNoBeatYet;
    return;
  }
  if (house.tick_spacing <= 0ns) return;
  const MachineTime tick =
      house.tick + house.tick_spacing * nearest_periods(labelled.time - house.tick, house.tick_spacing);
  const Duration carried = from_seconds(std::abs(to_seconds(tick - house.tick)) * kMostCrystalError);
  if (std::chrono::abs(labelled.time - tick) + labelled.error >= house.tick_spacing / 2) {
    labelled.doubt = kBetweenExposures;
    return;
  }
  const bool was_only_rough = labelled.assumption == kRoughEncoderClock;
  labelled = {
      .time = tick, .error = house.tick_error + carried, .assumption = was_only_rough ? "" : labelled.assumption};
}

}  // namespace framealign::media
