#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/in/picture_track.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

struct Said {
  std::string doubt;
  std::string assumption;
};

// After 4 s the connection is lost for 9 s.
Said after_reconnection(Duration slower_by, bool stamps_restart, Duration round_trip_grows_by = {}) {
  const auto publisher = must(Publisher::open({.agent = free_address()}));
  IngestOptions options;
  options.camera = "crane";
  options.timing.declared_delay = 100ms;
  StampReader stamps(publisher->host(), false);
  PictureTrack track(*publisher, options, stamps, [](const std::string& /*remark*/) {});
  const MachineTime start = publisher->now();
  const auto play = [&](Duration stamps_from, Duration arrivals_from) {
    for (const made::Frame& frame : made::video(Codec::h264, 120, "keyint=30:bframes=0")) {
      const Duration since = frame.pts * Duration(1s) / kVideoTicksPerSecond;
      must(track.add({.format = static_cast<uint32_t>(Codec::h264),
                      .bytes = frame.bytes,
                      .timing = Timing{.pts = TimelineTime(stamps_from + since)},
                      .arrival = {start + arrivals_from + since},
                      .end = Piece::End::of_frame}));
    }
  };
  options.path.note_connection({20ms});
  play(0s, 0s);
  must(track.end_of_connection());
  must(track.refuse("it does not answer"));
  options.path.note_connection({20ms + round_trip_grows_by});
  play(stamps_restart ? 5s : 13s, 13s + slower_by);
  return {std::string(track.outlet().run()->doubt()), std::string(track.outlet().run()->assumption())};
}

TEST(Reconnection, OverASlowerPathIsDoubtedUnlessTheEncoderHasRestarted) {
  EXPECT_THAT(after_reconnection(40ms, false).doubt, ::testing::HasSubstr("later than they did"));
  EXPECT_EQ(after_reconnection(0ms, false).doubt, "");
  EXPECT_EQ(after_reconnection(40ms, true).doubt, "");
}

TEST(Reconnection, WithFreshStampsAndALongerRoundTripIsOnlyAssumed) {
  const Said longer = after_reconnection(40ms, true, 40ms);
  EXPECT_EQ(longer.doubt, "");
  EXPECT_THAT(longer.assumption, ::testing::HasSubstr("round trip is longer"));
  for (const Duration change : {-10ms, 0ms, 1ms}) EXPECT_EQ(after_reconnection(0ms, true, change).assumption, "");
}

TEST(PathGrowth, AddsAllThatTheRoundTripHasGrownByUntilItIsShortAgain) {
  PathGrowth path;
  const auto error_with = [&](Duration round_trip, Duration arrival_error = {}) {
    path.note_connection({round_trip, arrival_error});
    Captured time{.error = 1ms};
    path.widen(time);
    return time.error;
  };
  EXPECT_EQ(error_with(20ms), 1ms);
  EXPECT_EQ(error_with(60ms), 41ms);
  EXPECT_EQ(error_with(50ms), 31ms);
  EXPECT_EQ(error_with(20ms, 7ms), 8ms);
  EXPECT_EQ(error_with(20ms), 1ms);
}

}  // namespace
}  // namespace framealign::media
