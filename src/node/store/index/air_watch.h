#pragma once

#include <optional>

#include "base/wire/entry.h"

namespace framealign {

// Tells when the frames of a camera's source have stopped reaching this store, by the pauses that it usually makes.
class AirWatch {
 public:
  void start(MachineTime now);  // for a source whose ways are not yet known
  bool has_started() const { return last_frame_.has_value(); }
  void note_frame(const EntryHeader& header, MachineTime now);
  bool is_silent(MachineTime now) const;
  ClusterTime reached() const { return reached_; }

 private:
  // A pause that the source made counts at once. One of the path, or of this store, counts only if it recurs.
  struct Pauses {
    Duration own{};
    Duration longest{};
    Duration next_longest{};
  };

  Duration usual_pause() const;

  std::optional<MachineTime> last_frame_;
  ClusterTime reached_{};
  Position last_;
  ClusterTime last_sent_{};
  bool has_ended_ = false;
  bool awaits_keyframe_ = false;
  bool is_straggler_ = false;  // the last bundle came alone, after a silence
  MachineTime span_began_;
  Pauses pauses_;  // in this span
  Pauses before_;
  Duration longest_earlier_{};  // before those two spans
  MachineTime longest_earlier_at_;
};

}  // namespace framealign
