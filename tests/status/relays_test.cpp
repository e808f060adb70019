#include "apps/status/diagnose/relays.h"

#include <gmock/gmock.h>

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RelayPair : public testing::Test {
 protected:
  std::vector<std::string> faults() const {
    NodeAnswer answer;
    answer.report.emplace().relays = reports;
    Overview overview;
    overview.relays = relays_in({answer}, answer.received);
    return check_relays(overview).reasons;
  }

  std::vector<RelayReport> reports{
      {.instance = 1, .address = "a:1", .partner = "b:1", .hears_partner = true, .pulls = true, .process = {1min}},
      {.instance = 2, .address = "b:1", .partner = "a:1", .hears_partner = true, .process = {1min}}};
};

TEST_F(RelayPair, OneThatIsSilentFailsTheCheckUntilAnotherTakesItsAddress) {
  reports[0].silence = 10s;
  reports[1].hears_partner = false;
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("at a:1 has been silent")));
  reports.push_back({.instance = 3, .address = "a:1", .partner = "b:1", .hears_partner = true});
  reports[1].hears_partner = true;
  EXPECT_THAT(faults(), IsEmpty());
}

TEST_F(RelayPair, TheCheckTellsAPartnerThatIsUnheardFromOneThatWasStopped) {
  reports[1].hears_partner = false;
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("may cross the line twice")));
  reports[0].process.goodbye = true;
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("has no partner at a:1")));
}

TEST_F(RelayPair, TheCheckNamesCamerasThatTheLineHasNoRoomFor) {
  reports[0].shed = {"wide"};
  EXPECT_THAT(faults(), ElementsAre(HasSubstr("such as wide")));
}

}  // namespace
}  // namespace framealign
