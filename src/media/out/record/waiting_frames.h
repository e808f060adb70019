#pragma once

#include <deque>
#include <functional>

#include "media/common/video_syntax.h"
#include "media/out/mp4/movie.h"
#include "playout/output/group.h"

namespace framealign::media {

// A frame that has yet to go into a file.
struct WaitingFrame {
  Frame frame;
  size_t track = 0;
  Position stands_at;                      // in the stream; a run that carries one on begins at its old place
  ClusterTime since = ClusterTime::max();  // the first cut that saw it
  bool hides_key = false;

  bool is_key() const { return frame.header.key && !hides_key; }  // in the file
};

PictureHead head_of(const Frame& frame);
PictureHead without_picture_sets(const Frame& keyframe);
Duration refresh_time(const Frame& keyframe);
std::optional<TrackFormat> sound_format_of(const Frame& frame);

// `shown` is the first picture in the clip. Returns how much earlier they would have to begin for that to be whole.
std::optional<Duration> drop_needless_lead_in(std::deque<WaitingFrame>& pictures,
                                              const std::deque<WaitingFrame>::iterator& shown, ClusterTime start);

// Sound that waits for its pictures' file. Each track's leaves in order.
class SoundQueue {
 public:
  void add(WaitingFrame sound) { sounds_.push_back(std::move(sound)); }
  void note_cut(ClusterTime now);
  // `write` returns false for a frame that is to go on waiting.
  void offer_before(ClusterTime until, const std::function<bool(const WaitingFrame&)>& write);

  const std::deque<WaitingFrame>& all() const { return sounds_; }
  bool has_each_track_of(const MovieLayout& layout) const;
  bool begins_with_misfit(const std::function<bool(size_t track, const TrackFormat&)>& takes) const;

 private:
  std::deque<WaitingFrame> sounds_;
};

}  // namespace framealign::media
