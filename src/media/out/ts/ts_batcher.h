#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/view.h"
#include "media/out/selection.h"
#include "media/out/silence.h"
#include "media/out/ts/order_mender.h"
#include "media/out/ts/ts_muxer.h"

namespace framealign::media {

// Gives cameras their PTSs. Streams that share one agree to the tick.
class TsTimeline {
 public:
  TsTimeline() = default;
  TsTimeline(ClusterTime origin, double speed) : origin_(origin), speed_(speed) {}

  ClusterTime as_first_given(ClusterTime tick, FrameRate rate);
  // For a replay, which has an origin: less the cluster time since then that never passed.
  ClusterTime without_skips(const View& view, ClusterTime time);
  int64_t pts_of(ClusterTime time) const;
  int64_t length_of(Duration span) const;

 private:
  ClusterTime origin_{};
  double speed_ = 1;
  std::map<ClusterTime, Duration> skipped_;          // up to each era's start
  std::map<uint64_t, std::set<ClusterTime>> ticks_;  // by family: each has a beat of its own
};

// Turns an output's groups, in decode order, into what a TsMuxer takes: a program for each camera, on cluster time.
class TsBatcher {
 public:
  using PlaceOf = std::function<std::optional<Selection::Place>(const Camera&)>;  // empty for a camera that is not ours

  // What becomes of the frames from before it knows every camera's tracks.
  enum class Opening : uint8_t { dropped, kept };

  TsBatcher(const std::vector<std::string>& cameras, PlaceOf place_of, TsTimeline& timeline, Host& host,
            Opening opening = Opening::dropped);

  std::optional<TsBatch> take(const Group& group, const View& view);
  std::optional<TsBatch> take_kept(const View& view);  // whether or not it knows every track yet
  // Another camera goes on in this program. Its stamps follow the last one's.
  void change_camera(size_t program);
  void start_now() { start_ = ClusterTime{}; }  // the next group shows every track
  // Whether this frame would move a track that readers already have to another PID.
  bool would_move(Selection::Place place, const Frame& frame) const;

 private:
  struct Source {
    SlotPicker slots;
    OrderMender order;
    std::map<size_t, TrackClock> clocks;  // by former_track(), whether or not that codec is former yet
    std::map<size_t, SilenceFiller> fillers;
    bool has_picture = false;  // though it may have shown only as gaps
    bool warned = false;
    std::optional<ClusterTime> first_sound;
    std::vector<std::pair<size_t, Frame>> early_sound;  // by track; kept until it is known whether a picture comes
    std::optional<Position> next_picture;
    std::optional<GapReason> missing;
  };

  void add(Selection::Place place, const Frame& frame, const View& view);
  size_t key_of(Selection::Place place) const;  // in `clocks` and `fillers`
  void fill_former_tracks(Selection::Place place, const Frame& sound, const View& view);
  bool awaits_picture(size_t camera, ClusterTime instant) const;
  void add_early_sound(ClusterTime instant, const View& view);
  std::optional<TsBatch> take_batch();
  bool is_known_format(Selection::Place place, const Frame& frame);
  bool learn_format(Selection::Place place, const Frame& frame);
  Sample sample_of(Selection::Place place, const Frame& frame, const View& view);
  void note_gap(const Gap& gap);
  bool warmed_up(ClusterTime instant);

  PlaceOf place_of_;
  TsTimeline& timeline_;
  Host& host_;
  Opening opening_;
  TsBatch batch_;
  PidPlan pids_;
  std::vector<Program> programs_;
  std::shared_ptr<const std::vector<Program>> announced_;
  std::vector<Source> sources_;
  std::optional<ClusterTime> start_;
  bool has_begun_ = false;
};

}  // namespace framealign::media
