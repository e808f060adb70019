// The files of a camera that has a standby.
#include <gmock/gmock.h>

#include "base/files/descriptor.h"
#include "io/harness.h"
#include "media/out/record/air_splice.h"
#include "media/out/record/recording.h"
#include "shoot.h"
#include "testbed/world/world.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace shooting;
using ::testing::ElementsAre;
using ::testing::Pair;

// Of a run that began with that exposure, at 25 fps. Each keyframe is followed by bundles of that size.
Handed picture(Shoot& shoot, RunId run, uint64_t began, uint64_t index, bool on_air, uint64_t bundle = 1) {
  static const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
  const uint64_t offset = index == 0 ? 0 : (index - 1) % bundle;
  const uint64_t seq = index == 0 ? 0 : index - offset + ((offset + bundle - 1) % bundle);
  const auto time_of = [&](uint64_t place) { return static_cast<int64_t>(began + place) * 40ms; };
  shoot.run = run;
  EntryHeader header = shoot.header_at(time_of(seq), index, static_cast<uint32_t>(Codec::h264), shoot.rate);
  header.seq = seq;
  header.key = index == 0;
  header.bundle_offset = static_cast<uint8_t>(offset);
  header.bundle_size = static_cast<uint8_t>(index == 0 ? 1 : bundle);
  header.bundle_time = kStart + time_of(index - offset);
  return {.log = "cam", .source = run, .entry = {header, bytes}, .follows_on = index > 0, .on_air = on_air};
}

TEST(AirSplice, LeavesASourceAtTheLastWholeBundleBeforeTheChange) {
  for (const auto& [change, kept] : {std::pair<uint64_t, int64_t>(10, 10), {11, 10}, {12, 10}, {13, 13}, {30, 22}}) {
    Shoot shoot;
    AirSplice splice;
    for (uint64_t index = 0; index < change; ++index) splice.take(1, picture(shoot, 2, 0, index, false));
    for (uint64_t index = 0; index < 22; ++index) splice.take(0, picture(shoot, 1, 0, index, true, 3));
    std::vector<Handed> aired = splice.release_before(kStart + static_cast<int64_t>(change) * 40ms);
    for (uint64_t index = 0; index < 10; ++index) splice.take(1, picture(shoot, 3, change, index, true));
    std::ranges::move(splice.release_before(ClusterTime::max()), std::back_inserter(aired));
    EXPECT_EQ(std::ranges::count(aired, 1, &Handed::source), kept) << change;
    EXPECT_EQ(std::ranges::count(aired, 3, &Handed::source), 10);
    EXPECT_EQ(std::ranges::count(aired, false, &Handed::follows_on), 2);
    EXPECT_TRUE(std::ranges::is_sorted(aired, {}, &Handed::source));
    EXPECT_EQ(splice.has_all_of(0), kept == 22);
    EXPECT_FALSE(splice.has_all_of(1));
  }
}

TEST(TwoSources, TheOneOnAirGetsTheFirstFileThoughItComesLaterAndRowsFollowEachChange) {
  sim::World world;
  sim::Process& host = world.add_computer("recorder").start_process();
  Shoot shoot;
  const TempFolder folder;
  Checkpoint state{.start = kStart};
  std::optional<Recording> recording;
  const auto restart = [&] { must(recording.emplace(host, shoot.view, Destination{folder / ""}, state).open("cam")); };
  const auto write = [&](size_t reel, RunId run, uint64_t began, bool on_air, Duration through) {
    for (uint64_t index = 0; index < 50; ++index)
      recording->take("cam", reel, picture(shoot, run, began, index, on_air));
    std::array cuts{Sink::Cut{"cam", std::vector(2, kStart + through)}};
    must(recording->write(cuts, false));
  };
  restart();
  write(0, 1, 0, false, 2s);
  write(1, 2, 0, true, 4s);
  restart();
  write(0, 3, 50, true, 1min);
  write(1, 4, 50, false, 1min);
  EXPECT_THAT(on_air::parse(must(read_file(folder / "on-air.tsv"))),
              ElementsAre(Pair("cam.2.mp4", ElementsAre(Pair(0, false), Pair(50, true))),
                          Pair("cam.mp4", ElementsAre(Pair(50, false)))));
}

}  // namespace
}  // namespace framealign::media
