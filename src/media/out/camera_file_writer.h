#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/wire/view.h"
#include "media/out/decode_order.h"
#include "media/out/gap_index.h"
#include "media/out/movie.h"

namespace framealign::media {

// Turns one camera's frames and its sound into the samples of its files. A camera starts another part, in another file,
// only when its format changes or the time of day steps back.
class CameraFileWriter {
 public:
  // All that is needed to go on after a restart.
  struct State {
    std::string camera;
    DecodeOrder::Progress pictures;
    DecodeOrder::Progress sounds;
    uint32_t part = 0;  // from 1
    bool fits = false;  // the last keyframe went into this part
    MovieLayout layout;
    SlotPicker slots;
    TrackClock picture_clock;
    TrackClock sound_clock;
    FRAMEALIGN_FIELDS(camera, pictures, sounds, part, fits, layout, slots, picture_clock, sound_clock)
  };
  struct Passage {
    uint32_t part = 0;
    MovieLayout layout;
    std::vector<Sample> samples;
  };
  // A clip's bounds. Without them, a file starts at its first keyframe.
  struct Bounds {
    ClusterTime start{};
    ClusterTime end{};
  };

  CameraFileWriter(State state, std::optional<Bounds> bounds, const View& view, GapIndex& gaps);

  void add(const Frame& frame, bool sound, uint64_t group);
  void add_early(const Frame& frame, uint64_t group) { pictures_.add_early(frame, group); }
  // Everything that is ready, unless a file is about to start and its sound may yet come.
  std::vector<Passage> cut(ClusterTime now, bool last);

  const State& state() const { return state_; }  // as of the last cut that gave anything
  std::optional<uint64_t> oldest_group() const;  // of the frames that state() does not cover
  bool within_bundle(ClusterTime end) const { return pictures_.holds_bundle_begun_by(end); }
  std::string timecode_at(ClusterTime time) const;

 private:
  struct Pending {
    Frame frame;
    bool sound = false;
  };

  WallTime time_of_day_at(ClusterTime time) const;
  std::optional<TrackFormat> next_sound_format(ClusterTime from) const;
  bool start_part_if_needed(const Frame& keyframe, ClusterTime slot);
  std::optional<Sample> picture_sample(const Frame& frame, ClusterTime slot);
  std::optional<Sample> sound_sample(const Frame& frame);
  bool follows_last_picture(const EntryHeader& header) const;
  void note_hole(const EntryHeader& header, int64_t number);

  State state_;
  std::optional<Bounds> bounds_;
  const View& view_;
  GapIndex& gaps_;
  DecodeOrder pictures_;
  DecodeOrder sounds_;
  std::deque<Pending> pending_;
  uint64_t pending_since_ = 0;
  std::optional<EntryHeader> last_picture_;  // in capture order
};

}  // namespace framealign::media
