#pragma once

#include <memory>
#include <vector>

#include "media/transport/input.h"

namespace framealign::media {

// Passes one stream, as libavformat describes it, to a sink in the form that entries have, or refuses it by name.
class TrackReader {
 public:
  TrackReader();
  ~TrackReader();
  TrackReader(const TrackReader&) = delete;
  TrackReader& operator=(const TrackReader&) = delete;

  // `piece` has all that the transport knows: its track, timing, arrival and losses.
  void pass(const AVStream& stream, const AVPacket& packet, Piece piece, PieceSink& sink);
  // The same with its bytes too, and any setup that replaces the last.
  void pass(const AVCodecParameters& parameters, ByteView new_setup, Piece piece, PieceSink& sink);

 private:
  class AdtsWrapper;

  void set_up(const AVCodecParameters& parameters, ByteView setup);
  void pass_picture(Piece piece, PieceSink& sink);
  static void pass_opus(Piece piece, PieceSink& sink);

  AVCodecID codec_ = AV_CODEC_ID_NONE;
  std::optional<uint32_t> format_;
  size_t length_bytes_ = 0;  // before each unit; none in Annex B
  std::unique_ptr<AdtsWrapper> to_adts_;
  std::vector<std::byte> parameter_sets_;
  bool has_new_sets_ = false;
  bool lost_ = false;
};

bool can_carry_picture(const AVCodecParameters& parameters);

}  // namespace framealign::media
