#include "apps/status/diagnose/racks.h"

#include <gmock/gmock.h>

#include "apps/status/render/render.h"
#include "status/made_up_show.h"

namespace framealign {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

// A node on a host of its own for each letter, which names its rack. The first three have the seats.
MadeUpShow show_in(std::string_view racks, size_t machines = 2) {
  MadeUpShow show(machines);
  NodeReport node = show.nodes.front();
  node.view.members.clear();
  for (size_t index = 0; index < racks.size(); ++index) {
    node.view.members.push_back({.name = fmt::format("node{}", index + 1),
                                 .address = {fmt::format("10.0.0.{}", index + 1), 7400},
                                 .rack = std::string(racks[index] == ' ' ? 0 : 1, racks[index])});
  }
  show.nodes.clear();
  for (const Member& member : node.view.members) show.nodes.emplace_back(node).name = member.name;
  return show;
}

std::vector<std::string> reasons_against(MadeUpShow show) {
  std::vector<std::string> reasons;
  for (const Finding& finding : check_preshow(show.step(2), {}))
    reasons.insert(reasons.end(), finding.reasons.begin(), finding.reasons.end());
  return reasons;
}

TEST(Racks, ThreePassWithNoWarning) {
  EXPECT_THAT(reasons_against(show_in("xyzxyz")), IsEmpty());
  EXPECT_THAT(check_racks(show_in("xyzxyz").step(2)).warnings, IsEmpty());
}

TEST(Keepsakes, CheckWarnsOfANodeThatHasNone) {
  MadeUpShow show = show_in("xyz");
  show.nodes[1].lacks_keepsake = true;
  EXPECT_THAT(check_preshow(show.step(2), {}).front().warnings, ElementsAre(HasSubstr("node node2 has no keepsake")));
}

TEST(Racks, ASingleHostWarnsAndPasses) {
  const Overview overview = MadeUpShow().step(2);
  EXPECT_THAT(check_racks(overview).reasons, IsEmpty());
  EXPECT_THAT(check_racks(overview).warnings, ElementsAre(HasSubstr("all nodes are on one host")));
  EXPECT_THAT(render_text(overview, false), HasSubstr("all nodes are on one host"));
}

TEST(Racks, OneWithAMajorityOfTheSeatsFails) {
  EXPECT_THAT(reasons_against(show_in("xxyxyy")), ElementsAre(HasSubstr("rack x has a majority of the seats")));
  EXPECT_THAT(reasons_against(show_in("xxx")), ElementsAre(HasSubstr("rack x has a majority of the seats")));
}

// The nodes of rack z are arbiters.
MadeUpShow show_with_arbiters(std::string_view racks, size_t machines = 2) {
  MadeUpShow show = show_in(racks, machines);
  for (NodeReport& node : show.nodes) {
    for (Member& member : node.view.members) member.is_arbiter = member.rack == "z";
  }
  return show;
}

TEST(Buildings, TwoPassWithAnArbiter) { EXPECT_THAT(reasons_against(show_with_arbiters("xyzxy")), IsEmpty()); }

TEST(Buildings, EachNeedsTwoNodesThatStoreFrames) {
  EXPECT_THAT(reasons_against(show_with_arbiters("xyzx")),
              ElementsAre(HasSubstr("without rack x, nothing could be saved twice")));
}

TEST(Buildings, SomeSeatThatIsLeftMustBeAbleToConduct) {
  MadeUpShow show = show_with_arbiters("xzzxyy");
  EXPECT_THAT(reasons_against(show), Contains(HasSubstr("without rack x, only arbiters would have seats")));
}

TEST(Buildings, EachMustCarryTheWholeShowTwice) {
  MadeUpShow show = show_with_arbiters("xyzxy", 60);
  for (NodeReport& node : show.nodes) node.capacity.disk = node.name == "node3" ? 1 : 290'000'000;
  EXPECT_THAT(reasons_against(show), testing::AllOf(testing::SizeIs(4), testing::Each(HasSubstr("needs 240 MB/s"))));
}

TEST(Racks, OneWithEverySeatOfTheSettingsFails) {
  MadeUpShow show = show_in("xyzxxyz");
  show.nodes[1].votes.configured = {"node1", "node4", "node5"};
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("the settings name only seats in rack x")));
}

TEST(Racks, ARetiredSeatInTheSettingsWarns) {
  MadeUpShow show = show_in("xyzxyz");
  show.nodes[1].votes.configured = {"node0", "node1", "node2"};
  EXPECT_THAT(check_racks(show.step(2)).warnings, ElementsAre(HasSubstr("a seat to the retired node0")));
}

TEST(Racks, TheOthersMustCarryTheShow) {
  const auto with_slow_disks = [](MadeUpShow show) {
    for (NodeReport& node : show.nodes) node.capacity.disk = 200'000'000;
    return show;
  };
  EXPECT_THAT(reasons_against(with_slow_disks(show_in("      ", 60))), IsEmpty());
  EXPECT_THAT(reasons_against(with_slow_disks(show_in("xyzxxx", 60))),
              ElementsAre(HasSubstr("with one rack down, node node2 needs 240 MB/s"),
                          HasSubstr("with one rack down, node node3 needs 240 MB/s")));
}

TEST(Racks, OneWhoseNodesAreAllDownIsNamed) {
  MadeUpShow show = show_in("xyzxyz");
  show.step(2);
  const auto names_the_rack = Contains(Field(&Problem::what, "rack z is down, with node3, node6 and 1 of the 3 seats"));
  show.dead_node = "node3";
  EXPECT_THAT(show.step().problems, testing::Not(names_the_rack));
  show.nodes.pop_back();
  EXPECT_THAT(show.step().problems, names_the_rack);
}

TEST(Racks, StatusAndCheckSayThatOnlyOneIsLeft) {
  MadeUpShow show = show_in("xyzx");
  show.nodes[1].store.saving = show.nodes[2].store.saving = false;
  EXPECT_THAT(show.step(2).problems, Contains(Field(&Problem::cause, "one_domain")));
  EXPECT_THAT(reasons_against(show), Contains(HasSubstr("frames are saved on two disks in rack x")));
}

}  // namespace
}  // namespace framealign
