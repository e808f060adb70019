#pragma once

#include <deque>
#include <string>
#include <vector>

#include "media/common/video_syntax.h"
#include "media/framing/picture_framer.h"
#include "media/transport/input.h"

// Streams from libavcodec's encoders, and the means to wrap them wrongly.
namespace framealign::media::made {

using Buffer = std::vector<std::byte>;
inline constexpr int64_t kPeriodTicks = 3000;

struct Frame {
  Buffer bytes;
  int64_t pts = 0;  // at 90 kHz
  int64_t dts = 0;
  bool key = false;
};
std::vector<Frame> video(Codec codec, int count, const std::string& encoder_options);
std::vector<ByteView> units_of(ByteView frame);

struct Pes {
  Buffer bytes;
  std::optional<std::pair<int64_t, int64_t>> pts_and_dts;
  bool has_length = true;
  int length_error = 0;
};
// One program, whose picture is on `pid`. With `pcr_lead`, each stamped packet has a PCR so far before its DTS.
Buffer transport_stream(Codec codec, const std::vector<Pes>& packets, int pid = 0x100,
                        std::optional<int64_t> pcr_lead = {});
std::vector<Pes> one_pes_each(const std::vector<Frame>& frames);
Buffer rtp_packet(unsigned payload_type, uint16_t sequence, uint32_t ticks, bool marker, ByteView payload);

// Frames what an input finds.
class Collector final : public PieceSink {
 public:
  explicit Collector(bool trust_habit = false) : trust_habit_(trust_habit) {}

  void add(const Piece& piece) override;
  void refuse(size_t /*track*/, const std::string& cause) override { refusal = cause; }
  void remark(const std::string& /*text*/) override {}
  void end_of_stream() override;

  std::deque<Packet> pictures;
  std::string refusal;

 private:
  bool trust_habit_;
  std::optional<PictureFramer> framer_;
};

}  // namespace framealign::media::made
