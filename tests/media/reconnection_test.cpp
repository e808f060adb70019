#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/in/picture_track.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

// After 4 s the connection is lost for 9 s.
std::string doubt_after_reconnection(Duration slower_by, bool stamps_restart) {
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
  play(0s, 0s);
  must(track.end_of_connection());
  must(track.refuse("it does not answer"));
  play(stamps_restart ? 5s : 13s, 13s + slower_by);
  return std::string(track.outlet().run()->doubt());
}

TEST(Reconnection, OverASlowerPathIsDoubtedUnlessTheEncoderHasRestarted) {
  EXPECT_THAT(doubt_after_reconnection(40ms, false), ::testing::HasSubstr("later than they did"));
  EXPECT_EQ(doubt_after_reconnection(0ms, false), "");
  EXPECT_EQ(doubt_after_reconnection(40ms, true), "");
}

}  // namespace
}  // namespace framealign::media
