#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/view.h"
#include "media/out/selection.h"
#include "media/out/ts_muxer.h"

namespace framealign::media {

// Turns a live output's groups, in decode order, into what a TsMuxer takes: a program for each camera, on cluster time.
class TsBatcher {
 public:
  using PlaceOf = std::function<std::optional<Selection::Place>(const Camera&)>;  // empty for a camera that is not ours

  TsBatcher(const std::vector<std::string>& cameras, PlaceOf place_of, Host& host);

  std::optional<TsBatch> take(const Group& group, const View& view);

 private:
  struct Source {
    SlotPicker slots;
    std::array<TrackClock, kMaxTracks> clocks;
    bool has_picture = false;  // though it may have shown only as gaps
    bool warned = false;
    std::optional<ClusterTime> first_sound;
    std::optional<GapReason> missing;
  };

  bool learn_format(Selection::Place place, const Frame& frame, ClusterTime instant);
  Sample sample_of(Selection::Place place, const Frame& frame, const View& view);
  ClusterTime as_first_given(ClusterTime tick);
  void note_gap(const Gap& gap);
  bool warmed_up(ClusterTime instant);

  PlaceOf place_of_;
  Host& host_;
  std::vector<Program> programs_;
  std::shared_ptr<const std::vector<Program>> announced_;
  std::vector<Source> sources_;
  std::set<ClusterTime> ticks_;
  std::optional<ClusterTime> start_;
};

}  // namespace framealign::media
