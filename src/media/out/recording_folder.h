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

// Deals a complete output's groups out to a reel for each camera.
class RecordingFolder {
 public:
  // Has the output give every saved frame, from the keyframe before its start.
  static OutputOptions options_for(const Selection& selection);

  // Gaps up to `noted_until` are in the index already.
  RecordingFolder(Feed& feed, const std::vector<CameraFileWriter::State>& states,
                  std::optional<CameraFileWriter::Bounds> bounds, ClusterTime noted_until);
  RecordingFolder(const RecordingFolder&) = delete;
  RecordingFolder& operator=(const RecordingFolder&) = delete;

  void add_reel(const std::string& camera);
  void take(const Group& group);
  std::deque<CameraFileWriter>& all() { return reels_; }
  GapIndex& gaps() { return gaps_; }

 private:
  Feed& feed_;
  ClusterTime noted_until_;
  GapIndex gaps_;
  std::deque<CameraFileWriter> reels_;
};

}  // namespace framealign::media
