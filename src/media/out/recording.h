#pragma once

#include <map>
#include <set>

#include "media/out/gap_file.h"
#include "media/out/recorded_file.h"

namespace framealign::media {

// What a recording has on the disk, and what is on its way there: the cameras' files, gaps.csv and the checkpoint.
class Recording {
 public:
  // It goes on from the files, where those are ahead of `state`.
  static Result<std::unique_ptr<Recording>> open(Feed& feed, const Destination& to, Checkpoint& state);
  Recording(Feed& feed, Destination to, Checkpoint& state, GapFile gap_file);

  Result<size_t> place_for(const std::string& camera);  // among the files; it is added if need be
  void take(const Group& group);
  bool holds_much() const;
  // The cameras at the `dropped` places do not hold the cursor back: the rest of their last bundles will never come.
  Result<> checkpoint(const std::set<size_t>& dropped, bool last);
  ClusterTime instant() const { return instant_; }  // of the last group; zero before the first

 private:
  Result<> begin_reel(FileState& file);
  uint64_t& hole_frames_of(const std::string& camera);
  void give_up_moved_files();
  Result<> write(const std::set<size_t>& dropped, bool last);

  Feed& feed_;
  Destination to_;
  Checkpoint& state_;
  GapFile gap_file_;
  RecordingFolder reels_;
  std::map<uint64_t, std::vector<std::byte>> cursors_;  // by the group that each follows
  std::optional<uint64_t> last_group_;
  ClusterTime instant_{};
  size_t held_bytes_ = 0;
};

}  // namespace framealign::media
