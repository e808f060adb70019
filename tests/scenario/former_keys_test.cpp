#include <gtest/gtest.h>

#include "testbed/scenario/scenario.h"

namespace framealign {
namespace {

TEST(FormerKeys, PlainClientsOfNodesBecomeClientsOfGateways) {
  const auto scenario =
      parse_scenario("machines = [{}]\noutputs = [{through_node = true}, {one_link = true}, {}]", "old");
  ASSERT_TRUE(scenario.has_value()) << scenario.error();
  EXPECT_TRUE(scenario->outputs.at(0).through_gateway);
  EXPECT_TRUE(scenario->outputs.at(1).through_gateway);
  EXPECT_FALSE(scenario->outputs.at(2).through_gateway);
}

}  // namespace
}  // namespace framealign
