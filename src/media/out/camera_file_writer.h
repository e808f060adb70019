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
    struct Track {
      DecodeOrder::Progress order;
      TrackClock clock;
      FRAMEALIGN_FIELDS(order, clock)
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
  };
  // A clip's bounds. Without them, a file starts at its first keyframe.
  struct Bounds {
    ClusterTime start{};
    ClusterTime end{};
  };

  CameraFileWriter(State state, std::optional<Bounds> bounds, const View& view, GapIndex& gaps);

  void add(const Frame& frame, size_t track, uint64_t group);
  void add_early(const Frame& frame, uint64_t group) { orders_[0].add_early(frame, group); }
  // Everything that is ready, unless a file is about to start and its other tracks may yet come.
  std::vector<Passage> cut(ClusterTime now, bool last);
  void fix_tracks() { state_.takes_new_sound = false; }

  const State& state() const { return state_; }  // as of the last cut that gave anything
  std::optional<uint64_t> oldest_group() const;  // of the frames that state() does not cover
  bool within_bundle(ClusterTime end) const { return orders_[0].holds_bundle_begun_by(end); }
  std::string timecode_at(ClusterTime time) const;
  // With intra refresh: how much earlier a clip's frames must start, for its first picture to be whole.
  Duration lead_needed() const { return lead_needed_; }

 private:
  struct Pending {
    Frame frame;
    size_t track = 0;
  };

  WallTime time_of_day_at(ClusterTime time) const;
  bool ready_to_start(ClusterTime now, bool last);
  void drop_needless_lead_in(ClusterTime start);
  bool takes(size_t track, const TrackFormat& sound) const;
  bool sound_has_changed(ClusterTime from) const;
  bool goes_on_at(ClusterTime time) const;
  void start_part(MovieLayout::Track first, ClusterTime time);
  bool start_part_if_needed(const Frame& keyframe, ClusterTime slot);
  std::optional<Sample> picture_sample(const Frame& frame, ClusterTime slot);
  std::optional<Sample> sound_sample(const Frame& frame, size_t track);
  void note_refresh(const Frame& keyframe, ClusterTime slot);
  bool follows_last_picture(const EntryHeader& header) const;
  void note_hole(const EntryHeader& header, int64_t number);

  State state_;
  std::optional<Bounds> bounds_;
  const View& view_;
  GapIndex& gaps_;
  std::vector<DecodeOrder> orders_;
  std::deque<Pending> pending_;
  uint64_t pending_since_ = 0;
  bool sound_is_alone_ = false;
  bool gop_is_damaged_ = false;
  std::optional<Position> next_picture_;
  Duration lead_needed_{};
  std::optional<EntryHeader> last_picture_;  // in capture order
};

}  // namespace framealign::media
