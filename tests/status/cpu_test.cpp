#include <gmock/gmock.h>

#include <algorithm>

#include "status/made_up_show.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ShortOfCpuAlarm, SoundsOnceSavingIsPutOff) {
  MadeUpShow show(4);
  const auto alarms_at = [&](Relief relief, uint32_t streams_left_out) {
    show.nodes[0].store.relief = relief;
    show.nodes[0].store.streams_left_out = streams_left_out;
    std::vector<std::string> alarms;
    const Overview overview = show.step(2);
    std::ranges::transform(overview.problems, std::back_inserter(alarms), &Problem::text);
    return alarms;
  };
  EXPECT_THAT(alarms_at(Relief::backlogs, 0), IsEmpty());
  EXPECT_THAT(alarms_at(Relief::saving, 0), ElementsAre(HasSubstr("put off saving;")));
  EXPECT_THAT(alarms_at(Relief::cameras, 7), ElementsAre(HasSubstr("leaves out 7 of the live streams")));
}

}  // namespace
}  // namespace framealign
