#include "apps/status/diagnose/networks.h"

#include <gmock/gmock.h>

#include "status/made_up_show.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MadeUpShow show_with_second_addresses(size_t nodes = 3) {
  MadeUpShow show;
  for (NodeReport& node : show.nodes) {
    node.votes.names_second_addresses = true;
    for (Member& member : std::span(node.view.members).first(nodes))
      member.second_address = {"10.1.0.1", member.address.port};
  }
  return show;
}

std::vector<std::string> reasons_against(MadeUpShow show) {
  std::vector<std::string> reasons;
  for (const Finding& finding : check_preshow(show.step(2), {}))
    reasons.insert(reasons.end(), finding.reasons.begin(), finding.reasons.end());
  return reasons;
}

TEST(Networks, TwoThatWorkPass) { EXPECT_THAT(reasons_against(show_with_second_addresses()), IsEmpty()); }

TEST(Networks, OneThatIsDownIsOneProblem) {
  MadeUpShow show = show_with_second_addresses();
  for (NodeReport& node : show.nodes) node.networks.note_silent(1, 3s);
  for (AgentReport& agent : show.agents) agent.process.networks.note_silent(1, 3s);
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("the second network is down")));
}

TEST(Networks, EachHostThatHasOnlyOneIsNamed) {
  MadeUpShow show = show_with_second_addresses(2);
  show.agents[0].process.networks.note_silent(0, 3s);
  show.agents[1].process.networks.shared_interface = "eth0";
  EXPECT_THAT(reasons_against(show), testing::UnorderedElementsAre(
                                         HasSubstr("pc-0 has only one network, since it reaches no node by the first"),
                                         HasSubstr("pc-1 has only one network, since it reaches both by eth0"),
                                         HasSubstr("node node3 has only one network, since it has no second_address")));
}

TEST(Networks, TheSettingsMustNameTheSecond) {
  MadeUpShow show = show_with_second_addresses();
  for (NodeReport& node : show.nodes) node.votes.names_second_addresses = false;
  EXPECT_THAT(reasons_against(show), ElementsAre(HasSubstr("no seat in the settings has a second_address")));
}

}  // namespace
}  // namespace framealign
