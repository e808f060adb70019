#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/timing/sound_timer.h"
#include "media/transport/rtp_stream.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

constexpr Duration kPeriod = 20ms;

// A picture and a frame of sound are captured together in each period.
class RtpTie : public ::testing::Test, private PieceSink {
 protected:
  struct Sender {
    uint8_t source = 1;
    Duration origin{};  // of its stamps
    Duration clock_step{};
    std::optional<Duration> reports_at;  // in each second
  };

  void play(Duration span) {
    apart.clear();
    for (const Duration end = now + span; now < end; now += kPeriod) {
      send(pictures_, picture, 96, 90'000);
      send(sounds_, sound, 97, 48'000);
    }
  }

  void report_as(uint8_t source) { report(pictures_, {.source = source}, 0); }
  const Timing& last_picture() const { return last_picture_; }

  Sender picture{.reports_at = 0ms};
  Sender sound{.reports_at = 500ms};
  Duration now{};
  std::vector<Duration> apart;  // on the timeline
  Timing last_sound;
  std::unique_ptr<RealHost> host = must(RealHost::create());

 private:
  void report(RtpStream& stream, const Sender& sender, uint32_t ticks) const {
    const Duration clock = now + sender.clock_step;
    const std::array<uint32_t, 7> words{
        htonl(0x80c80006), htonl(sender.source), htonl(4'000'000'000U + static_cast<uint32_t>(clock / 1s)),
        htonl(static_cast<uint32_t>(clock % 1s * (int64_t{1} << 32) / 1s)), htonl(ticks)};
    stream.add(std::as_bytes(std::span(words)), MachineTime(1h + now));
  }

  void send(RtpStream& stream, const Sender& sender, unsigned type, int64_t rate) const {
    const auto ticks = static_cast<uint32_t>((now - sender.origin) * rate / 1s);
    if (now % 1s == sender.reports_at) report(stream, sender, ticks);
    made::Buffer packet = made::rtp_packet(type, static_cast<uint16_t>(now / kPeriod), ticks, true, bytes_of("AAAAA"));
    packet[11] = std::byte{sender.source};
    stream.add(packet, MachineTime(1h + now));
  }

  void add(const Piece& piece) override {
    (piece.track == 0 ? last_picture_ : last_sound) = piece.timing.value_or(Timing{});
    if (piece.track != 0) apart.push_back(std::chrono::abs(last_sound.pts - last_picture_.pts));
  }
  void refuse(size_t /*track*/, const std::string& cause) override { ADD_FAILURE() << cause; }
  void remark(const std::string& /*text*/) override {}
  void end_of_stream() override {}

  Timing last_picture_;
  TsReader unused_{{}, *this, *host};
  RtpStream pictures_{{.expect_reports = false}, *this, unused_};
  RtpStream sounds_{{.track = 1,
                     .description = "m=audio 0 RTP/AVP 97\na=rtpmap:97 opus/48000/2\n",
                     .expect_reports = false,
                     .leader = &pictures_},
                    *this,
                    unused_};
};

TEST_F(RtpTie, IsMadeAfreshWhenThePictureRestarts) {
  play(10s);
  picture.source = 2;
  picture.origin = now;
  play(400ms);
  EXPECT_LT(apart.back(), 1ms);
}

TEST_F(RtpTie, FollowsARestartThatKeepsItsSourceOnceBothTracksHaveReported) {
  play(10s);
  picture.origin = now;
  play(2s);
  EXPECT_LT(apart.back(), 1ms);
}

TEST_F(RtpTie, IgnoresAStepOfTheSendersClock) {
  play(10s);
  picture.clock_step = sound.clock_step = 3s;
  play(5s);
  EXPECT_LT(std::ranges::max(apart), 1ms);
}

TEST_F(RtpTie, AnotherSourcesReportTakesNothingFromThisOne) {
  picture.reports_at = 500ms;
  report_as(9);
  play(400ms);
  EXPECT_THAT(last_picture().stamp.fault, ::testing::HasSubstr("none with this stream's SSRC"));
  play(200ms);
  const Duration before = last_picture().stamp.reading;
  report_as(9);
  play(100ms);
  EXPECT_EQ(last_picture().stamp.fault, "");
  EXPECT_EQ(last_picture().stamp.reading - before, 100ms);
}

TEST_F(RtpTie, IsDoubtedUntilBothTracksHaveReported) {
  StampReader stamps(*host, false);
  const auto doubt = [&] {
    SoundTimer timer(stamps, {.declared_delay = 0ms});
    timer.follow({.pts = last_sound.pts, .time = MachineTime(now)});
    timer.add(1, {.timing = last_sound, .arrival = {MachineTime(now)}}, false);
    return std::string(timer.take(MachineTime::max()).at(0).time.doubt);
  };
  sound.reports_at.reset();
  play(2s);
  EXPECT_THAT(doubt(), ::testing::HasSubstr("sender reports"));
  sound.reports_at = 0ms;
  play(1s);
  EXPECT_EQ(doubt(), "");
}

// ffmpeg sends its first sound at once, and the rest just after the pictures of a buffering encoder.
TEST(RtpSound, ThatFollowsItsPicturesHasNotDriftedButLateSoundHas) {
  const auto falls_behind = [](Duration slip) {
    SoundDrift drift;
    for (int number = 0; number < 500; ++number) {
      const TimelineTime pts(number * kPeriod);
      const MachineTime capture(1h + number * kPeriod);
      if (number > 0) drift.note_picture(pts - 5ms, capture + 168ms, SoundDrift::Ports::one_for_each_track);
      const Duration age = number == 0 ? 20ms : 168'500us + number * slip;
      drift.add({.timing = {.pts = pts}, .arrival = {capture + age}, .stated_rate = FrameRate{50, 1}}, capture, {},
                false);
    }
    return drift.has_fallen_behind();
  };
  EXPECT_FALSE(falls_behind(0us));
  EXPECT_TRUE(falls_behind(30us));
}

}  // namespace
}  // namespace framealign::media
