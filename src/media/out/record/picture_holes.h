#pragma once

#include <optional>
#include <string>

#include "media/out/gap_index.h"
#include "media/out/mp4/movie.h"

namespace framealign::media {

// Lists and counts the pictures that a camera's files lack.
class PictureHoles {
 public:
  PictureHoles(std::string camera, GapIndex& gaps) : camera_(std::move(camera)), gaps_(gaps) {}

  bool follows_last_picture(const EntryHeader& header) const;
  // After the file's picture of that PTS, and before the frame of that number in the day.
  void note_hole_before(int64_t number, int64_t slack, const MovieLayout& layout, int64_t greatest_pts);
  void note_written(const EntryHeader& header);
  void note_left_out();
  const std::optional<EntryHeader>& last_picture() const { return last_picture_; }

 private:
  void count_missing(int64_t pictures);

  std::string camera_;
  GapIndex& gaps_;
  int64_t left_out_ = 0;                     // pictures since the last in the file, which have been counted as missing
  std::optional<EntryHeader> last_picture_;  // in capture order
};

}  // namespace framealign::media
