#pragma once

#include "agent/capture/tick_counter.h"
#include "media/transport/track_reader.h"

namespace framealign::media {

// Passes on the picture and sound of RTMP's messages, which are FLV's tags. libavformat 5.1 does not know their
// enhanced form, in which encoders send HEVC.
class FlvReader {
 public:
  static constexpr size_t kFileHeaderBytes = 13;
  static constexpr size_t kTagHeaderBytes = 11;

  explicit FlvReader(PieceSink& sink) : sink_(sink) {}

  static size_t size_of_tag(ByteView header);  // from that header to the next
  void add(ByteView tag, MachineTime arrival);

 private:
  struct Track {
    TrackReader reader;
    Owned<AVCodecParameters> parameters{avcodec_parameters_alloc()};
    std::vector<std::byte> new_setup;
  };
  struct Content {
    AVCodecID codec = AV_CODEC_ID_NONE;
    bool is_setup = false;
    Duration decode_lead{};
    ByteView bytes;
  };

  std::optional<Content> read_picture(ByteView body);
  std::optional<Content> read_sound(ByteView body);

  PieceSink& sink_;
  TickCounter counter_{1000, 32};
  Track picture_;
  Track sound_;
};

}  // namespace framealign::media
