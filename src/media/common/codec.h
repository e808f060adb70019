#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/wire/codec.h"

struct AVCodecParameters;

// The little that the edges need to know about what is inside a frame.
namespace framealign::media {

constexpr uint32_t four_characters(std::string_view code) {
  return static_cast<uint32_t>(code[0] | code[1] << 8 | code[2] << 16 | code[3] << 24);
}

// An entry's `format`. Video is Annex B with its parameter sets in each keyframe; audio is one ADTS frame.
enum class Codec : uint32_t {
  h264 = four_characters("H264"),
  hevc = four_characters("HEVC"),
  aac = four_characters("ADTS"),
};
std::optional<Codec> codec_of(uint32_t format);

// A camera's sound travels as a camera of its own, under this name.
inline std::string audio_name(const std::string& camera) { return camera + ".audio"; }

struct PictureHead {
  bool key = false;
  std::vector<std::byte> parameter_sets;  // with their start codes
};
PictureHead read_picture_head(Codec codec, ByteView frame);
// From the delimiter that starts each frame in MPEG-TS.
std::optional<Codec> codec_by_delimiter(ByteView frame);
// How many frames may precede a frame in decode order and follow it in capture order.
int reorder_depth(Codec codec, ByteView keyframe);

struct AdtsFrame {
  static constexpr uint32_t kSamples = 1024;
  ByteView whole;
  ByteView raw;  // without its header
  uint32_t sample_rate = 0;
  uint16_t config = 0;  // the AudioSpecificConfig that an MP4 file wants

  FrameRate rate() const { return {sample_rate, kSamples}; }
};
std::optional<AdtsFrame> first_adts_frame(ByteView bytes);

// What a muxer must know of a track before its first frame.
struct TrackFormat {
  Codec codec = Codec::h264;
  FrameRate rate;
  std::vector<std::byte> setup;  // parameter sets, or an AudioSpecificConfig
  int width = 0;
  int height = 0;
  FRAMEALIGN_FIELDS(codec, rate, setup, width, height)

  static std::optional<TrackFormat> of(uint32_t format, FrameRate rate, ByteView keyframe);
  void describe(AVCodecParameters& parameters) const;
  bool operator==(const TrackFormat&) const = default;
};

}  // namespace framealign::media
