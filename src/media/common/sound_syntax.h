#pragma once

#include <optional>
#include <vector>

#include "media/common/codec.h"

// The headers of frames of sound. Each states its frame's length, so a frame need not wait for the next, as it would in
// libavcodec's parsers. `format` is an entry's.
namespace framealign::media {

inline constexpr size_t kLongestSoundHeader = 9;

struct SoundHead {
  size_t size = 0;  // of the whole frame, which may be more than has come
  FrameRate rate;   // samples a second, and samples in this frame
};
// Of the frame at the start of `bytes`. An Opus packet is all of them.
std::optional<SoundHead> read_sound_head(uint32_t format, ByteView bytes);
bool is_one_adts_frame(ByteView bytes);

// What a decoder must be told: an AudioSpecificConfig or an OpusHead. Of the others, it is their layer and channels.
std::vector<std::byte> sound_setup(uint32_t format, ByteView frame);
void describe_sound(Codec codec, ByteView setup, AVCodecParameters& parameters);
ByteView sample_for_movie(Codec codec, ByteView frame);  // without an ADTS header

// An MP3 frame's data may begin in room that earlier frames left free.
struct Reservoir {
  size_t reaches_back = 0;  // in bytes of such room
  size_t room = 0;          // of this frame
};
Reservoir reservoir_of(uint32_t format, ByteView frame);  // zeros for any other sound

int opus_channels_in(ByteView setup);
int opus_channels_of(uint32_t format);  // zero unless it is Opus
// Of a stream whose channels are mapped in the usual way.
std::optional<uint32_t> opus_format_of(const AVCodecParameters& parameters);

// Most layouts of AAC's channels have a number in the ADTS header. The rest are spelt out, often in the first frame
// only.
bool needs_channel_list(ByteView adts_frame);
ByteView channel_list_of(ByteView adts_frame);  // empty if it has none
std::vector<std::byte> with_channel_list(ByteView adts_frame, ByteView list);
std::vector<std::byte> with_adts_header_of(ByteView adts_frame, ByteView sample);

}  // namespace framealign::media
