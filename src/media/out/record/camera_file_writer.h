#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/wire/view.h"
#include "media/common/video_syntax.h"
#include "media/out/gap_index.h"
#include "media/out/mp4/movie.h"
#include "media/out/record/clip_bounds.h"
#include "media/out/record/decodability.h"
#include "media/out/record/file_calendar.h"
#include "media/out/record/leftovers.h"
#include "media/out/record/picture_holes.h"
#include "media/out/record/waiting_frames.h"
#include "playout/output/group.h"

namespace framealign::media {

inline constexpr Duration kOtherTracksShowWithin = 3s;  // of a source's first, if it has any
inline constexpr Duration kStepBack = 500ms;            // of the time of day: a file can absorb less

// Turns one camera's frames and its sound into the samples of its files. A camera starts another part, in another file,
// only when a format changes, or its timecode could not count on. That is one reel.
class CameraFileWriter {
 public:
  // All that is needed to go on after a restart.
  struct State {
    struct Track {
      Decodability order;
      TrackClock clock;
      FRAMEALIGN_FIELDS(order, clock)
    };

    std::string camera;
    std::vector<Track> tracks = std::vector<Track>(kMaxTracks);
    uint32_t part = 0;             // from 1
    bool fits = false;             // every picture since the last keyframe went into this part
    bool takes_new_sound = false;  // this part's file can be given another track
    MovieLayout layout;
    SlotPicker slots;  // its known tick is the slot of the picture with the greatest PTS
    FRAMEALIGN_FIELDS(camera, tracks, part, fits, takes_new_sound, layout, slots)
  };
  struct Passage {
    uint32_t part = 0;
    MovieLayout layout;
    std::vector<Sample> samples;
    bool sets_vary = false;  // a picture has parameter sets that the layout lacks
  };
  using Bounds = ClipBounds;  // without them, a file starts at its first keyframe

  CameraFileWriter(State state, std::optional<Bounds> bounds, Calendar calendar, GapIndex& gaps);

  // Each track's in decode order. It `follows_on` if nothing of its stream is missing since the last.
  void add(const Frame& frame, size_t track, bool follows_on);
  // Everything that is ready. A keyframe that may start a file waits a little for its sound, and sound that this file
  // cannot take waits for the next. Nothing waits past the `last` cut: it is written, or gets a row.
  std::vector<Passage> cut(ClusterTime now, bool last);
  bool end_part() { return !std::exchange(part_is_over_, true); }  // its file can take no more; false if that is known
  bool end_part_at_keyframe() { return !std::exchange(part_is_ending_, true); }     // false if it is doing so
  std::vector<Leftover> take_leftovers() { return std::exchange(leftovers_, {}); }  // a clip has none
  std::string take_half_frame_rows() { return std::exchange(half_frame_rows_, {}); }
  void renumber_part(uint32_t part) { state_.part = part; }

  const State& state() const { return state_; }  // as of the last cut that gave anything
  // Whether this is the first of that log's frames that state() does not cover.
  bool waits_with(const Camera& log, Position position) const;
  // With intra refresh: how much earlier a clip's frames must start, for its first picture to be whole.
  Duration lead_needed() const { return lead_needed_; }
  bool missed_its_pictures() const { return has_pictures_ && !shows_pictures_; }  // for a clip: none is in its bounds

 private:
  std::string timecode_at(ClusterTime time) const;
  Bounds bounds_in(uint32_t era) const;
  bool ready_to_start(ClusterTime now, bool last);
  bool is_shown(const EntryHeader& picture) const;
  bool is_outside(const EntryHeader& frame) const;
  Duration step_to(ClusterTime time) const;
  bool goes_on_at(ClusterTime time) const;
  void start_part(MovieLayout::Track first, ClusterTime time, ClusterTime earliest);
  void emit(Sample sample);
  void leave_out(const Frame& frame, ClusterTime time, std::string_view reason);
  void note_doubt(const Frame& frame, ClusterTime time);
  void note_progress();

  ClusterTime pick_slot(SlotPicker& slots, const EntryHeader& picture) const;
  bool write_keyframe(ClusterTime now, bool last);
  bool awaits_more(const EntryHeader& keyframe, bool starts_part) const;
  void write_first_keyframe(const WaitingFrame& keyframe, const TrackFormat& format, bool old_part_takes_it);
  size_t leading_frames() const;
  bool follows_on(const WaitingFrame& picture) const;
  bool header_has_sets_of(const PictureHead& head) const;
  void write_picture();
  void write_picture(const WaitingFrame& picture, ClusterTime slot);
  void note_half_frames(const EntryHeader& picture, int64_t number);
  void note_refresh(const Frame& keyframe, ClusterTime slot);
  void note_hole(const EntryHeader& header, int64_t number);

  bool takes(size_t track, const TrackFormat& sound) const;
  void write_sound_before(ClusterTime until, ClusterTime give_up_through);
  bool write_sound(const WaitingFrame& sound, bool may_wait);
  void fill_with_silence(const WaitingFrame& sound, int64_t pts, int64_t duration);
  void emit_sound(const WaitingFrame& sound, Bytes payload, int64_t pts, int64_t duration);

  State state_;
  std::optional<Bounds> bounds_;
  FileCalendar calendar_;
  GapIndex& gaps_;
  PictureHoles holes_;
  std::vector<Decodability> orders_;
  std::deque<WaitingFrame> pictures_;
  SoundQueue sounds_;
  std::vector<Passage> passages_;
  std::vector<Leftover> leftovers_;
  std::string half_frame_rows_;
  std::optional<std::pair<int64_t, int>> last_shift_;  // the latest frame of this part that has a row, and its halves
  ClusterTime greatest_slot_{};                        // in the file
  bool part_is_over_ = false;
  bool part_is_ending_ = false;
  bool part_is_new_ = false;  // this cut has started it
  bool gop_is_damaged_ = false;
  bool has_pictures_ = false;
  bool shows_pictures_ = false;
  std::optional<Position> next_picture_;
  Duration lead_needed_{};
  std::array<int64_t, kMaxTracks> sound_durations_{};  // of each track's last sample
};

}  // namespace framealign::media
