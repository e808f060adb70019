#include <gtest/gtest.h>

#include "apps/status/render/site.h"

namespace framealign {
namespace {

TEST(Readiness, ANodeIsNotReadyBecauseAnotherOfItsNameIs) {
  const Address listed{"first", 7400};
  const auto readiness_at = [&](const Address& own) {
    Site site("a", std::nullopt, own);
    site.show({.nodes = {{.name = "a", .address = listed, .state = NodeState::up}}});
    return site.answer({.path = "/readyz"}).status;
  };
  EXPECT_EQ(readiness_at(listed), 200);
  EXPECT_EQ(readiness_at({"clone", 7400}), 503);
}

}  // namespace
}  // namespace framealign
