// What ingest remembers of an encoder's clock through an outage. The arrivals are made up, and no agent is needed.
#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/in/picture_track.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr FrameRate kRate{30, 1};

enum class Outage : uint8_t { loses_packets, falls_silent, ends_the_stream };

class ClockOutage : public ::testing::TestWithParam<Outage> {
 protected:
  ClockOutage() { stamps_.follow({.at = origin_, .day = day_, .is_served = true}); }

  // The doubts about those frames, once each. Those of the first two seconds may still be about earlier ones.
  std::set<std::string> stream_for(Duration span) {
    std::set<std::string> doubts;
    for (int64_t sent = 0; sent < span / 1s * kRate.frames; ++sent, ++number_) {
      const Duration exposed = Duration(1s) * number_ / kRate.frames;
      clock_ahead += drift_a_frame;
      const Stamp stamp{.reading = day_.time_since_epoch() + exposed + clock_ahead, .source = TimeSource::rtcp};
      EXPECT_TRUE(track_.add({.format = static_cast<uint32_t>(Codec::h264),
                              .bytes = gop_[static_cast<size_t>(number_) % gop_.size()].bytes,
                              .timing = Timing{.pts = TimelineTime(exposed), .stamp = stamp},
                              .arrival = {origin_ + exposed + delay},
                              .end = Piece::End::of_frame,
                              .after_loss = std::exchange(has_lost_packets_, false)}));
      if (sent >= int64_t{2} * kRate.frames) doubts.emplace(track_.outlet().run()->doubt());
    }
    return doubts;
  }

  void break_off() {
    if (GetParam() == Outage::falls_silent) must(track_.note_silence());
    if (GetParam() == Outage::ends_the_stream) must(track_.end_of_stream());
    has_lost_packets_ = true;
    number_ += 4 * std::ssize(gop_);
  }

  Duration clock_ahead{};
  Duration drift_a_frame{};
  Duration delay = 100ms;

 private:
  const std::vector<made::Frame> gop_ = made::video(Codec::h264, 30, "keyint=30:bframes=0");
  const IngestOptions options_{
      .camera = "crane", .timing = {.time_from = TimeSource::rtcp, .clock_error = 1ms}, .trim = Trim()};
  const TempFolder folder_;
  std::unique_ptr<Publisher> publisher_ = must(Publisher::open({.agent = {folder_ / "no-agent"}}));
  const MachineTime origin_ = publisher_->now();
  const WallTime day_ = publisher_->host().wall_now();
  StampReader stamps_{publisher_->host(), false};
  PictureTrack track_{*publisher_, options_, stamps_, [](const std::string& /*remark*/) {}};
  int64_t number_ = 0;
  bool has_lost_packets_ = false;
};

TEST_P(ClockOutage, AClockThatHasJumpedIsDoubtedUntilItIsSetBack) {
  EXPECT_THAT(stream_for(20s), ElementsAre(""));
  clock_ahead = 50ms;
  EXPECT_THAT(stream_for(5s), ElementsAre(HasSubstr("jumped")));
  break_off();
  EXPECT_THAT(stream_for(20s), ElementsAre(HasSubstr("jumped")));
  break_off();
  clock_ahead = {};
  stream_for(6s);
  EXPECT_THAT(stream_for(5s), ElementsAre(""));
}

TEST_P(ClockOutage, AClockThatHasDriftedStaysInDoubt) {
  stream_for(20s);
  drift_a_frame = 30us;
  stream_for(40s);
  drift_a_frame = {};
  break_off();
  EXPECT_THAT(stream_for(20s), ElementsAre(HasSubstr("drifts")));
}

TEST_P(ClockOutage, AClockInTheFutureStaysInDoubtThoughASlowerPathHidesIt) {
  clock_ahead = 300ms;
  stream_for(5s);
  delay += 400ms;
  EXPECT_THAT(stream_for(5s), ElementsAre(HasSubstr("in the future")));
  break_off();
  EXPECT_THAT(stream_for(20s), ElementsAre(HasSubstr("in the future")));
}

TEST_P(ClockOutage, AClockThatIsPlainlyInTheFutureMayBeSetMeanwhile) {
  clock_ahead = 300ms;
  EXPECT_THAT(stream_for(5s), ElementsAre(HasSubstr("in the future")));
  break_off();
  clock_ahead = {};
  EXPECT_THAT(stream_for(5s), ElementsAre(""));
}

TEST_P(ClockOutage, AGoodClockMayComeBackByAQuickerPath) {
  stream_for(20s);
  break_off();
  delay -= 50ms;
  EXPECT_THAT(stream_for(20s), ElementsAre(""));
}

INSTANTIATE_TEST_SUITE_P(Each, ClockOutage,
                         ::testing::Values(Outage::loses_packets, Outage::falls_silent, Outage::ends_the_stream));

}  // namespace
}  // namespace framealign::media
