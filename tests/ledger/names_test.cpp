#include <gtest/gtest.h>

#include "base/core/camera_choice.h"
#include "playout/complete/camera_merge.h"

namespace framealign {
namespace {

TEST(CompleteOutputsNames, OneThatLooksLikeAPatternIsListedAndHeldAlone) {
  const MergeRules rules;
  const CameraMerge camera({.camera = "stage*", .windows = {{ClusterTime(1h)}}}, 0, rules);
  LedgerQuery query;
  camera.add_to(query);
  Hold hold;
  camera.add_to(hold);
  for (const CameraChoice& choice : {CameraChoice(query.cameras), CameraChoice(hold.cameras)}) {
    EXPECT_TRUE(choice.includes("stage*"));
    EXPECT_FALSE(choice.includes("stage-left"));
  }
}

}  // namespace
}  // namespace framealign
