#pragma once

#include <deque>
#include <filesystem>

#include "media/out/camera_file_writer.h"
#include "media/out/selection.h"

namespace framealign::media {

// Where record and clip put their files.
struct Destination {
  std::filesystem::path folder;
  Container container = Container::mp4;

  std::filesystem::path file_of(const std::string& camera, uint32_t part) const;
  Result<> create_empty() const;  // fails if the folder holds anything, so that nothing is ever overwritten
};

// A group's frames, aligned or not, each camera's in capture order.
std::vector<const Frame*> frames_in_order(const Group& group);

// Deals a complete output's groups out to a reel for each camera.
class RecordingFolder {
 public:
  // Has the output give every saved frame, from the keyframe before its start.
  static OutputOptions options_for(const Selection& selection);

  RecordingFolder(Feed& feed, std::optional<CameraFileWriter::Bounds> bounds);
  RecordingFolder(const RecordingFolder&) = delete;
  RecordingFolder& operator=(const RecordingFolder&) = delete;

  CameraFileWriter& add_reel(CameraFileWriter::State state);
  void skip_gaps_through(ClusterTime time) { noted_until_ = std::max(noted_until_, time); }
  void take(const Group& group);
  std::deque<CameraFileWriter>& all() { return reels_; }
  GapIndex& gaps() { return gaps_; }

 private:
  void note(Gap gap, const Group& group);

  Feed& feed_;
  std::optional<CameraFileWriter::Bounds> bounds_;
  ClusterTime noted_until_{};
  GapIndex gaps_;
  std::deque<CameraFileWriter> reels_;
};

}  // namespace framealign::media
