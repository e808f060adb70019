#include <gmock/gmock.h>

#include "made_streams.h"
#include "media/framing/sound_framer.h"
#include "media/transport/flv_reader.h"
#include "media/transport/rtp_stream.h"
#include "platform/io/real_host.h"

namespace framealign::media {
namespace {

using made::Buffer;
using ::testing::HasSubstr;

constexpr unsigned kSound = 8;
constexpr unsigned kPicture = 9;

Buffer number(uint64_t value, int bytes) {
  Buffer out;
  while (bytes-- > 0) out.push_back(static_cast<std::byte>(value >> 8 * bytes));
  return out;
}

Buffer joined(std::initializer_list<ByteView> parts) {
  Buffer out;
  for (const ByteView part : parts) out.insert(out.end(), part.begin(), part.end());
  return out;
}

Buffer tag(unsigned kind, uint32_t ms, ByteView body) {
  return joined(
      {number(kind, 1), number(body.size(), 3), number(ms, 3), number(ms >> 24, 1), Buffer(3), body, Buffer(4)});
}

Buffer hevc_setup(ByteView keyframe) {
  Buffer setup = joined({number(1, 1), Buffer(20), number(0x0303, 2)});
  for (const ByteView set : read_picture_head(Codec::hevc, keyframe).parameter_sets)
    setup = joined({setup, number(byte_at(set, 0) >> 1, 1), number(1, 2), number(set.size(), 2), set});
  return setup;
}

TEST(Flv, HevcInEitherFormKeepsItsSlicesAndStampsThroughAWrap) {
  const std::vector<made::Frame> frames = made::video(Codec::hevc, 20, "keyint=10:bframes=2:slices=2:open-gop=0");
  for (const bool is_enhanced : {true, false}) {
    made::Collector out;
    FlvReader reader(out);
    const auto head = [&](unsigned kind) {
      return is_enhanced ? joined({number(0x90 | kind, 1), bytes_of("hvc1")}) : number(0x1c00 | kind, 2);
    };
    reader.add(tag(kPicture, 0, joined({head(0), Buffer(is_enhanced ? 0 : 3), hevc_setup(frames[0].bytes)})), {});
    std::vector<Buffer> sent;
    for (const made::Frame& frame : frames) {
      Buffer& slices = sent.emplace_back();
      const int64_t dts = (frame.dts - frames[0].dts) / 90;
      for (const ByteView unit : made::units_of(frame.bytes)) {
        if (byte_at(unit, 0) >> 1 >= 32) continue;
        append_unit(slices, unit);
        const Buffer lead = number((frame.pts - frames[0].dts) / 90 - dts, 3);
        reader.add(
            tag(kPicture, static_cast<uint32_t>(dts - 300), joined({head(1), lead, number(unit.size(), 4), unit})), {});
      }
    }
    out.end_of_stream();
    ASSERT_EQ(out.pictures.size(), frames.size());
    for (size_t at = 0; at < frames.size(); ++at) {
      const Packet& picture = out.pictures[at];
      EXPECT_EQ(picture.key, frames[at].key);
      EXPECT_TRUE(text_of(picture.payload.view()).ends_with(text_of(sent[at]))) << at;
      EXPECT_NEAR(to_ms(picture.timing.pts - out.pictures[0].timing.pts),
                  static_cast<double>(frames[at].pts - frames[0].pts) / 90, 1);
    }
  }
}

TEST(Flv, OtherCodecsAreRefusedByName) {
  made::Collector out;
  FlvReader reader(out);
  reader.add(tag(kPicture, 0, joined({number(0x91, 1), bytes_of("av01"), Buffer(20)})), {});
  EXPECT_THAT(out.refusal, HasSubstr("av1"));
  reader.add(tag(kSound, 0, joined({number(0x72, 1), Buffer(20)})), {});
  EXPECT_THAT(out.refusal, HasSubstr("pcm_alaw"));
}

class SoundSink final : public PieceSink {
 public:
  void add(const Piece& piece) override { framer.add(piece, frames); }
  void refuse(size_t /*track*/, const std::string& cause) override { refusal = cause; }
  void remark(const std::string& /*text*/) override {}
  void end_of_stream() override {}

  SoundFramer framer{static_cast<uint32_t>(Codec::aac)};
  std::deque<Packet> frames;
  std::string refusal;
};

const Buffer kBare(100, std::byte{0x21});
const Buffer kWithHeader = joined({number(0xfff14c800d7ffc, 7), kBare});

TEST(Flv, AacWithNoSetupIsFoundUnreadable) {
  for (const bool has_setup : {true, false}) {
    SoundSink out;
    FlvReader reader(out);
    reader.add(tag(kSound, 0, joined({number(0xaf00, 2), number(0x1190, has_setup ? 2 : 0)})), {});
    for (uint32_t frame = 0; frame < 50; ++frame)
      reader.add(tag(kSound, 21 * frame, joined({number(0xaf01, 2), kBare})), {});
    EXPECT_EQ(out.frames.size(), has_setup ? 50 : 0);
    EXPECT_NE(out.framer.is_unreadable(), has_setup);
  }
}

void send_over_rtp(ByteView payload, SoundSink& out) {
  const auto host = RealHost::create().value();
  TsReader unused({}, out, *host);
  RtpStream stream({.track = 1,
                    .description = "m=audio 0 RTP/AVP 97\na=rtpmap:97 mpeg4-generic/48000/2\na=fmtp:97 mode=AAC-hbr;"
                                   "sizelength=13;indexlength=3;indexdeltalength=3;config=1190\n",
                    .expect_reports = false},
                   out, unused);
  for (uint16_t frame = 0; frame < 50; ++frame)
    stream.add(made::rtp_packet(97, frame, 1024 * frame, true, payload), MachineTime(1h + frame * 21ms));
}

TEST(RtpSound, AacHasOneHeaderHoweverTheCameraPacksIt) {
  const auto packed = [](ByteView frame) { return joined({number(16, 2), number(frame.size() << 3, 2), frame}); };
  for (const Buffer& payload : {packed(kBare), packed(kWithHeader), kWithHeader}) {
    SoundSink out;
    send_over_rtp(payload, out);
    ASSERT_EQ(out.frames.size(), 50);
    EXPECT_EQ(out.frames.back().payload.size(), kWithHeader.size());
    EXPECT_EQ(out.refusal, "");
  }
}

TEST(RtpSound, WhatCannotBeUnpackedIsRefused) {
  SoundSink out;
  send_over_rtp(kBare, out);
  EXPECT_THAT(out.refusal, HasSubstr("not packed in RTP as its description says"));
}

}  // namespace
}  // namespace framealign::media
