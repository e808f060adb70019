#pragma once

#include <optional>

#include "media/common/video_syntax.h"

// The times that an encoder can put in a picture's SEI.
namespace framealign::media {

// H.264's pic_timing, or HEVC's time_code.
struct Timecode {
  int32_t second = 0;  // of the day
  int32_t frame = 0;
  bool drops_frames = false;
  bool operator==(const Timecode&) const = default;
};

// MISB ST 0604.
struct MisbTime {
  Duration since_1970{};
  bool is_locked = false;
  bool operator==(const MisbTime&) const = default;
};

struct SeiTimes {
  std::optional<Timecode> timecode;
  std::optional<MisbTime> misb;
  // If the timecode leaves units out. By the standard they have not changed, but GStreamer leaves out those that are 0.
  std::optional<int32_t> second_with_zeros;
};

// Takes pictures in decode order. A message that is damaged or cut short counts as none.
class SeiTimeReader {
 public:
  explicit SeiTimeReader(Codec codec) : codec_(codec) {}
  SeiTimes read(const PictureHead& head);

 private:
  // What H.264's SPS says of pic_timing.
  struct Layout {
    bool has_timecodes = false;
    uint32_t delay_bits = 0;
    uint32_t offset_bits = 24;
  };

  static Layout layout_in(ByteView sequence_set);
  void read_timecodes(ByteView message, SeiTimes& times);
  SeiTimes read_timecode(BitReader& reader, std::optional<int32_t> last_second) const;

  Codec codec_;
  Layout layout_;
  std::optional<int32_t> last_second_;  // a timecode may leave out the units that have not changed
};

}  // namespace framealign::media
