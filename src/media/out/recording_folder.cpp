#include "media/out/recording_folder.h"

#include <algorithm>
#include <set>

#include "base/files/durable.h"

namespace framealign::media {
namespace {

// Leaves out the frames at either end of a gap that are no part of the clip. False if none is left.
bool trim_to_clip(Gap& gap, std::span<const Frame* const> kept, const CameraFileWriter& reel) {
  std::set<uint64_t> outside;
  for (const Frame* frame : kept) {
    if (reel.is_outside(frame->header)) outside.insert(frame->header.seq);
  }
  while (outside.contains(gap.first_seq)) ++gap.first_seq;
  while (gap.last_seq > gap.first_seq && outside.contains(gap.last_seq)) --gap.last_seq;
  return gap.first_seq <= gap.last_seq;
}

}  // namespace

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

std::vector<const Frame*> frames_in_order(const Group& group) {
  std::vector<const Frame*> all;
  for (const auto* frames : {&group.unaligned, &group.frames}) {
    for (const Frame& frame : *frames) all.push_back(&frame);
  }
  std::ranges::sort(all, {}, [](const Frame* frame) {
    return std::tuple(frame->camera->number, frame->header.run, frame->header.seq);
  });
  return all;
}

RecordingFolder::RecordingFolder(Feed& feed, std::optional<CameraFileWriter::Bounds> bounds)
    : feed_(feed), bounds_(bounds) {
  gaps_.on_hole = std::bind_front(&Output::note_hole, &feed.output());
}

CameraFileWriter& RecordingFolder::add_reel(CameraFileWriter::State state) {
  return reels_.emplace_back(std::move(state), bounds_, feed_.output().view(), gaps_);
}

void RecordingFolder::take(const Group& group) {
  if (group.instant > noted_until_) {
    for (const Gap& gap : group.gaps) note(gap, group);
  }
  const auto place_of = [&](const Frame& frame) {
    return feed_.place_of(*frame.camera).for_format(frame.header.format);
  };
  for (const Frame& frame : group.to_decode) {
    const Selection::Place place = place_of(frame);
    if (place.track == 0) reels_[place.camera].add_early(frame, group.number);
  }
  for (const Frame* frame : frames_in_order(group)) {
    const Selection::Place place = place_of(*frame);
    reels_[place.camera].add(*frame, place.track, group.number);
  }
}

void RecordingFolder::note(Gap gap, const Group& group) {
  // Such frames are in the file, unless the reel itself lists them as undecodable.
  if (gap.reason == GapReason::awaiting_keyframe || gap.is_assumed) return;
  const Selection::Place place = feed_.place_of(*gap.camera);
  CameraFileWriter& reel = reels_[place.camera];
  // A file can be ahead of the cursor, with frames that the history has lost since.
  if ((gap.reason == GapReason::expired || gap.reason == GapReason::lost) && gap.run != Gap::kLaterRuns) {
    const Position written = reel.state().tracks[place.track].order.next;
    if (Position{gap.run, gap.last_seq} < written) return;
    if (gap.run == written.run) gap.first_seq = std::max(gap.first_seq, written.index);
  }
  std::vector<uint64_t> kept = group.kept_of(gap);
  // A crashed agent's run has no end. But an encoder continues one only if all of it was saved.
  const bool names_missing_frames =
      gap.reason != GapReason::source_ended && (kept.empty() || kept.back() < gap.last_seq);
  if (names_missing_frames) reel.note_missing({gap.run, gap.last_seq}, place.track);
  std::vector<const Frame*> of_its_run;
  for (const Frame& frame : group.unaligned) {
    if (frame.camera == gap.camera && frame.header.run == gap.run) of_its_run.push_back(&frame);
  }
  if (reel.has_ended_before({gap.run, gap.first_seq}, place.track) || !trim_to_clip(gap, of_its_run, reel)) return;
  std::erase_if(kept, [&](uint64_t seq) { return seq < gap.first_seq || seq > gap.last_seq; });
  gaps_.add_gap(gap, kept, [&](uint64_t seq) {
    return reel.timecode_of_frame(place.track, gap.run, seq, of_its_run, group.instant);
  });
}

}  // namespace framealign::media
