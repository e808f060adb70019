#pragma once

#include <deque>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/wire/view.h"
#include "media/common/video_syntax.h"
#include "media/out/gap_index.h"
#include "media/out/mp4/movie.h"
#include "media/out/record/clip_bounds.h"
#include "media/out/record/decodability.h"
#include "media/out/record/leftovers.h"
#include "media/out/record/on_air_rows.h"
#include "media/out/record/part_contents.h"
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
      int64_t counted = TrackClock::kNever;  // for sound: the PTS at which a reader that counts samples has arrived
      FRAMEALIGN_FIELDS(order, clock, wire::kPeersOnly, wire::kMayEnd, counted)
    };

    std::string camera;
    std::vector<Track> tracks = std::vector<Track>(kMaxTracks);
    uint32_t part = 0;             // from 1
    bool fits = false;             // every picture since the last keyframe went into this part
    bool takes_new_sound = false;  // this part's file can be given another track
    MovieLayout layout;
    SlotPicker slots;
    FRAMEALIGN_FIELDS(camera, tracks, part, fits, takes_new_sound, layout, slots)
  };
  struct Passage {
    uint32_t part = 0;
    MovieLayout layout;
    std::vector<Sample> samples;
    bool sets_vary = false;  // a picture has parameter sets that the layout lacks
    PartContents contents;
    on_air::Changes air;  // from its first picture on
  };
  using Bounds = ClipBounds;  // without them, a file starts at its first keyframe

  CameraFileWriter(State state, std::optional<Bounds> bounds, Calendar calendar, GapIndex& gaps);

  // Each track's in decode order. It `follows_on` if nothing of its stream is missing since the last.
  void add(const Frame& frame, size_t track, bool follows_on, bool on_air = true);
  bool has_passed(const EntryHeader& sound);  // its file of pictures begins later, so it would leave that out
  // Everything that is ready. A keyframe that may start a file waits a little for its sound, and sound that this file
  // cannot take waits for the next. Nothing waits past the `last` cut: it is written, or gets a row.
  std::vector<Passage> cut(ClusterTime now, bool last);
  bool end_part() { return !std::exchange(part_is_over_, true); }  // its file can take no more; false if that is known
  bool end_part_at_keyframe() { return !std::exchange(part_is_ending_, true); }     // false if it is doing so
  std::vector<Leftover> take_leftovers() { return std::exchange(leftovers_, {}); }  // a clip has none
  // Sound that has waited in vain for the next file is then not left out, but must be given to another writer.
  void hand_back_stray_sound() { hands_back_strays_ = true; }
  std::set<std::pair<const Camera*, Position>> take_stray_sound() { return std::exchange(strays_, {}); }
  std::string take_half_frame_rows() { return std::exchange(half_frame_rows_, {}); }
  // A part of about this size ends at its next keyframe.
  void limit_parts_to(uint64_t bytes, uint64_t so_far) { std::tie(most_bytes_, bytes_) = std::pair(bytes, so_far); }
  void set_start_of_recording(ClusterTime start) { start_of_recording_ = start; }
  void renumber_part(uint32_t part) { state_.part = part; }

  const State& state() const { return state_; }  // as of the last cut that gave anything
  // Whether this is the first of that log's frames that state() does not cover.
  bool waits_with(const Camera& log, Position position) const;
  // With intra refresh: how much earlier a clip's frames must start, for its first picture to be whole.
  Duration lead_needed() const { return lead_needed_; }
  bool missed_its_pictures() const { return has_pictures_ && !shows_pictures_; }  // for a clip: none is in its bounds

 private:
  struct Pending {
    Frame frame;
    size_t track = 0;
    Position stands_at;                      // in the stream; a run that carries one on begins at its old place
    ClusterTime since = ClusterTime::max();  // the first cut that saw it
    bool on_air = true;
  };

  using Later = std::ranges::subrange<std::deque<Pending>::const_iterator>;

  // By which a track's count of samples is ahead of its time.
  struct Surplus {
    Duration length{};
    bool has_a_row = false;
  };

  // camera_file_writer.cpp
  static PictureHead head_of(const Frame& frame);
  static Duration refresh_time(const Frame& keyframe);
  Duration steps_between(ClusterTime from, ClusterTime to, uint32_t era) const;
  Duration steps_until(ClusterTime time) const;
  Duration redating() const;
  WallTime time_of_day_at(ClusterTime time) const;
  bool has_true_time_at(ClusterTime time) const;
  void anchor_at(ClusterTime time, bool goes_on);
  void recall_anchor(const EntryHeader& next);
  std::string timecode_at(const EntryHeader& frame, ClusterTime time) const;
  Bounds bounds_in(uint32_t era) const;
  ClusterTime capture_of(const EntryHeader& frame) const { return calendar_.time_in(era_, frame.capture, frame.era); }
  bool ready_to_start(ClusterTime now, bool last);
  bool is_shown(const EntryHeader& picture) const;
  bool has_passed_the_end(const EntryHeader& frame, size_t track);
  bool is_outside(const EntryHeader& frame) const;
  void drop_needless_lead_in(uint32_t era);
  Duration step_to(ClusterTime time, size_t track = 0) const;
  bool goes_on_at(ClusterTime time, size_t track = 0) const;
  void start_part(MovieLayout::Track first, ClusterTime time, ClusterTime earliest);
  void emit(Sample sample);
  void note_written(const Frame& frame, ClusterTime time);
  void leave_out(const Frame& frame, ClusterTime time, std::string_view reason);
  void count_missing(int64_t pictures);
  void note_progress();

  // camera_file_writer_pictures.cpp
  ClusterTime pick_slot(SlotPicker& slots, const EntryHeader& picture) const;
  bool write_keyframe(ClusterTime now, bool last);
  bool awaits_more(const EntryHeader& keyframe, bool starts_part) const;
  void write_first_keyframe(const Pending& keyframe, const TrackFormat& format, bool old_part_takes_it);
  size_t leading_frames() const;
  bool follows_on(const Pending& picture) const;
  static PictureHead without_picture_sets(const Frame& keyframe);
  bool header_has_sets_of(const PictureHead& head) const;
  void write_picture();
  void write_picture(const Pending& picture, ClusterTime slot);
  void note_air(const Pending& picture, int64_t number);
  void note_half_frames(const EntryHeader& picture, int64_t number);
  void note_refresh(const Frame& keyframe, ClusterTime slot);
  bool follows_last_picture(const EntryHeader& header) const;
  int64_t next_frame_number() const;
  void note_hole(const EntryHeader& header, int64_t number);
  void note_hole_before(int64_t number, int64_t slack);

  // camera_file_writer_sound.cpp
  bool takes(size_t track, const TrackFormat& sound) const;
  bool has_heard_all_sound() const;
  bool sound_has_changed() const;
  void write_sound_before(ClusterTime until, ClusterTime give_up_through);
  bool write_sound(const Pending& sound, const Later& later, bool may_wait);
  bool fill_before(const Pending& sound, const Later& later, int64_t pts, FrameRate rate, bool may_wait);
  std::optional<Duration> lateness_of_guess(const Pending& sound, const Later& later, Duration period) const;
  void note_surplus(const Pending& sound, int64_t pts);
  bool sound_runs_long(ClusterTime time) const;
  void fill_with_silence(const Pending& sound, int64_t pts, int64_t duration, Duration wander);
  void emit_sound(const Pending& sound, Bytes payload, int64_t pts, int64_t duration);

  State state_;
  std::optional<Bounds> bounds_;
  Calendar calendar_;
  GapIndex& gaps_;
  std::vector<Decodability> orders_;
  std::deque<Pending> pictures_;
  std::deque<Pending> sounds_;  // each track's in order
  std::vector<Passage> passages_;
  std::vector<Leftover> leftovers_;
  std::set<std::pair<const Camera*, Position>> strays_;
  bool hands_back_strays_ = false;
  std::string half_frame_rows_;
  std::optional<std::pair<int64_t, int>> last_shift_;  // the latest frame of this part that has a row, and its halves
  ClusterTime anchor_;       // the file keeps the time of day of this moment, its last keyframe, through any step
  uint32_t anchor_era_ = 0;  // 0 after a restart
  WallTime anchor_day_{};
  uint32_t era_ = 0;  // of the frame that is being written
  bool part_is_over_ = false;
  bool part_is_ending_ = false;
  bool part_is_new_ = false;  // this cut has started it
  bool gop_is_damaged_ = false;
  bool has_pictures_ = false;
  bool shows_pictures_ = false;
  bool holds_through_the_end_ = false;  // a clip's last picture is followed, with nothing lost, by one after its end
  std::optional<Position> next_picture_;
  Duration lead_needed_{};
  ClusterTime start_of_recording_{};
  std::array<Surplus, kMaxTracks> surpluses_{};
  uint64_t bytes_ = 0;  // of this part's samples
  uint64_t most_bytes_ = UINT64_MAX;
  std::array<RunId, kMaxTracks> runs_past_the_end_{};
  std::array<int64_t, kMaxTracks> sound_durations_{};  // of each track's last sample
  int64_t left_out_ = 0;                     // pictures since the last in the file, which have been counted as missing
  std::optional<EntryHeader> last_picture_;  // in capture order
};

}  // namespace framealign::media
