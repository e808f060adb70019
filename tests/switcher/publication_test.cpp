#include "switcher/sender/publication.h"

#include <gmock/gmock.h>

#include <fstream>
#include <ranges>

#include "io/harness.h"
#include "media/in/ingest.h"
#include "media/made_streams.h"

namespace framealign::switcher {
namespace {

using namespace framealign::testing;
using media::Codec;
namespace made = media::made;

struct Take {
  OpenCamera camera;
  std::vector<EncodedFrame> frames;
};

// Notes what one publisher says, on a thread of its own.
class NotingAgent final : private Link::Handler {
 public:
  std::unique_ptr<Publisher> publisher() const { return must(Publisher::open({.agent = address_})); }
  std::vector<Take> takes() {  // once the publisher has gone
    thread_.join();
    return takes_;
  }

 private:
  void on_message(Message& message) override {
    if (message.type == static_cast<uint8_t>(Hello::kType)) wire::send(*link_, Welcome{});
    if (message.type == static_cast<uint8_t>(OpenCamera::kType))
      takes_.push_back({wire::decode<OpenCamera>(message.body).value_or(OpenCamera{})});
    if (message.type == static_cast<uint8_t>(EncodedFrame::kType))
      takes_.back().frames.push_back(wire::decode<EncodedFrame>(message.body).value_or(EncodedFrame{}));
  }
  void on_closed(const std::string& /*reason*/) override { host_->stop(); }

  Address address_ = free_address();
  std::unique_ptr<RealHost> host_ = must(RealHost::create());
  std::unique_ptr<Link> link_;
  std::unique_ptr<Listener> listener_ = must(host_->listen(address_, [this](std::unique_ptr<Link> link) -> Handler* {
    link_ = std::move(link);
    return this;
  }));
  std::vector<Take> takes_;
  std::jthread thread_{[this] { host_->run(); }};
};

struct Stream {
  std::string name;
  Codec codec = Codec::h264;
  std::string encoder = "keyint=30:bframes=0";
  std::set<size_t> lost;
  std::optional<FrameRate> stated_rate = FrameRate{30, 1};
  bool has_dts = true;
  bool tells_of_loss = true;
  std::optional<size_t> unstamped;

  friend std::ostream& operator<<(std::ostream& out, const Stream& stream) { return out << stream.name; }
};

SwitcherTime time_of(int64_t ticks) { return SwitcherTime(1h + ticks * Duration(1s) / media::kVideoTicksPerSecond); }

// Its parser calls every picture a keyframe.
std::vector<Publication::Buffer> buffers_of(const Stream& stream, const std::vector<made::Frame>& frames) {
  std::vector<Publication::Buffer> buffers;
  const MachineTime start(raw_now() - 1s);
  for (size_t at = 0; at < frames.size(); ++at) {
    if (stream.lost.contains(at)) continue;
    const SwitcherTime now = time_of(frames[at].dts) + 300ms;
    buffers.push_back({.codec = stream.codec,
                       .rate = stream.stated_rate,
                       .bytes = frames[at].bytes,
                       .captured = at == stream.unstamped ? std::nullopt : std::optional(time_of(frames[at].pts)),
                       .decoded = stream.has_dts ? std::optional(time_of(frames[at].dts)) : std::nullopt,
                       .now = {now, start + (now - time_of(0))},
                       .after_loss = at == 0 || (stream.tells_of_loss && stream.lost.contains(at - 1))});
  }
  return buffers;
}

std::vector<Take> through_sink(const std::vector<Publication::Buffer>& buffers) {
  NotingAgent agent;
  {
    Publication publication({.camera = "cam"}, agent.publisher());
    for (const Publication::Buffer& buffer : buffers) must(publication.send(buffer));
  }
  return agent.takes();
}

std::vector<Take> through_ingest(const Stream& stream, const std::vector<made::Frame>& frames) {
  std::vector<made::Pes> packets = made::one_pes_each(frames);
  if (stream.unstamped) packets[*stream.unstamped].pts_and_dts.reset();
  const auto size_up_to = [&](size_t end) {
    return std::ssize(made::transport_stream(stream.codec, {packets.data(), packets.data() + end}));
  };
  made::Buffer bytes = made::transport_stream(stream.codec, packets);
  for (const size_t at : std::views::reverse(stream.lost))
    bytes.erase(bytes.begin() + size_up_to(at), bytes.begin() + size_up_to(at + 1));
  const TempFolder folder;
  const std::filesystem::path file = folder / "stream.ts";
  std::ofstream(file).write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  NotingAgent agent;
  {
    const auto publisher = agent.publisher();
    const media::IngestOptions options{.camera = "cam",
                                       .input = {{.path = file}},
                                       .timing = {.rate = stream.stated_rate, .declared_delay = 300ms},
                                       .trim = media::Trim()};
    must(must(media::Ingest::open(options, *publisher))->run([] { return true; }));
  }
  return agent.takes();
}

std::vector<std::string> outline_of(const std::vector<Take>& takes) {
  std::vector<std::string> lines;
  for (const auto& [camera, frames] : takes) {
    lines.push_back(fmt::format("{}/{} fps{}", camera.rate.frames, camera.rate.seconds,
                                camera.follows == OpenCamera::kAfterLoss ? ", after a loss" : ""));
    for (const EncodedFrame& frame : frames)
      lines.push_back(fmt::format("{:x}{}", frame.hash, frame.key ? " key" : ""));
  }
  return lines;
}

void expect_true_stamps(const Take& take, const std::vector<made::Frame>& frames) {
  std::map<uint64_t, int64_t> captured;
  for (const made::Frame& frame : frames) captured[hash_of(frame.bytes)] = to_ns(time_of(frame.pts));
  const auto offset_of = [&](const EncodedFrame& frame) {
    return static_cast<int64_t>(frame.pts) - captured.at(frame.hash);
  };
  for (uint64_t last_dts = 0; const EncodedFrame& frame : take.frames) {
    EXPECT_LT(std::abs(offset_of(frame) - offset_of(take.frames.front())), 1000);
    EXPECT_THAT(frame.dts, ::testing::AllOf(::testing::Gt(last_dts), ::testing::Le(frame.pts)));
    last_dts = frame.dts;
  }
}

class SinkAndIngest : public ::testing::TestWithParam<Stream> {};

TEST_P(SinkAndIngest, GiveTheSameKeyframesGapsOrderAndRate) {
  const Stream& stream = GetParam();
  const std::vector<made::Frame> frames = made::video(stream.codec, 120, stream.encoder);
  const std::vector<Take> takes = through_sink(buffers_of(stream, frames));
  EXPECT_EQ(outline_of(takes), outline_of(through_ingest(stream, frames)));
  ASSERT_EQ(takes.size(), 1 + 2 * stream.lost.size());
  ptrdiff_t keyframes = 0;
  for (const Take& take : takes) {
    EXPECT_EQ(take.camera.rate, (FrameRate{30, 1}));
    keyframes += std::ranges::count_if(take.frames, &EncodedFrame::key);
    if (take.camera.follows != OpenCamera::kAfterLoss) expect_true_stamps(take, frames);
  }
  EXPECT_EQ(keyframes, std::ranges::count_if(frames, &made::Frame::key));
}

constexpr const char* kOpenGops = "keyint=30:bframes=3:b-adapt=0:open-gop=1";

INSTANTIATE_TEST_SUITE_P(
    Streams, SinkAndIngest,
    ::testing::Values(Stream{"plain"}, Stream{"open_gops", Codec::h264, kOpenGops, {41}},
                      Stream{"open_gops_of_hevc", Codec::hevc, kOpenGops, {41}},
                      Stream{"intra_refresh", Codec::h264, "keyint=30:bframes=0:intra-refresh=1", {41}},
                      Stream{.name = "no_dts", .encoder = "keyint=30:bframes=2:b-adapt=0", .has_dts = false},
                      Stream{.name = "untold_losses", .lost = {41, 70}, .tells_of_loss = false},
                      Stream{.name = "untold_loss_of_hevc", .codec = Codec::hevc, .lost = {41}, .tells_of_loss = false},
                      Stream{.name = "stated_too_slow", .stated_rate = FrameRate{15, 1}},
                      Stream{.name = "stated_too_fast", .encoder = kOpenGops, .stated_rate = FrameRate{60, 1}},
                      Stream{.name = "no_stated_rate", .stated_rate = std::nullopt},
                      Stream{.name = "one_unstamped", .unstamped = 50}));

TEST(Publication, OutlastsEmptyBuffersAndARepeatedStamp) {
  const std::vector<made::Frame> frames = made::video(Codec::h264, 60, Stream().encoder);
  std::vector<Publication::Buffer> buffers = buffers_of({.has_dts = false}, frames);
  buffers[40].captured = buffers[39].captured;
  buffers.insert(buffers.begin() + 20, {.rate = buffers[19].rate, .now = buffers[19].now});
  const std::vector<Take> takes = through_sink(buffers);
  ASSERT_EQ(takes.size(), 1);
  EXPECT_EQ(takes[0].frames.size(), frames.size());
  expect_true_stamps(takes[0], frames);
}

TEST(Publication, BFramesThatAnEncoderHoldsThroughAStillKeepTheirTimes) {
  for (int64_t last = 50; last < 54; ++last) {
    std::vector<made::Frame> frames = made::video(Codec::h264, 90, kOpenGops);
    const auto with_still = [last](int64_t ticks) {
      return ticks + (ticks > last * made::kPeriodTicks ? 360 * made::kPeriodTicks : 0);
    };
    std::vector<Publication::Buffer> buffers = buffers_of({}, frames);
    for (size_t at = 0; made::Frame & frame : frames) {
      Publication::Buffer& buffer = buffers[at++];
      buffer.captured = time_of(frame.pts = with_still(frame.pts));
      buffer.decoded = time_of(with_still(frame.dts));
      const SwitcherTime now = time_of(with_still(frame.dts + 9 * made::kPeriodTicks));
      buffer.now = {now, buffer.now.second + (now - buffer.now.first)};
    }
    const std::vector<Take> takes = through_sink(buffers);
    ASSERT_EQ(takes.size(), 1);
    EXPECT_EQ(takes[0].frames.size(), frames.size());
    expect_true_stamps(takes[0], frames);
  }
}

TEST(Publication, APictureThatHasLostASliceIsNoKeyframe) {
  std::vector<Publication::Buffer> buffers =
      buffers_of({}, made::video(Codec::h264, 90, "keyint=30:bframes=0:slices=3"));
  Publication::Buffer& keyframe = buffers[30];
  keyframe.bytes.resize(keyframe.bytes.size() - made::units_of(keyframe.bytes).back().size() - 3);
  keyframe.after_loss = true;
  const std::vector<Take> takes = through_sink(buffers);
  ASSERT_EQ(takes.size(), 3);
  EXPECT_EQ(takes[1].camera.follows, OpenCamera::kAfterLoss);
  EXPECT_EQ(takes[1].frames.size(), 30);
}

TEST(Publication, OneBadBufferOfSoundCostsNoOther) {
  const made::Buffer silence{std::byte{0xff}, std::byte{0xf1}, std::byte{0x4c}, std::byte{0x40},
                             std::byte{0x01}, std::byte{0x7f}, std::byte{0xfc}, std::byte{0x01},
                             std::byte{0x18}, std::byte{0x20}, std::byte{0x07}};
  std::vector<Publication::Buffer> buffers;
  const MachineTime start(raw_now());
  for (int number = 0; number < 20; ++number) {
    const Duration since = number * FrameRate{48000, 1024}.period();
    buffers.push_back({.codec = Codec::aac,
                       .bytes = number == 10 ? made::Buffer(40) : silence,
                       .captured = SwitcherTime(since),
                       .now = {SwitcherTime(since), start + since}});
  }
  const std::vector<Take> takes = through_sink(buffers);
  ASSERT_EQ(takes.size(), 1);
  EXPECT_EQ(takes[0].frames.size(), 19);
  EXPECT_EQ(takes[0].frames[0].basis, Basis::assumed);
}

}  // namespace
}  // namespace framealign::switcher
