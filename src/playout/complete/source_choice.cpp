#include "playout/complete/source_choice.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

// Of frames that are missing.
uint64_t first_absent(const Step& step) {
  if (step.bundle == nullptr) return step.first_seq;
  const auto absent = std::ranges::find_if(step.bundle->entries, [](const auto& entry) { return !entry; });
  return step.bundle->first + static_cast<uint64_t>(absent - step.bundle->entries.begin());
}

}  // namespace

void SourceChoice::resume(const CameraPlaces& places) {
  decoding_ = places.decoding;
  decoder_at_ = places.decoder_at;
  for (const RunPlace& place : places.runs) {
    if (place.run == decoding_) given_capture_ = place.last_time;
  }
}

// A run's frames can come before its manifest.
void SourceChoice::follow_machines() {
  for (const Lane& lane : runs_.lanes()) {
    if (lane.place.run == decoding_) given_by_ = lane.place.machine;
  }
}

// The reader may have moved a run's start on, and a run that opens with no keyframe may go on from another.
void SourceChoice::begin_step(Lane& lane) {
  RunPlace& place = lane.place;
  const Step& step = lane.supply.steps().front();
  invariant(step.first_seq >= place.seq && step.first_seq < step.end_seq);
  if (step.first_seq > place.seq) {
    place.bundle = place.seq = step.first_seq;
    place.broken_from = 0;
  }
  if (place.seq != 0 || decoder_at_.run == 0 || decoder_at_.run != decoding_) return;
  const ListedRun& listed = lane.supply.listed();
  const auto before = runs_.remembered().find(decoding_);
  const auto ended_whole = [&](const RunPlace& earlier) { return earlier.has_ended && earlier.run < place.run; };
  // Without a manifest, only the order of runs tells.
  const bool follows = listed.source != 0
                           ? listed.follows.run == decoder_at_.run && listed.follows.index <= decoder_at_.index
                           : (before != runs_.remembered().end() && ended_whole(before->second)) ||
                                 std::ranges::any_of(runs_.lanes(), [&](const Lane& earlier) {
                                   return earlier.place.run == decoding_ && ended_whole(earlier.place);
                                 });
  if (!follows) return;
  place.broken_from = Progress::kIntact;
  decoding_ = place.run;
}

void SourceChoice::note_given(const Lane& lane) {
  const EntryHeader& header = lane.supply.steps().front().entry->header;
  given_at_ = header.instant;
  given_capture_ = header.capture;
  if (header.run != decoding_) given_by_ = lane.place.machine;
}

void SourceChoice::note_frame_taken(Lane& lane, const EntryHeader& header, bool given) {
  RunPlace& place = lane.place;
  const ClusterTime time = lane.supply.steps().front().time;
  if (header.key) place.broken_from = Progress::kIntact;
  if (!given) place.broken_from = std::min(place.broken_from, header.index);
  if (given) decoding_ = place.run;
  place.is_vouched_for = rules_.vouch_for(header);
  if (place.is_vouched_for && place.first_time == ClusterTime{}) place.first_time = header.instant;
  place.last_time = std::max(place.last_time, time);
  if (place.is_vouched_for) covered_through_ = std::max(covered_through_, time);
  place.rate = header.rate;
  lane.era = header.era;
  if (place.run == decoding_ && place.bundle == place.seq && !place.is_left_behind())
    decoder_at_ = place.broken_from == Progress::kIntact ? Position{place.run, place.seq - 1} : Position{};
}

void SourceChoice::step_over(Lane& lane, bool given) {
  RunPlace& place = lane.place;
  const Step& step = lane.supply.steps().front();
  place.seq = step.end_seq;
  if (step.bundle == nullptr || step.end_seq == step.bundle->end()) place.bundle = place.seq;
  if (step.entry == nullptr) {
    place.broken_from = std::min(place.broken_from, first_absent(step));
  } else if (step.entry->header.kind == EntryKind::end) {
    place.has_ended = true;
  } else {
    note_frame_taken(lane, step.entry->header, given);
  }
  lane.supply.pop_step();
}

bool SourceChoice::is_playing(const Lane& lane) const {
  return lane.place.run == decoding_ && lane.place.broken_from == Progress::kIntact && !lane.place.is_left_behind();
}

// Frames that have been released still need their references. After a restart, those have yet to be fetched again.
bool SourceChoice::is_inside_bundle(const Lane& lane) const {
  const bool may_come = lane.wait != Lane::Wait::passed && !lane.supply.is_used_up();
  return lane.place.run == decoding_ && lane.place.seq != lane.place.bundle &&
         (may_come || !lane.supply.steps().empty());
}

bool SourceChoice::is_inside_bundle() const {
  return std::ranges::any_of(runs_.lanes(), [&](const Lane& lane) { return is_inside_bundle(lane); });
}

// B-frames that have left need the rest of their bundle, though the output may have changed era since.
bool SourceChoice::admits_era(const Lane& lane, const EntryHeader& header) const {
  const RunPlace& place = lane.place;
  if (rules_.order.admits(header)) return true;
  if (place.seq == place.bundle || place.run != decoding_ || rules_.order.is_overtaken(header)) return false;
  if (place.broken_from >= header.bundle_end() && !rules_.order.reaches_back(header)) return true;
  return header.index < lane.references_end();
}

bool SourceChoice::has_references(const Lane& lane, bool of_any_kind) const {
  const Step& step = lane.supply.steps().front();
  const EntryHeader& header = step.entry->header;
  if (header.key) return true;
  if (header.index >= lane.place.broken_from || lane.place.run != decoding_) return false;
  // References that are shown later have not been judged yet.
  for (uint64_t index = step.bundle->first; index < header.index; ++index) {
    const std::optional<Entry>& entry = step.bundle->at(index);
    if (!entry) return false;
    const EntryHeader& reference = entry->header;
    if (of_any_kind || reference.seq < header.seq) continue;
    const bool keeps_its_place = reference.era == header.era || !rules_.order.may_be_overtaken(reference, header.era);
    if (!reference.is_placed() || !keeps_its_place || !admits_era(lane, reference)) return false;
  }
  return true;
}

// Only at the start of a run that goes on from all that the decoder has been given.
bool SourceChoice::is_straggler_to_decode(const Lane& lane) const {
  const Step& step = lane.supply.steps().front();
  const auto straggles = [](const std::optional<Entry>& entry) { return entry && is_straggler(entry->header); };
  return is_playing(lane) && lane.place.first_time == ClusterTime{} &&
         std::ranges::all_of(step.bundle->entries, straggles) && admits_era(lane, step.entry->header) &&
         !is_superseded(lane);
}

// Where two runs overlap, the one on air is grouped, and of two on air the later. A bundle goes or stays whole.
bool SourceChoice::is_superseded(const Lane& lane) const {
  const Step& step = lane.supply.steps().front();
  ClusterTime last = step.time;
  for (const std::optional<Entry>& entry : step.bundle->entries)
    last = entry ? std::max(last, entry->header.instant) : last;
  return is_outranked(lane, step.time, last);
}

bool SourceChoice::takes_over_by(const Lane& lane, ClusterTime capture) const {
  for (const Step& step : lane.supply.steps()) {
    if (step.entry == nullptr) continue;
    const EntryHeader& header = step.entry->header;
    if (header.capture >= capture) break;
    if (header.key && step.time > rules_.sealed && rules_.vouch_for(header)) return true;
  }
  return false;
}

bool SourceChoice::is_outranked(const Lane& lane, ClusterTime first, ClusterTime last) const {
  for (const Lane& other : runs_.lanes()) {
    if (other.rank() <= lane.rank()) break;
    // A picture that is playing changes its source only at a keyframe that can still be given.
    if (const Step& step = lane.supply.steps().front(); step.entry != nullptr && first > rules_.sealed &&
                                                        is_playing(lane) &&
                                                        lane.is_of_another_machine_than(other.place.machine)) {
      if (takes_over_by(other, step.entry->header.capture + step.entry->header.rate.period() / 2)) return true;
      continue;
    }
    const std::deque<Step>& steps = other.supply.steps();
    const bool begins_by_then = !steps.empty() && steps.front().entry != nullptr && steps.front().time <= last &&
                                rules_.vouch_for(steps.front().entry->header) && steps.front().time > rules_.sealed;
    const bool has_begun = other.place.first_time != ClusterTime{} && other.place.first_time <= last;
    // The run of a machine that died can stay open long after its last frame.
    const bool goes_on = other.covers() && other.supply.reach() >= first;
    if (begins_by_then || (has_begun && (goes_on || first <= other.place.last_time))) return true;
  }
  if (first > rules_.sealed) return false;
  return std::ranges::any_of(runs_.remembered() | std::views::values, [&](const RunPlace& other) {
    return std::pair(other.on_air, other.run) > lane.rank() && other.first_time != ClusterTime{} &&
           other.first_time <= last && first <= other.last_time;
  });
}

// Nodes that come back on old disks can begin an era below the times of the last, so two runs that only seem to overlap
// were captured one after the other.
bool SourceChoice::is_of_an_overtaken_era(const Lane& lane, const EntryHeader& header) const {
  const uint32_t released = rules_.order.last_released().era;
  return lane.place.seq == lane.place.bundle && std::ranges::any_of(runs_.lanes(), [&](const Lane& other) {
           const bool was_reached = released == 0 ? header.era < rules_.subscribing_era : released > header.era;
           return other.rank() > lane.rank() && other.era > header.era && was_reached;
         });
}

// Two encoders of one camera time an exposure differently, so their frames are the same if they are nearest.
bool SourceChoice::follows_another_source(const Lane& lane, Duration within) const {
  return lane.place.run != decoding_ && lane.is_of_another_machine_than(given_by_) &&
         lane.supply.steps().front().entry->header.capture < given_capture_ + within;
}

// A source can take over with an exposure that the other has already supplied.
bool SourceChoice::another_run_had(const Lane& lane, ClusterTime instant) const {
  const auto had_it = [&](const RunPlace& other) {
    return tenure_of(other.run) != tenure_of(lane.place.run) && other.first_time != ClusterTime{} &&
           other.first_time <= instant && instant <= other.last_time;
  };
  return std::ranges::any_of(runs_.lanes(), had_it, &Lane::place) ||
         std::ranges::any_of(runs_.remembered() | std::views::values, had_it);
}

}  // namespace framealign
