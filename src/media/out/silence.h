#pragma once

#include <optional>

#include "media/common/codec.h"
#include "playout/output/group.h"

namespace framealign::media {

// A frame of silence that can follow this frame of sound, any number of times. Empty if that frame is malformed.
Bytes silence_like(const Frame& sound);

// Fills the holes in one track with silence like its last frame.
class SilenceFiller {
 public:
  void note(const Frame& sound);
  void fill(ClusterTime until, const Camera& track, Group& group);
  void note_cut() { resumes_at_ = sent_until_; }
  bool admits(const EntryHeader& sound) const { return sound.capture >= resumes_at_; }

 private:
  std::optional<Frame> last_;
  std::optional<Bytes> silence_;
  ClusterTime sent_until_{};
  ClusterTime resumes_at_{};  // after a cut or silence
};

// Puts silence in the place of one track's frames.
class Muter {
 public:
  std::optional<Frame> mute(Frame sound);  // empty if there is no silence in its format

 private:
  std::optional<TrackFormat> format_;
  Bytes silence_;
};

}  // namespace framealign::media
