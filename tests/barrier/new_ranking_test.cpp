#include <gmock/gmock.h>

#include "playout/barrier/supply/camera_budget.h"

namespace framealign {
namespace {

std::vector<bool> shed_after_sharing_again(std::vector<CameraBudget::Camera> cameras) {
  CameraBudget::share_again(cameras);
  std::vector<bool> shed;
  shed.reserve(cameras.size());
  for (const CameraBudget::Camera& camera : cameras) shed.push_back(camera.shed);
  return shed;
}

TEST(NewRanking, AShedCameraThatNowComesFirstTakesTheRoomOfTheLast) {
  EXPECT_THAT(shed_after_sharing_again({{.rate = 1.02e6, .shed = true}, {.rate = 1e6}, {.rate = 1e6}}),
              testing::ElementsAre(false, false, true));
}

TEST(NewRanking, OneThatIsTooLargeForTheLinkCostsTheOthersNothing) {
  EXPECT_THAT(shed_after_sharing_again({{.rate = 5e6, .shed = true}, {.rate = 1e6}, {.rate = 1e6}}),
              testing::ElementsAre(true, false, false));
}

}  // namespace
}  // namespace framealign
