#pragma once

#include <deque>
#include <map>

#include "media/out/record/camera_file_writer.h"
#include "playout/copier/scope.h"

namespace framealign::media {

// Gives each of a camera's reels a writer, and knows which of the copier's entries those have dealt with.
class CameraReels {
 public:
  CameraReels(std::string camera, std::optional<ClipBounds> bounds, Calendar calendar, GapIndex& gaps,
              ClusterTime start_of_recording = {})
      : camera_(std::move(camera)),
        bounds_(bounds),
        calendar_(calendar),
        gaps_(gaps),
        start_of_recording_(start_of_recording) {}

  CameraFileWriter& add(CameraFileWriter::State state, Reel written);
  void count_sound_at(FrameRate rate) { rate_without_picture_ = rate; }  // in the reels that take() begins
  void take(size_t reel, const Handed& handed);
  std::vector<CameraFileWriter::Passage> cut(size_t reel, ClusterTime through, bool last);

  // Those that began on air come first, so that a camera's first file is one of theirs.
  std::vector<size_t> order_of_writing() const;
  size_t size() const { return reels_.size(); }
  CameraFileWriter& writer(size_t reel) { return reels_[reel].writer; }
  std::vector<Reel> written() const;  // once the passages of every cut are
  std::string rows_of(std::span<const Lack> lacks) const;

 private:
  struct Strand {
    CameraFileWriter writer;
    Reel written;
    std::map<const Camera*, std::deque<Handed>> waiting;
    std::optional<ClusterTime> began_off_air;
  };

  bool gives_way(const Strand& strand, ClusterTime through) const;
  size_t track_of(const Handed& handed) const;

  std::string camera_;
  std::optional<ClipBounds> bounds_;
  Calendar calendar_;
  GapIndex& gaps_;
  ClusterTime start_of_recording_;
  std::optional<FrameRate> rate_without_picture_;
  std::map<std::string, Camera> logs_;
  std::deque<Strand> reels_;
};

}  // namespace framealign::media
