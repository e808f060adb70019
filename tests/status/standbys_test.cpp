#include "apps/status/diagnose/standbys.h"

#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Standbys : public testing::Test {
 protected:
  Standbys() {
    spare.cameras = {first.cameras.front()};
    spare.cameras.front().is_standby = spare.cameras.front().stands_by = true;
    spare.standby_for = {"stage-0"};
    show.step(5);
  }

  MadeUpShow show;
  AgentReport& first = show.agents[0];
  AgentReport& spare = show.agents[1];
};

TEST_F(Standbys, OneThatIsReadyIsNoProblemAndDoesNotHideTheFirst) {
  const Overview overview = show.step();
  EXPECT_THAT(overview.problems, IsEmpty());
  EXPECT_EQ(overview.cameras.front().machine, "pc-0");
  EXPECT_EQ(check_preshow(overview, {}).back().summary, "1 of 1 could take over");
}

TEST_F(Standbys, CheckFailsOneWhoseEncoderHasEndedOrWhoseMachineIsSilent) {
  spare.cameras.clear();
  show.step(4);
  EXPECT_THAT(check_standbys(show.first_look()).reasons, ElementsAre(HasSubstr("on pc-1 sends no frames")));
  spare.silence = 1s;
  EXPECT_THAT(show.step(4).problems,
              Contains(says("stage-0 has no source to fall back on: the one on pc-1 is silent")));
}

TEST_F(Standbys, AfterAChangeTheCameraIsOnAirAndStatusSaysHowToGoBack) {
  std::swap(first.cameras.front().stands_by, spare.cameras.front().stands_by);
  const Overview overview = show.step(4);
  EXPECT_EQ(overview.cameras.front().machine, "pc-1");
  EXPECT_EQ(overview.cameras.front().state, CameraAirState::on_air);
  EXPECT_THAT(overview.problems, ElementsAre(says("`framealign on-air pc-0`")));
  EXPECT_THAT(check_standbys(overview).reasons, IsEmpty());
}

TEST_F(Standbys, OneThatIsRetiredIsForgotten) {
  spare.cameras.clear();
  spare.standby_for.clear();
  EXPECT_THAT(show.step(5).standbys, IsEmpty());
}

}  // namespace
}  // namespace framealign
