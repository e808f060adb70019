#include <gmock/gmock.h>

#include <random>

#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/framing/sound_framer.h"

namespace framealign::media {
namespace {

using namespace made;
using made::Frame;

Piece piece_of(ByteView bytes, std::optional<int64_t> ticks, Codec codec = Codec::h264) {
  Piece piece{.format = static_cast<uint32_t>(codec), .bytes = bytes, .end = Piece::End::of_sending};
  if (ticks) piece.timing = Timing{TimelineTime(Duration(*ticks * 1'000'000'000 / kVideoTicksPerSecond))};
  return piece;
}

unsigned type_of(ByteView unit) { return static_cast<unsigned>(unit[0]) & 0x1f; }

Buffer only(const Frame& frame, const std::function<bool(unsigned)>& keeps_type) {
  Buffer kept;
  for (const ByteView unit : units_of(frame.bytes)) {
    if (keeps_type(type_of(unit))) append_unit(kept, unit);
  }
  return kept;
}

int decoded_pictures(const std::deque<Packet>& frames, size_t from) {
  const AVCodec* decoder = avcodec_find_decoder(AV_CODEC_ID_H264);
  const Owned<AVCodecContext> context(avcodec_alloc_context3(decoder));
  invariant(avcodec_open2(context.get(), decoder, nullptr) == 0);
  AVFrame* picture = av_frame_alloc();
  int count = 0;
  for (size_t i = from; i <= frames.size(); ++i) {
    avcodec_send_packet(context.get(), i < frames.size() ? packet_of(frames[i].payload.view()).get() : nullptr);
    while (avcodec_receive_frame(context.get(), picture) == 0) count += picture->decode_error_flags == 0 ? 1 : 0;
  }
  av_frame_free(&picture);
  return count;
}

TEST(Framing, EveryKeyframeGetsTheParameterSetsThatCameApartOrOnce) {
  const std::vector<Frame> frames = video(Codec::h264, 40, "keyint=10:bframes=0");
  for (const unsigned repeated : {0, 7, 8}) {
    Collector out;
    out.add(piece_of(only(frames[0], [](unsigned type) { return type == 7; }), 0));
    out.add(piece_of(only(frames[0], [](unsigned type) { return type == 8; }), std::nullopt));
    for (const Frame& frame : frames) {
      out.add(piece_of(only(frame, [&](unsigned type) { return type == repeated || (type != 7 && type != 8); }),
                       frame.pts));
    }
    out.end_of_stream();
    ASSERT_EQ(out.pictures.size(), 40);
    EXPECT_EQ(out.pictures[0].timing.pts, piece_of({}, frames[0].pts).timing.value_or(Timing{}).pts);
    EXPECT_TRUE(out.pictures[20].key);
    EXPECT_EQ(decoded_pictures(out.pictures, 20), 20) << repeated;
  }
}

TEST(Framing, AnIFrameLateInALongGopIsNoKeyframe) {
  const std::vector<Frame> frames = video(Codec::h264, 400, "keyint=200:bframes=0");
  Collector out;
  for (Frame frame : frames) {
    // Its slice's type goes from P to I.
    const bool is_intra = frame.pts == frames[150].pts || frame.pts == frames[350].pts;
    if (is_intra) frame.bytes[read_picture_head(Codec::h264, frame.bytes).slice_at.value_or(0) + 4] = std::byte{0x88};
    ASSERT_EQ(is_all_intra_h264(frame.bytes), is_intra);
    out.add(piece_of(frame.bytes, frame.pts));
  }
  EXPECT_EQ(std::ranges::count_if(out.pictures, &Packet::key), 2);
}

TEST(Framing, FramesThatWereStampedInABurstKeepTheOrderInWhichTheyAreShown) {
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    const std::vector<Frame> frames = video(codec, 60, "keyint=20:bframes=3:b-adapt=0");
    for (const int64_t ticks_apart : {0, 1}) {
      Collector out;
      int64_t burst = 40 * kPeriodTicks;
      for (const Frame& frame : frames) {
        const bool in_burst = frame.pts > 10 * kPeriodTicks && frame.pts <= 40 * kPeriodTicks;
        Piece piece = piece_of(frame.bytes, in_burst ? burst += ticks_apart : frame.pts, codec);
        if (piece.timing && in_burst) piece.timing->decode_lead = 1ms - 10us * (&frame - frames.data());
        out.add(piece);
      }
      out.end_of_stream();
      ASSERT_EQ(out.pictures.size(), frames.size());
      for (size_t one = 0; one < frames.size(); ++one) {
        for (size_t other = 0; other < frames.size(); ++other) {
          ASSERT_EQ(out.pictures[one].timing.pts < out.pictures[other].timing.pts, frames[one].pts < frames[other].pts)
              << one << " and " << other;
        }
      }
    }
  }
}

TEST(Framing, AnOpenGopWithNoIdrOrRecoveryPointStartsAtItsIntraFrames) {
  const std::vector<Frame> frames = video(Codec::h264, 60, "keyint=12:bframes=2:b-adapt=0:open-gop=1");
  Collector out;
  for (const Frame& frame : std::span(frames).subspan(5)) {
    out.add(piece_of(only(frame, [](unsigned type) { return type != 6; }), frame.pts));
  }
  out.end_of_stream();
  ASSERT_EQ(out.pictures.size(), 55);
  for (size_t i = 0; i < 55; ++i) EXPECT_EQ(out.pictures[i].key, frames[i + 5].key) << i;
}

TEST(Framing, IntraRefreshSaysHowLongItTakes) {
  const std::vector<Frame> frames = video(Codec::h264, 30, "keyint=10:bframes=0:intra-refresh=1:ref=1");
  EXPECT_GT(read_picture_head(Codec::h264, frames[10].bytes).recovers_after, 0);
  EXPECT_FALSE(read_picture_head(Codec::h264, frames[0].bytes).recovers_after);
}

// Written bit by bit, since x264 does not code fields as pictures.
Buffer unit_from(unsigned header, std::string bits) {
  std::erase(bits, ' ');
  bits += '1';
  bits.resize((bits.size() + 7) / 8 * 8, '0');
  Buffer unit{std::byte(header)};
  for (size_t at = 0; at < bits.size(); at += 8) unit.push_back(std::byte(std::stoi(bits.substr(at, 8), nullptr, 2)));
  Buffer out;
  append_unit(out, unit);
  return out;
}

Buffer coded_field(int field) {
  const bool idr = field % 16 == 0;
  Buffer slice =
      unit_from(idr ? 0x65 : 0x61, fmt::format("1 {} 1 {:04b} 1 {} {} 00000 1111 1111", idr ? "0001000" : "00110",
                                               field / 2 % 8, field % 2, idr ? "1" : ""));
  if (!idr) return slice;
  // Main profile, four bits of frame number, order as decoded, one reference, 32 by 32, and not frames only.
  Buffer all = unit_from(0x67, "01001101 00000000 00011110 1 1 011 010 0 010 1 0 0 1 0 0");
  std::ranges::copy(unit_from(0x68, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"), std::back_inserter(all));
  std::ranges::copy(slice, std::back_inserter(all));
  return all;
}

TEST(Framing, TwoFieldsAreOneFrameWhicheverIsStamped) {
  for (const bool both_stamped : {false, true}) {
    Collector out;
    for (int field = 1; field < 64; ++field) {
      out.add(
          piece_of(coded_field(field), both_stamped || field % 2 == 0 ? std::optional(1800 * field) : std::nullopt));
    }
    out.end_of_stream();
    while (!out.pictures.empty() && !out.pictures.front().key) out.pictures.pop_front();
    ASSERT_EQ(out.pictures.size(), 24);
    for (size_t i = 0; i < 24; ++i) {
      EXPECT_EQ(units_of(out.pictures[i].payload.view()).size(), i % 8 == 0 ? 4 : 2);
      EXPECT_EQ(out.pictures[i].timing.pts, TimelineTime((8 + i) * 40ms));
    }
  }
}

TEST(Framing, WithNoHoldAFrameLeavesAtOnceUntilItsSenderChangesHabit) {
  const std::vector<Frame> frames = video(Codec::h264, 90, "keyint=10:bframes=0");
  Collector held;
  Collector prompt(true);
  for (Collector* out : {&held, &prompt}) {
    for (const Frame& frame : std::span(frames).first(75)) out->add(piece_of(frame.bytes, frame.pts));
    EXPECT_EQ(out->pictures.size(), out == &held ? 74 : 75);
    out->add(piece_of(ByteView(frames[75].bytes).first(100), frames[75].pts));
    out->add(piece_of(ByteView(frames[75].bytes).subspan(100), frames[75].pts));
    for (const Frame& frame : std::span(frames).subspan(76)) out->add(piece_of(frame.bytes, frame.pts));
    ASSERT_EQ(out->pictures.size(), 89);
    EXPECT_EQ(out->pictures[76].after_loss, out == &prompt);
  }
}

TEST(Framing, SlicesInMessagesOfTheirOwnAreJoinedAndAStillLeavesOnlyOnceItIsWhole) {
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    const std::vector<Frame> frames = video(codec, 20, "keyint=10:bframes=0:slices=2");
    PictureFramer framer(codec, false);
    std::deque<Packet> out;
    std::vector<Buffer> sent;
    for (const Frame& frame : frames) {
      Buffer& whole = sent.emplace_back();
      for (const ByteView unit : units_of(frame.bytes)) {
        if (sent.size() > 1) framer.pause(out);
        Buffer message;
        append_unit(message, unit);
        append_unit(whole, unit);
        Piece piece = piece_of(message, frame.pts, codec);
        piece.end = Piece::End::of_frame;
        framer.add(piece, out);
      }
    }
    framer.pause(out);
    ASSERT_EQ(out.size(), frames.size());
    for (size_t at = 0; at < frames.size(); ++at) {
      EXPECT_TRUE(std::ranges::equal(out[at].payload.view(), sent[at])) << at;
      EXPECT_EQ(out[at].timing.pts, piece_of({}, frames[at].pts).timing->pts);
      EXPECT_FALSE(out[at].after_loss) << at;
    }
  }
}

Buffer adts_frame(size_t size, unsigned fill) {
  Buffer frame(size, std::byte(fill));
  const auto length = static_cast<unsigned>(size);
  size_t at = 0;
  for (const unsigned byte : {0xffU, 0xf1U, 0x4cU, 0x80U | length >> 11, length >> 3, length << 5 | 0x1f, 0xfcU}) {
    frame[at++] = static_cast<std::byte>(byte);
  }
  return frame;
}

TEST(Framing, SoundThatCrossesAndSharesPacketsKeepsItsFramesAndTimes) {
  constexpr int64_t kFrameTicks = 1920;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    Buffer all(random() % 50, std::byte{0x55});
    std::vector<size_t> starts;
    for (unsigned number = 0; number < 100; ++number) {
      starts.push_back(all.size());
      std::ranges::copy(adts_frame(10 + random() % 400, number), std::back_inserter(all));
    }
    SoundFramer framer(static_cast<uint32_t>(Codec::aac));
    std::deque<Packet> frames;
    for (size_t at = 0, size = 0; at < all.size(); at += size) {
      size = std::min(1 + random() % 1000, all.size() - at);
      const auto first = std::ranges::lower_bound(starts, at);
      const bool stamped = first != starts.end() && *first < at + size;
      framer.add(piece_of(ByteView(all).subspan(at, size),
                          stamped ? std::optional((first - starts.begin()) * kFrameTicks) : std::nullopt),
                 frames);
    }
    ASSERT_EQ(frames.size(), 100) << seed;
    for (int64_t number = 0; number < 100; ++number) {
      ASSERT_EQ(frames[number].payload.view().back(), std::byte(number));
      ASSERT_EQ(to_ticks(frames[number].timing.pts.time_since_epoch(), {1, kVideoTicksPerSecond}),
                number * kFrameTicks);
    }
  }
}

// The sanitizer build makes this a test of every bound.
TEST(Framing, GarbageGivesNothingLargerThanItself) {
  av_log_set_level(AV_LOG_FATAL);
  std::mt19937 random(1);
  for (int round = 0; round < 50000; ++round) {
    constexpr std::array<std::array<unsigned, 3>, 4> kStarts{
        {{0, 0, 1}, {0xff, 0xf1, 0x4c}, {0xff, 0xfd, 0x14}, {0x0b, 0x77, 0}}};
    Buffer garbage;
    for (const unsigned byte : kStarts[round % 4]) garbage.push_back(std::byte(byte));
    for (auto left = random() % 24; left > 0; --left) garbage.push_back(std::byte(random() >> (24 + random() % 8)));
    for (const Codec codec : {Codec::h264, Codec::hevc}) {
      for (const ByteView set : read_picture_head(codec, garbage).parameter_sets) {
        ASSERT_LT(set.size(), garbage.size());
        ASSERT_LT(id_of_parameter_set(codec, set).second, 256);
      }
    }
    for (const Codec codec : {Codec::aac, Codec::mpeg_audio, Codec::ac3, Codec::opus}) {
      SoundFramer framer(codec == Codec::opus ? opus_format(2) : static_cast<uint32_t>(codec));
      std::deque<Packet> frames;
      framer.add(piece_of(garbage, 0), frames);
      for (const Packet& frame : frames) ASSERT_LE(frame.payload.size(), garbage.size());
    }
  }
}

}  // namespace
}  // namespace framealign::media
