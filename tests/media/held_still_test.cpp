// Stills of an encoder that holds pictures and reorders them.
#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/in/picture_track.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

constexpr int64_t kHeld = 10;  // pictures

struct Screen {
  Screen(int64_t its_moving, Duration its_still, Duration jitter = {}) : moving(its_moving), still(its_still) {
    options.camera = "screen";
    StampReader stamps(publisher->host(), false);
    PictureTrack track(*publisher, options, stamps, [](const std::string& /*remark*/) {});
    for (int64_t turn = 0; const made::Frame& frame : tape) {
      if (turn + kHeld == moving && still > kLongSilence) must(track.tend(publisher->now() + still));
      const Duration in_stream = frame.pts * Duration(1s) / kVideoTicksPerSecond;
      const MachineTime captured = capture_of((in_stream + 1ms) / kRate.period()) + jitter * (turn % 7);
      const MachineTime decoded = capture_of(turn - 2);
      captures.push_back(captured);
      must(track.add({.format = static_cast<uint32_t>(Codec::h264),
                      .bytes = frame.bytes,
                      .timing = Timing{.pts = TimelineTime(captured - start + 1h),
                                       .decode_lead = captured - decoded,
                                       .stamp = {.exact = Moment{captured}},
                                       .has_dts = true},
                      .arrival = {capture_of(turn++ + kHeld)},
                      .end = Piece::End::of_frame}));
      host->run_until(host->now());
    }
    must(track.end_of_stream());
    EXPECT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return sent().size() == tape.size(); }));
  }

  MachineTime capture_of(int64_t picture) const {
    return start + kRate.period() * picture + (picture >= moving ? still : 0ns);
  }
  std::vector<EncodedFrame> sent() const {
    std::vector<EncodedFrame> frames;
    for (const auto& peer : agent.peers) {
      for (const auto& message : peer.received) {
        if (message.type == static_cast<uint8_t>(EncodedFrame::kType))
          frames.push_back(wire::decode<EncodedFrame>(bytes_of(message.body)).value_or(EncodedFrame{}));
      }
    }
    return frames;
  }

  static constexpr FrameRate kRate{30, 1};
  int64_t moving;
  Duration still;
  TempFolder folder;
  std::unique_ptr<RealHost> host = RealHost::create().value();
  Server agent{*host, {folder / "agent"}};
  std::unique_ptr<Publisher> publisher = Publisher::open({.agent = agent.address}).value();
  MachineTime start = publisher->now();
  IngestOptions options;
  std::vector<made::Frame> tape = made::video(Codec::h264, 120, "keyint=30:bframes=3:b-adapt=0:scenecut=0");
  std::vector<MachineTime> captures;  // in decode order
};

// With no B-frames, and stamps that must be judged.
struct PromptScreen {
  explicit PromptScreen(const std::string& encoder) : tape(made::video(Codec::h264, 120, encoder)) {
    options.camera = "screen";
    track.emplace(*publisher, options, stamps, [](const std::string& /*remark*/) {});
  }

  void show(size_t count) {
    for (; count > 0; --count, captured += kPeriod) {
      const MachineTime stamp = captured + 53us * static_cast<int64_t>(shown % 7);
      must(track->add({.format = static_cast<uint32_t>(Codec::h264),
                       .bytes = tape.at(shown++).bytes,
                       .timing = Timing{.pts = TimelineTime(stamp.time_since_epoch()),
                                        .stamp = {.exact = Moment{stamp}},
                                        .has_dts = true},
                       .arrival = {captured + 5ms},
                       .end = Piece::End::of_frame}));
    }
  }
  void rest(Duration span) { must(track->tend(publisher->now() + span)); }
  void be_still(Duration still) {
    for (Duration span = 500ms; span < still; span += 500ms) rest(span);
    captured += still;
  }

  template <class Message>
  std::vector<Message> sent() {
    const MachineTime until = host->now() + 50ms;
    run_until({host.get(), &publisher->host()}, [&] { return host->now() > until; });
    std::vector<Message> messages;
    for (const auto& message : agent.peers.front().received) {
      if (message.type == static_cast<uint8_t>(Message::kType))
        messages.push_back(wire::decode<Message>(bytes_of(message.body)).value_or(Message{}));
    }
    return messages;
  }

  static constexpr Duration kPeriod = FrameRate{30, 1}.period();
  std::vector<made::Frame> tape;
  size_t shown = 0;
  TempFolder folder;
  std::unique_ptr<RealHost> host = RealHost::create().value();
  Server agent{*host, {folder / "agent"}};
  std::unique_ptr<Publisher> publisher = Publisher::open({.agent = agent.address}).value();
  MachineTime captured = publisher->now();
  IngestOptions options;
  StampReader stamps{publisher->host(), false};
  std::optional<PictureTrack> track;
};

TEST(HeldStill, ARunThatGoesOnAtARecoveryPointBeginsWithNoKeyframe) {
  for (const bool refreshes : {true, false}) {
    PromptScreen screen(refreshes ? "keyint=15:bframes=0:intra-refresh=1:qp=48" : "keyint=15:bframes=0:scenecut=0");
    const auto key = std::ranges::find(screen.tape.begin() + 60, screen.tape.end(), true, &made::Frame::key);
    const auto before = static_cast<size_t>(key - screen.tape.begin());
    screen.show(before);
    screen.be_still(12s);
    screen.show(30);
    screen.rest(500ms);
    const std::vector<EncodedFrame> sent = screen.sent<EncodedFrame>();
    ASSERT_EQ(sent.size(), before + 30);
    EXPECT_NE(sent[before].slot, sent[before - 1].slot);
    EXPECT_EQ(sent[before].key, !refreshes);
    EXPECT_TRUE(sent[before + 15].key);
    EXPECT_TRUE(screen.sent<OpenCamera>().back().continues);
  }
}

TEST(HeldStill, AnEncoderThatWasPromptIsSaidToHoldNothingOnlyAfterALongStill) {
  PromptScreen screen("keyint=15:bframes=0:scenecut=0");
  screen.show(90);
  screen.be_still(kLongSilence);
  EXPECT_TRUE(screen.sent<ExpectFrames>().empty());
  screen.rest(kLongSilence + 500ms);
  const std::vector<ExpectFrames> words = screen.sent<ExpectFrames>();
  ASSERT_EQ(words.size(), 1U);
  EXPECT_TRUE(words.front().is_still);
}

// One that is unsynced would keep the rest of its GOP from a complete output.
TEST(HeldStill, APictureThatALongStillPartsFromItsBFramesIsNotDoubted) {
  for (int64_t moving = 70; moving < 74; ++moving) {
    const Screen screen(moving, 11s, 53us);
    const std::vector<EncodedFrame> sent = screen.sent();
    std::string doubt;
    for (size_t turn = 0; const auto& message : screen.agent.peers.front().received) {
      if (message.type == static_cast<uint8_t>(Doubt::kType))
        doubt = wire::decode<Doubt>(bytes_of(message.body)).value_or(Doubt{}).reason;
      if (message.type != static_cast<uint8_t>(EncodedFrame::kType)) continue;
      const EncodedFrame& frame = sent.at(turn++);
      if (frame.slot != sent.front().slot) break;
      ASSERT_EQ(doubt, "") << moving << ", " << turn;
      ASSERT_TRUE(frame.basis == Basis::assumed || frame.error < 1ms) << moving << ", " << turn;
    }
  }
}

TEST(HeldStill, EachPictureKeepsItsTimeAndDecodingNeverGoesBack) {
  for (const Duration still : {2s, 11s}) {
    for (int64_t moving = 70; moving < 74; ++moving) {
      SCOPED_TRACE(fmt::format("{} s after {} pictures", still / 1s, moving));
      const Screen screen(moving, still);
      const std::vector<EncodedFrame> sent = screen.sent();
      ASSERT_EQ(sent.size(), screen.captures.size());
      for (size_t turn = 1; turn < sent.size(); ++turn) {
        ASSERT_NEAR(to_ms(MachineTime(Duration(sent[turn].pts)) - screen.captures[turn]), 0, 2) << turn;
        ASSERT_TRUE(sent[turn].slot != sent[turn - 1].slot || sent[turn].dts > sent[turn - 1].dts) << turn;
      }
    }
  }
}

}  // namespace
}  // namespace framealign::media
