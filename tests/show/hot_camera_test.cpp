#include <gtest/gtest.h>

#include "cluster/links/placement.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

TEST(HotCamera, IsServedByNodesThatDoNotHoldItAndOutlastsAHolder) {
  Rig rig;
  for (const char* name : {"fourth", "fifth", "sixth"}) rig.add_node(name);
  Machine& machine = rig.add_machine();
  machine.frame_bytes = 125'000;
  rig.on_air(machine);
  std::vector<const Viewer*> viewers(40);
  std::ranges::generate(viewers, [&] { return &rig.add_viewer({}); });
  rig.world.run_for(8s);
  const auto serves = [](const Rig::Seat& seat) { return seat.node->streams_served() >= 4; };
  EXPECT_GE(std::ranges::count_if(rig.seats, serves), 4);

  const auto holds = [](const Rig::Seat& seat) {
    const NodeReport report = seat.node->report();
    return report.name == rank_members(report.view, "camera").front()->name;
  };
  std::ranges::find_if(rig.seats, holds)->computer->cut_off();
  rig.world.run_for(4s);
  for (const Viewer* viewer : viewers) {
    EXPECT_GT(viewer->frames(), 500U);
    for (const GapReason reason : {GapReason::late, GapReason::missed, GapReason::slow_output, GapReason::shed})
      EXPECT_EQ(viewer->gapped(reason), 0U);
  }
}

}  // namespace
}  // namespace framealign::rig
