#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"
#include "base/wire/codec.h"
#include "media/common/libav.h"

// The formats that the edges carry, and how an entry's `format` names them.
namespace framealign::media {

constexpr uint32_t four_characters(std::string_view code) {
  return static_cast<uint32_t>(code[0] | code[1] << 8 | code[2] << 16 | code[3] << 24);
}

// Video is Annex B, with its parameter sets in each keyframe. Sound is one frame, with its header.
enum class Codec : uint32_t {
  h264 = four_characters("H264"),
  hevc = four_characters("HEVC"),
  aac = four_characters("ADTS"),
  mpeg_audio = four_characters("MPGA"),  // MP2 and MP3
  ac3 = four_characters("AC-3"),
  opus = four_characters("OPS0"),  // an Opus packet does not count its channels, so the last character does
};
constexpr bool is_video(Codec codec) { return codec == Codec::h264 || codec == Codec::hevc; }
std::optional<Codec> codec_of(uint32_t format);
std::optional<Codec> codec_of(AVCodecID id);
bool is_sound(uint32_t format);
AVCodecID id_of(Codec codec);
uint32_t opus_format(int channels);

// A camera's track 0 is its picture. Each track of sound travels as a camera of its own: NAME.audio, NAME.audio2...
inline constexpr size_t kMaxSoundTracks = 8;
inline constexpr size_t kMaxTracks = 1 + kMaxSoundTracks;
std::string track_name(const std::string& camera, size_t track);
std::string camera_of(const std::string& name);  // of a track; any other name is its own

// What a muxer must know of a track before its first frame.
struct TrackFormat {
  Codec codec = Codec::h264;
  FrameRate rate;                // of sound: samples a second, and samples in a frame
  std::vector<std::byte> setup;  // parameter sets, or as SoundHead has it
  int width = 0;
  int height = 0;
  FRAMEALIGN_FIELDS(codec, rate, setup, width, height)

  static std::optional<TrackFormat> of(uint32_t format, FrameRate rate, ByteView keyframe);
  void describe(AVCodecParameters& parameters) const;
  // Whether one track of a file can hold both. Frames bring their own parameter sets and lengths.
  bool continues(const TrackFormat& earlier) const;
};

}  // namespace framealign::media
