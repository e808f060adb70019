#include "media/out/recording_folder.h"

#include "base/files/durable.h"

namespace framealign::media {

std::filesystem::path Destination::file_of(const std::string& camera, uint32_t part) const {
  return folder / file_name_of(camera, part, name_of(container));
}

Result<> Destination::create_empty() const {
  if (auto made = make_folder(folder); !made) return made;
  std::error_code error;
  const bool empty = std::filesystem::is_empty(folder, error);
  if (error) return failure("cannot use {}: {}", folder.string(), error.message());
  if (!empty) return failure("{} is not empty; choose a new folder", folder.string());
  return {};
}

OutputOptions RecordingFolder::options_for(const Selection& selection) {
  OutputOptions options = selection.output;
  options.mode = OutputMode::complete;
  options.keep_unaligned = options.decode_order = options.instant_picture = true;
  return options;
}

RecordingFolder::RecordingFolder(Feed& feed, const std::vector<CameraFileWriter::State>& states,
                                 std::optional<CameraFileWriter::Bounds> bounds, ClusterTime noted_until)
    : feed_(feed), noted_until_(noted_until) {
  gaps_.on_hole = std::bind_front(&Output::note_hole, &feed.output());
  for (const CameraFileWriter::State& state : states) reels_.emplace_back(state, bounds, feed.output().view(), gaps_);
}

void RecordingFolder::add_reel(const std::string& camera) {
  reels_.emplace_back(CameraFileWriter::State{.camera = camera}, std::nullopt, feed_.output().view(), gaps_);
}

void RecordingFolder::take(const Group& group) {
  for (const Frame& frame : group.to_decode) {
    const Selection::Place place = feed_.place_of(*frame.camera);
    if (place.track == 0) reels_[place.camera].add_early(frame, group.number);
  }
  for (const auto* frames : {&group.unaligned, &group.frames}) {
    for (const Frame& frame : *frames) {
      const Selection::Place place = feed_.place_of(*frame.camera);
      reels_[place.camera].add(frame, place.track, group.number);
    }
  }
  if (group.instant <= noted_until_) return;
  for (const Gap& gap : group.gaps) {
    // Such frames are in the file, unless the reel itself lists them as undecodable.
    if (gap.reason == GapReason::awaiting_keyframe) continue;
    gaps_.add_gap(gap, group.kept_of(gap), reels_[feed_.place_of(*gap.camera).camera].timecode_at(group.instant));
  }
}

}  // namespace framealign::media
