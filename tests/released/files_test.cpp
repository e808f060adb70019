// Files that a release's own programs wrote, as its gateway and a complete output stopped in the middle of a show.
#include "platform/access/files.h"

#include <gmock/gmock.h>

#include "apps/show/supervisor.h"
#include "io/harness.h"
#include "media/out/record/record_state.h"
#include "playout/output/cursor.h"
#include "support/checkout.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::Field;
using testing::must;

fs::path folder() { return in_checkout("tests/released/e21027e4"); }
std::string contents_of(const std::string& name) { return must(read_file(folder() / name)); }
auto named(const std::string& name) { return Field(&show::Task::name, name); }

TEST(ReleasedFiles, APlanHasEveryTaskAndNoStandby) {
  const show::Plan plan = wire::decode<show::Plan>(bytes_of(contents_of("plan"))).value();
  ASSERT_THAT(plan.tasks, ElementsAre(named("crane-1"), named("crane-2"), named("iso"), named("second")));
  EXPECT_EQ(plan.tasks[1].machine, "pc-2");
  EXPECT_EQ(plan.tasks[3].place, "other");
  EXPECT_THAT(plan.finishing_machines, ElementsAre("booth"));
  EXPECT_TRUE(plan.standbys.empty());
}

TEST(ReleasedFiles, AGatewayRemembersItsUnfinishedRecordings) {
  const testing::TempFolder state;
  must(write_private_file(state / "takes", contents_of("takes"), IfExists::replace));
  const auto host = must(RealHost::create({}));
  show::RealShell shell(*host);
  show::ShowHolds holds(*host, "truck");
  show::Supervisor supervisor(shell, holds, {.takes = state / "takes"});
  const std::vector<show::Task> takes = supervisor.unfinished();
  ASSERT_THAT(takes, ElementsAre(named("iso"), named("second")));
  EXPECT_THAT(show::cameras_of(takes[1]), ElementsAre("c*"));
}

TEST(ReleasedFiles, ACursorKeepsItsPlace) {
  const std::string saved = contents_of("cursor");
  const Cursor cursor = must(decode_cursor(bytes_of(saved)));
  EXPECT_EQ(cursor.next_group, 732);
  EXPECT_EQ(cursor.era, 369);
  EXPECT_EQ(to_ns(cursor.last_instant), 1799559615724331377);
  EXPECT_THAT(cursor.tracks, ElementsAre(Field(&TrackState::camera, "cam")));
  EXPECT_NE(cursor.hold, 0);
}

TEST(ReleasedFiles, ARecordingKnowsItsFileAndItsHold) {
  const media::Checkpoint state = must(media::peek_at_checkpoint(folder())).value();
  EXPECT_EQ(state.hold, show::hold_id_of(wire::decode<show::Plan>(bytes_of(contents_of("plan")))->tasks.at(2)));
  EXPECT_TRUE(state.is_a_shows);
  EXPECT_FALSE(state.keeps_archive);
  ASSERT_THAT(state.cameras, ElementsAre(Field(&media::CameraState::name, "cam")));
  EXPECT_EQ(state.cameras[0].reels.at(0).file.bytes, 104846);
}

}  // namespace
}  // namespace framealign
