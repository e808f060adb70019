#pragma once

#include <deque>
#include <filesystem>

#include "media/out/reel.h"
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
class Reels {
 public:
  // Has the output give every saved frame, from the keyframe before its start.
  static OutputOptions options_for(const Selection& selection);

  // Gaps up to `noted_until` are in the index already.
  Reels(Feed& feed, const std::vector<Reel::State>& states, std::optional<Reel::Bounds> bounds,
        ClusterTime noted_until);
  Reels(const Reels&) = delete;
  Reels& operator=(const Reels&) = delete;

  void take(const Group& group);
  std::deque<Reel>& all() { return reels_; }
  GapIndex& gaps() { return gaps_; }

 private:
  Feed& feed_;
  ClusterTime noted_until_;
  GapIndex gaps_;
  std::deque<Reel> reels_;
};

}  // namespace framealign::media
