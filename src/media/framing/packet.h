#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "agent/capture/anchor_fit.h"
#include "media/common/codec.h"
#include "media/common/sei_times.h"

namespace framealign::media {

inline constexpr uint32_t kVideoTicksPerSecond = 90000;

enum class SenderClock : uint8_t { wall, monotonic };
inline Duration read_clock(SenderClock clock) {
  return clock == SenderClock::wall ? std::chrono::system_clock::now().time_since_epoch()
                                    : std::chrono::steady_clock::now().time_since_epoch();
}

enum class TimeSource : uint8_t { pts, timecode, misb, rtcp };
inline constexpr std::array<std::string_view, 4> kTimeSourceNames{"pts", "timecode", "misb", "rtcp"};
constexpr std::string_view name_of(TimeSource source) { return kTimeSourceNames[static_cast<size_t>(source)]; }

// When the sender says that a frame was captured.
struct Stamp {
  SenderClock clock = SenderClock::wall;
  Duration reading{};
  std::string_view fault;  // a literal; if not empty, why the transport alone shows that there is no such time
  std::optional<TimeSource> source;  // that gave the reading, or should have
  Duration counted_for{};            // by the timeline, since the sender last read its clock
  std::optional<Moment> exact;       // from a sender in this process, in place of a reading
};

struct Timing {
  TimelineTime pts{};
  Duration decode_lead{};
  Stamp stamp;
  bool has_dts = false;
  bool tie_is_guessed = false;  // of sound: nothing but its first arrival puts it on the picture's timeline

  TimelineTime dts() const { return pts - decode_lead; }
  Timing later_by(Duration span) const {
    Timing later = *this;
    later.pts += span;
    later.stamp.reading += span;
    if (later.stamp.exact) later.stamp.exact->time += span;
    return later;
  }
};

struct Arrival {
  MachineTime time{};
  Duration buffered{};  // how long the transport kept it on this machine before that

  MachineTime at_machine() const { return time - buffered; }
};

// What a connection has shown of its path so far.
struct PathFacts {
  Duration least_round_trip{};
  Duration arrival_error{};  // how early its transport's times may be just now
};

// Bytes of one track, as its transport cut them. They need not start or end with a frame.
struct Piece {
  enum class End : uint8_t {
    unknown,
    of_sending,  // the sender paused here, as most do only after a frame
    of_frame,    // as its transport demands, though some relays send each slice so
    proven,      // a parser has found that the picture ends here
  };

  size_t track = 0;
  uint32_t format = 0;  // as an entry's
  ByteView bytes;
  ByteView parameter_sets;  // that came beside the stream, in Annex B
  std::optional<Timing> timing;
  Arrival arrival;
  End end = End::unknown;
  bool after_loss = false;     // something is missing between the track's last piece and this one
  bool may_hide_loss = false;  // its transport cannot always tell
  bool near_loss = false;      // something else of its stream was lost just before
  MachineTime tables_came{};   // last, before it; their counters would have shown a loss
  bool with_pictures = false;  // of sound: its program has a picture that can be carried
  bool is_damaged = false;     // these two: as the parser of a `proven` piece says
  bool needs_others = false;
};

// One whole frame of picture or sound.
struct Packet {
  uint32_t format = 0;
  Bytes payload;
  Timing timing;
  Arrival arrival;
  std::optional<FrameRate> stated_rate;  // by the bitstream
  bool after_loss = false;
  bool key = false;
  SeiTimes sei;
};

}  // namespace framealign::media
