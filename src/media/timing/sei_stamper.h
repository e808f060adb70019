#pragma once

#include <optional>

#include "media/framing/packet.h"

namespace framealign::media {

inline constexpr std::string_view kEncoderUnlocked =
    "the encoder says that its clock is not locked, though it was; check its NTP, PTP or GPS";
inline constexpr std::string_view kLockUnknown =
    "the encoder has never said that its clock is locked, so its MISB times are only assumed to be right; check its "
    "NTP, PTP or GPS, and that it clears the status bit for an unknown lock";

inline constexpr std::string_view kUnknownJam =
    "drop-frame timecode strays from the time of day by several frames, according to when its generator was set; give "
    "that time as --daily-jam";
inline constexpr Duration kMostDropFrameError = 150ms;  // 60 ms within ten minutes, and 86 ms in a day

// Gives each picture a stamp from the times in its SEI. A picture that has none, or one that no other bears out, counts
// on from the last by its PTS. So damage to one picture's SEI costs nothing.
class SeiStamper {
 public:
  SeiStamper(TimeSource source, FrameRate rate, std::optional<Duration> daily_jam = {})
      : source_(source), rate_(rate), daily_jam_(daily_jam) {}

  // In capture order. `now` is the time of day at which the picture came, which gives a timecode its date.
  Stamp add(TimelineTime pts, const SeiTimes& times, WallTime now);
  bool needs_daily_jam() const { return !daily_jam_ && drops_frames_; }
  // MISB has one bit for a lost lock and for an encoder that cannot tell, and some always set it.
  bool is_lock_unknown() const { return lock_ == Lock::unknown; }

 private:
  enum class Lock : uint8_t { unstated, unknown, held, lost };
  struct Point {
    TimelineTime pts{};
    Duration reading{};
    int64_t turn = 0;
  };
  struct Label {
    TimelineTime pts{};
    Timecode timecode;
    int64_t turn = 0;
  };

  Timecode completed(Timecode timecode, std::optional<int32_t> second_with_zeros, TimelineTime pts, WallTime now) const;
  std::optional<Duration> reading_of(const Label& label, WallTime now);
  void note_lock(bool is_locked);
  void learn_counting(const Label& label);
  Duration counted_on(const Point& from, TimelineTime pts) const;
  bool bears_out(const std::optional<Point>& earlier, const Point& point) const;

  TimeSource source_;
  FrameRate rate_;
  std::optional<Duration> daily_jam_;
  bool drops_frames_ = false;
  int64_t turns_ = 0;
  std::optional<Point> believed_;
  std::optional<Point> stray_;  // the last since then
  Lock lock_ = Lock::unstated;

  int64_t labels_a_second_ = 0;  // once that is known; above 30 fps, an encoder may count pairs of frames
  std::optional<Label> first_of_second_;
  std::optional<Label> last_label_;
};

}  // namespace framealign::media
