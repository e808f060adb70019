#pragma once

#include <deque>
#include <map>

#include "media/out/record/camera_file_writer.h"
#include "playout/copier/scope.h"

namespace framealign::media {

// Gives each of a camera's reels a writer, and knows which of the copier's entries those have dealt with.
//
// Sound whose format changes while its picture is still or dead cannot begin the reel's next file, since the still may
// go on in this one. It gets a reel that the copier does not know of. So take() and has_passed() go by the copier's
// numbers, and all else by its own, which differ from then on.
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
  void leave_out_stray_sound() { keeps_stray_sound_ = false; }           // likewise
  void take(size_t copiers_reel, const Handed& handed);
  bool has_passed(size_t copiers_reel, const EntryHeader& sound);
  // `through` is as in Sink::Cut. It may add a reel.
  std::vector<CameraFileWriter::Passage> cut(size_t reel, std::span<const ClusterTime> through, bool last);
  std::optional<size_t> copiers_number_of(size_t reel) const;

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
    size_t paced_by = 0;               // the copier's reel that it is, or whose stray sound it has
    std::optional<size_t> for_strays;  // the reel that has its stray sound
  };

  CameraFileWriter::State new_file() const;
  Strand& add_strand(CameraFileWriter::State state, Reel written, size_t paced_by);
  Strand& strand_for_strays_of(Strand& strand);
  void give(Strand& strand, const Handed& handed);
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
  std::vector<size_t> copiers_reels_;  // in `reels_`
  bool keeps_stray_sound_ = true;
};

}  // namespace framealign::media
