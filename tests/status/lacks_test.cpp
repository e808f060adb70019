#include <gmock/gmock.h>

#include "apps/status/paths.h"
#include "apps/status/preshow.h"
#include "status/made_up_show.h"
#include "status/says.h"

// What must not look well.
namespace framealign {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST(Lacks, ARecordingsHolesAreAProblemUntilDismissedButDoNotFailTheCheck) {
  MadeUpShow show;
  OutputReport& take = show.add_output("iso");
  take.complete = true;
  take.holes = {{"stage-0", 360}, {"stage-1", 4}};
  const Overview overview = show.step(2);
  EXPECT_THAT(overview.problems, ElementsAre(says("the recording of iso lacks 364 pictures of stage-0")));
  EXPECT_THAT(check_preshow(overview, {}), Each(Field(&Finding::reasons, IsEmpty())));
  show.dismiss({"iso"});
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST(Lacks, AMachineWhoseEncodersAllBufferIsNamed) {
  MadeUpShow show;
  for (CameraReport& camera : show.agents[1].cameras) camera.worst_age = camera.usual_age = 2s;
  const Overview overview = show.step(2);
  ASSERT_THAT(overview.problems, ElementsAre(says("buffers 2 s on pc-1")));
  EXPECT_THAT(overview.problems[0].concerns, Contains(std::pair(Subject::machine, "pc-1")));
}

// The table of docs/networks.md, whose encoders take 10 ms.
TEST(Lacks, TheRuleForLossAsksForNoLessThanWasMeasured) {
  const std::map<int, std::array<int, 3>> delays{
      {1, {60, 60, 100}}, {20, {120, 160, 200}}, {60, {200, 250, 300}}, {100, {200, 300, 500}}};
  const std::array<uint32_t, 3> losses{1'000, 10'000, 50'000};
  for (const auto& [round_trip, needed] : delays) {
    for (size_t place = 0; place < losses.size(); ++place)
      EXPECT_GE(time_to_cross({.round_trip = 1ms * round_trip, .loss_ppm = losses[place]}) + 10ms, 1ms * needed[place]);
  }
}

}  // namespace
}  // namespace framealign
