#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/time.h"

namespace framealign {

inline constexpr int kExitHeld = 0;
inline constexpr int kExitBroken = 1;

// The ways in which a run can break a promise.
enum class Breach : uint8_t {
  misaligned,   // a group spans more than 8.3 ms of true time
  altered,      // a payload differs from what was captured, or never was
  repeated,     // released twice, or both released and named in a gap
  missing,      // saved, but neither released nor named in a gap
  disordered,   // instants, group numbers or a camera's frames do not increase
  overdue,      // handed to a live output more than 1.5 s after capture
  mismarked,    // a late camera is not marked, or a camera in the group is
  shifted,      // the delay or a frame's instant moved
  undecodable,  // released without a frame that it depends on
  frozen,       // an output stood still for more than 2 s
  split,        // one genlocked exposure left in several groups
  scattered,    // more than four groups in a period
  withheld,     // timely, but not released
  unsaved,      // from a working machine, but never taken or never acknowledged
  incomplete,   // saved, but not given to a recorder
  unheeded,     // a subscription began late, or ended unasked
  unrecorded,   // acknowledged, but not in a recording once all faults had healed
  unsafe,       // a show was called safe while a recording lacked frames
  unfinished,   // a recording never ended, or a show was never called safe, once all faults had healed
};
inline constexpr auto kBreachNames =
    std::to_array<std::string_view>({"misaligned", "altered", "repeated", "missing", "disordered", "overdue",
                                     "mismarked", "shifted", "undecodable", "frozen", "split", "scattered", "withheld",
                                     "unsaved", "incomplete", "unheeded", "unrecorded", "unsafe", "unfinished"});

inline std::string_view name_of(Breach breach) { return kBreachNames.at(static_cast<size_t>(breach)); }

struct Violation {
  Breach breach = Breach::misaligned;
  Duration at{};  // from the start of capture
  std::string detail;
};

struct ProcessUse {
  std::string role;  // "node", "agent", "output" or "gateway"
  uint32_t index = 0;
  double cpu_s = 0;  // during the capture
  double peak_rss_mb = 0;
  std::vector<uint32_t> full_seconds;  // of the capture, in which its main loop was seldom idle
};

struct Share {
  uint64_t part = 0;
  uint64_t whole = 0;
  double fraction() const { return whole == 0 ? 1 : static_cast<double>(part) / static_cast<double>(whole); }
};

// Frames in a row that an output subscribed to, and did not get.
struct PictureHole {
  Duration length{};
  Duration at{};  // from the start of capture
  uint32_t output = 0;
  uint32_t camera = 0;
};

// How long one complete output waited for frames.
struct OutputWait {
  Duration length{};
  Duration at{};  // from the start of capture
  uint32_t output = 0;
};

struct Figures {
  uint64_t groups = 0;
  uint64_t frames_released = 0;
  uint64_t late_marks = 0;
  Duration worst_spread{};
  Duration worst_age{};
  Duration picture_freeze{};
  Duration lateness_p999{};  // hand-over after true capture time + delay, at live outputs with no fault of their own
  Duration worst_lateness{};
  Duration ack_p99{};         // from the encoder's hand-over to the acknowledgement
  Duration recorder_pause{};  // the longest, while a node had a fault
  Share saved;                // of the frames that agents took
  Share timely;               // released, of the timely frames
  Share together;             // genlocked exposures that left in one group
  // One for each complete output: its longest wait between frames that nothing excuses, and a replay's for its first.
  std::vector<OutputWait> complete_pauses;
  std::vector<OutputWait> replay_pauses;
  std::vector<OutputWait> replay_starts;
  // The rest accept no excuse.
  Share delivered;  // of the frames that outputs subscribed to
  Share on_air;     // the same at live outputs, from each subscription's first keyframe
  Share recorded;   // and at recorders
  Share kept;       // of the acknowledged frames that recordings owe
  size_t recordings = 0;
  PictureHole longest_hole;
  std::map<std::string, uint64_t> gap_frames;  // by reason
  uint64_t late_references = 0;
};

struct Verdict {
  std::string name;
  uint64_t seed = 0;
  Duration duration{};
  Duration timely_margin{};
  bool needs_timely_frames = false;
  std::vector<uint32_t> live_outputs_not_judged;  // as no frame was timely at them
  Figures figures;
  std::array<uint64_t, kBreachNames.size()> counts{};
  std::vector<Violation> violations;  // the first few of each kind, in order of time
  std::vector<std::string> failures;  // of the run itself, such as a crash
  std::vector<ProcessUse> processes;

  uint64_t count(Breach breach) const { return counts.at(static_cast<size_t>(breach)); }
  uint64_t breaches() const;
  bool judged_nothing() const { return !live_outputs_not_judged.empty() && figures.timely.whole == 0; }
  bool held() const;
  int exit_code() const { return held() ? kExitHeld : kExitBroken; }
  std::string text() const;
  std::string json() const;  // one object, to which a driver can add members
};

}  // namespace framealign
