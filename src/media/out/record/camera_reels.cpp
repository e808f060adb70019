#include "media/out/record/camera_reels.h"

#include <algorithm>
#include <numeric>

#include "media/out/timecode.h"

namespace framealign::media {

CameraFileWriter::State CameraReels::new_file() const {
  return {.camera = camera_, .layout = {.rate_without_picture = rate_without_picture_.value_or(FrameRate{})}};
}

CameraReels::Strand& CameraReels::add_strand(CameraFileWriter::State state, Reel written, size_t paced_by) {
  reels_.push_back(
      {.writer = {std::move(state), bounds_, calendar_, gaps_}, .written = std::move(written), .paced_by = paced_by});
  reels_.back().writer.set_start_of_recording(start_of_recording_);
  if (keeps_stray_sound_) reels_.back().writer.hand_back_stray_sound();
  return reels_.back();
}

CameraFileWriter& CameraReels::add(CameraFileWriter::State state, Reel written) {
  copiers_reels_.push_back(reels_.size());
  return add_strand(std::move(state), std::move(written), copiers_reels_.size() - 1).writer;
}

CameraReels::Strand& CameraReels::strand_for_strays_of(Strand& strand) {
  if (strand.for_strays) return reels_[*strand.for_strays];
  strand.for_strays = reels_.size();
  return add_strand(new_file(), {}, strand.paced_by);
}

std::optional<size_t> CameraReels::copiers_number_of(size_t reel) const {
  const size_t number = reels_[reel].paced_by;
  return copiers_reels_[number] == reel ? std::optional(number) : std::nullopt;
}

bool CameraReels::has_passed(size_t copiers_reel, const EntryHeader& sound) {
  return copiers_reel < copiers_reels_.size() && writer(copiers_reels_[copiers_reel]).has_passed(sound);
}

// Sound that is named as a camera must not take the place of a picture.
size_t CameraReels::track_of(const Handed& handed) const {
  if (handed.log == camera_) return is_sound(handed.entry.header.format) ? 1 : 0;
  size_t track = 1;
  while (track < kMaxTracks && track_name(camera_, track) != handed.log) ++track;
  invariant(track < kMaxTracks);
  return track;
}

void CameraReels::take(size_t copiers_reel, const Handed& handed) {
  while (copiers_reels_.size() <= copiers_reel) add(new_file(), {});
  give(reels_[copiers_reels_[copiers_reel]], handed);
}

void CameraReels::give(Strand& strand, const Handed& handed) {
  const Camera* log = &logs_.try_emplace(handed.log, Camera{handed.log}).first->second;
  if (strand.waiting.empty() && !handed.on_air) strand.began_off_air = handed.entry.header.bundle_time;
  strand.waiting[log].push_back(handed);
  if (handed.entry.header.kind == EntryKind::end) return;
  strand.writer.add({log, handed.entry.header, handed.entry.payload}, track_of(handed), handed.follows_on,
                    handed.on_air);
}

// A source that is on air shows within a moment, if there is one.
bool CameraReels::gives_way(const Strand& strand, ClusterTime through) const {
  const auto has_a_file = [](const Strand& each) { return each.writer.state().part > 0; };
  return strand.began_off_air && std::ranges::none_of(reels_, has_a_file) &&
         through < std::max(*strand.began_off_air, start_of_recording_) + kOtherTracksShowWithin;
}

std::vector<size_t> CameraReels::order_of_writing() const {
  std::vector<size_t> order(reels_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [this](size_t reel) { return !reels_[reel].began_off_air; });
  return order;
}

std::vector<CameraFileWriter::Passage> CameraReels::cut(size_t reel, std::span<const ClusterTime> all_through,
                                                        bool last) {
  Strand& strand = reels_[reel];
  invariant(strand.paced_by < all_through.size());
  const ClusterTime through = all_through[strand.paced_by];
  if (!last && gives_way(strand, through)) return {};
  std::vector<CameraFileWriter::Passage> passages = strand.writer.cut(through, last);
  const auto strays = strand.writer.take_stray_sound();
  for (auto& [log, waiting] : strand.waiting) {
    for (; !waiting.empty() && !strand.writer.waits_with(*log, waiting.front().entry.header.position());
         waiting.pop_front()) {
      if (strays.contains({log, waiting.front().entry.header.position()})) {
        give(strand_for_strays_of(strand), waiting.front());
      } else {
        strand.written.note(waiting.front());
      }
    }
  }
  return passages;
}

std::vector<Reel> CameraReels::written() const {
  std::vector<Reel> all;
  all.reserve(reels_.size());
  for (const Strand& strand : reels_) all.push_back(strand.written);
  return all;
}

std::string CameraReels::rows_of(std::span<const Lack> lacks) const {
  std::optional<FrameRate> known;
  for (const Strand& strand : reels_) {
    if (const TrackFormat* picture = strand.writer.state().layout.format_of(0); picture != nullptr && !known)
      known = picture->rate;
  }
  if (!known) known = rate_without_picture_;
  const FrameRate rate = known.value_or(FrameRate{});
  std::string rows;
  for (const Lack& lack : lacks) {
    WallTime time = calendar_.time_of_day(lack.time, lack.era);
    if (!known) time -= time.time_since_epoch() % 1s;  // which every rate has
    rows += GapIndex::row_of(lack, timecode_of(frame_number_at(time, rate), rate));
  }
  return rows;
}

}  // namespace framealign::media
