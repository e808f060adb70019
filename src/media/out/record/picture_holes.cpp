#include "media/out/record/picture_holes.h"

#include <algorithm>

#include "media/out/timecode.h"

namespace framealign::media {

// Then a skipped timecode is no hole: it comes from drift, or from a guessed time.
bool PictureHoles::follows_last_picture(const EntryHeader& header) const {
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq + 1 != header.index) return false;
  if (header.kind != EntryKind::aligned || last_picture_->kind != EntryKind::aligned) return true;
  const Duration period = header.rate.period();
  const auto periods = static_cast<int64_t>(header.seq - last_picture_->seq);
  return header.capture - last_picture_->capture < (period * periods) + (period / 2);
}

// Unless it is no longer than `slack` frames.
void PictureHoles::note_hole_before(int64_t number, int64_t slack, const MovieLayout& layout, int64_t greatest_pts) {
  const int64_t filled = std::max<int64_t>(greatest_pts / layout.ticks_per_frame() + 1, 0);
  const int64_t expected = layout.first_frame + filled;
  if (number - expected <= slack) return;
  gaps_.add_hole(camera_, timecode_of(expected, layout.rate()), number - expected);
  gaps_.note_hole(camera_, time_of_frame(expected, layout.rate()), time_of_frame(number, layout.rate()),
                  static_cast<uint64_t>(number - expected));
  count_missing(number - expected - left_out_);
}

void PictureHoles::note_written(const EntryHeader& header) {
  if (!last_picture_ || last_picture_->run != header.run || last_picture_->seq < header.seq) last_picture_ = header;
  left_out_ = 0;
}

void PictureHoles::note_left_out() {
  count_missing(1);
  ++left_out_;
}

void PictureHoles::count_missing(int64_t pictures) {
  if (pictures <= 0) return;
  gaps_.missing_pictures[camera_] += static_cast<uint64_t>(pictures);
  gaps_.newly_missing += static_cast<uint64_t>(pictures);
}

}  // namespace framealign::media
