#include "media/out/mp4/picture_look.h"

#include <algorithm>

#include "media/common/video_syntax.h"

namespace framealign::media {

// Only a decoder tells of these. It is given no more than a slice's header, so it fails at once, and quietly.
PictureLook PictureLook::of(Codec codec, ByteView keyframe) {
  constexpr size_t kSliceHeaderBytes = 256;
  const Owned<AVCodecContext> decoder(avcodec_alloc_context3(avcodec_find_decoder(id_of(codec))));
  invariant(decoder != nullptr);
  decoder->error_concealment = 0;
  decoder->log_level_offset = AV_LOG_TRACE;
  if (avcodec_open2(decoder.get(), nullptr, nullptr) < 0) return {};
  const size_t head = read_picture_head(codec, keyframe).slice_at.value_or(0) + kSliceHeaderBytes;
  avcodec_send_packet(decoder.get(), packet_of(keyframe.first(std::min(head, keyframe.size()))).get());
  return {decoder->sample_aspect_ratio, decoder->color_primaries, decoder->color_trc, decoder->colorspace,
          decoder->color_range};
}

void PictureLook::describe(AVStream& stream) const {
  AVCodecParameters& parameters = *stream.codecpar;
  stream.sample_aspect_ratio = parameters.sample_aspect_ratio = pixel_shape;
  parameters.color_primaries = primaries;
  parameters.color_trc = transfer;
  parameters.color_space = matrix;
  parameters.color_range = range;
}

}  // namespace framealign::media
