#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "playout/complete/camera_merge.h"

namespace framealign {
namespace {

constexpr int kRateTolerance = 1000;  // a camera may run fast against cluster time, by less than one part in this
constexpr Duration kLongestBundle = 100ms;
constexpr size_t kLongestLeadIn = 2400;
constexpr Duration kFarFuture = 10s;      // such a frame is of an era that ran ahead, and no group will reach it
constexpr size_t kMostLossesListed = 32;  // of a camera, since each cursor has them

std::optional<Loss> loss_for(GapReason reason) {
  if (reason == GapReason::agent_overflow || reason == GapReason::late || reason == GapReason::unavailable)
    return Loss::dropped;
  if (reason == GapReason::expired) return Loss::expired;
  return reason == GapReason::lost ? std::optional(Loss::lost) : std::nullopt;
}

// At least as many as a camera at this rate captures in `span`.
uint64_t most_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span + span / kRateTolerance + 2 * kHalfWindow, Duration{}) / rate.period());
}

// A guessed instant errs early. But the frame was captured before any later one of its run.
ClusterTime latest_time_of(const EntryHeader& frame, const std::deque<Step>& steps) {
  if (frame.is_placed()) return frame.instant;
  const ClusterTime latest = std::max(frame.instant, frame.capture + std::chrono::microseconds(frame.bound_us));
  for (const Step& later : steps | std::views::take(kMaxBundleFrames)) {
    if (later.entry != nullptr && later.entry->header.is_placed() && later.entry->header.era == frame.era)
      return std::min(latest, later.time);
  }
  return latest;
}

// Of frames that are missing.
uint64_t first_absent(const Step& step) {
  if (step.bundle == nullptr) return step.first_seq;
  const auto absent = std::ranges::find_if(step.bundle->entries, [](const auto& entry) { return !entry; });
  return step.bundle->first + static_cast<uint64_t>(absent - step.bundle->entries.begin());
}

const EntryHeader* nearest_header(const Step& step) {
  if (step.entry != nullptr) return &step.entry->header;
  return step.neighbour ? &*step.neighbour : nullptr;
}

bool was_given(const EntryHeader& frame, const RunPlace& place) {
  return frame.seq < place.seq && frame.index < place.broken_from;
}

// The frames of the current bundle that have left need those before this index.
uint64_t references_end(const Bundle& bundle, const RunPlace& place) {
  uint64_t end = 0;
  for (const std::optional<Entry>& entry : bundle.entries) {
    if (entry && was_given(entry->header, place)) end = entry->header.index;
  }
  return end;
}

}  // namespace

// Than the subscription. After nodes were restored from a backup, its number may be lower.
bool CameraMerge::is_of_a_newer_era(const EntryHeader& header) const {
  if (began_by_era_ == UINT32_MAX) return false;
  return header.era > began_by_era_ || (header.era == rules_.present_era && header.era != began_by_era_);
}

// A machine that has not heard of a new era stamps its frames before every subscription that began in it. And an era
// that nobody told of our times may have begun below them.
bool CameraMerge::is_of_another_era(const EntryHeader& header) const {
  return header.era < rules_.subscribing_era || is_of_a_newer_era(header);
}

CameraMerge::Claim CameraMerge::claim_on(const Lane& lane) const {
  const Step& step = lane.supply.steps().front();
  const EntryHeader* header = nearest_header(step);
  if (step.end_seq <= lane.place.named_before || (step.entry != nullptr && header->kind == EntryKind::end))
    return Claim::none;
  const ClusterTime earliest = step.entry != nullptr ? header->instant : step.earliest;
  const ClusterTime latest = step.entry != nullptr ? latest_time_of(*header, lane.supply.steps()) : step.latest;
  if (latest < lane.place.owed_from) return Claim::none;
  if (std::ranges::any_of(windows_, [&](const Window& each) { return each.from <= latest && earliest < each.to; }))
    return Claim::owed;
  // Once a run is owed, it is owed by position.
  if (latest < windows_.front().from)
    return lane.place.is_entered || (header != nullptr && is_of_another_era(*header)) ? Claim::owed : Claim::none;
  // A frame that a later era has stamped, but not vouched for, may have been captured before its camera was dropped.
  const bool is_doubtful = header != nullptr && !rules_.vouch_for(*header);
  if (earliest >= windows_.back().to) return is_doubtful && header->era > dropped_in_era_ ? Claim::owed : Claim::beyond;
  return is_doubtful ? Claim::owed : Claim::none;
}

bool CameraMerge::is_due(const Lane& lane, ClusterTime time) const {
  const Step& step = lane.supply.steps().front();
  if (step.time <= time) return true;
  return step.time > rules_.now + kFarFuture && (step.entry == nullptr || !rules_.vouch_for(step.entry->header));
}

// These change nothing that an application sees, so they need no group.
void CameraMerge::skip_unowed() {
  ClusterTime limit = ClusterTime::max();
  // A lead-in may pass from one run to the next, so it is taken in order of time.
  if (rules_.instant_picture && !announced_) {
    for (const Lane& lane : lanes_) limit = std::min(limit, reach_of(lane));
  }
  for (;;) {
    Lane* first = nullptr;
    for (Lane& lane : lanes_) {
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty() || (first != nullptr && first->supply.steps().front().time <= steps.front().time)) continue;
      if (steps.front().time <= limit && claim_on(lane) == Claim::none) first = &lane;
    }
    if (first == nullptr) return;
    take_unowed(*first);
  }
}

void CameraMerge::account_through(ClusterTime time, Group& group) {
  for (;;) {
    Lane* first = nullptr;
    for (Lane& lane : lanes_) {
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty() || (first != nullptr && first->supply.steps().front().time <= steps.front().time)) continue;
      if (is_due(lane, time) && claim_on(lane) == Claim::owed) first = &lane;
    }
    if (first == nullptr) return;
    take_owed(*first, group);
    skip_unowed();
  }
}

// The reader may have moved a run's start on, and a run that opens with no keyframe may go on from another.
void CameraMerge::begin_step(Lane& lane) {
  RunPlace& place = lane.place;
  const Step& step = lane.supply.steps().front();
  invariant(step.first_seq >= place.seq && step.first_seq < step.end_seq);
  if (step.first_seq > place.seq) {
    place.bundle = place.seq = step.first_seq;
    place.broken_from = 0;
  }
  if (place.seq != 0 || decoder_at_.run == 0 || decoder_at_.run != decoding_) return;
  const ListedRun& listed = lane.supply.listed();
  const auto before = remembered_.find(decoding_);
  const auto ended_whole = [&](const RunPlace& earlier) { return earlier.has_ended && earlier.run < place.run; };
  // Without a manifest, only the order of runs tells.
  const bool follows = listed.source != 0
                           ? listed.follows.run == decoder_at_.run && listed.follows.index <= decoder_at_.index
                           : (before != remembered_.end() && ended_whole(before->second)) ||
                                 std::ranges::any_of(lanes_, [&](const Lane& earlier) {
                                   return earlier.place.run == decoding_ && ended_whole(earlier.place);
                                 });
  if (!follows) return;
  place.broken_from = Progress::kIntact;
  decoding_ = place.run;
}

void CameraMerge::take_unowed(Lane& lane) {
  begin_step(lane);
  const Entry* entry = lane.supply.steps().front().entry;
  const bool leads_in = rules_.instant_picture && !announced_ && entry != nullptr &&
                        entry->header.kind != EntryKind::end && !is_superseded(lane) && has_references(lane, true);
  if (leads_in) feed_decoder(lane, lead_in_);
  if (lead_in_.size() > kLongestLeadIn) trim_lead_in();
  step_over(lane, leads_in);
}

void CameraMerge::trim_lead_in() {
  const auto is_usable_key = [&](const Frame& frame) {
    return frame.header.key && frame.header.instant < windows_.back().from;
  };
  const auto key = std::ranges::find_if(lead_in_.rbegin(), lead_in_.rend(), is_usable_key);
  if (key == lead_in_.rend()) return;
  // In an open GOP, the rest of the keyframe's bundle needs the GOP that goes.
  const EntryHeader start = key->header;
  lead_in_.erase(lead_in_.begin(), std::prev(key.base()));
  std::erase_if(lead_in_,
                [&](const Frame& frame) { return frame.header.run == start.run && frame.header.seq < start.seq; });
  if (lead_in_.size() <= kLongestLeadIn) return;
  lead_in_.clear();
  decoding_ = 0;
}

void CameraMerge::take_owed(Lane& lane, Group& group) {
  // The reader goes by time, and so leaves out the start of a run whose era began below the subscription.
  const Step& next = lane.supply.steps().front();
  if (next.entry != nullptr && next.time < windows_.front().from && is_of_a_newer_era(next.entry->header))
    add_gap(lane, 0, next.first_seq, GapReason::unsynced, group);
  begin_step(lane);
  trail_.note_leaving({lane.place.run, lane.place.bundle}, rules_.run_for);
  const Step& step = lane.supply.steps().front();
  if (step.entry == nullptr) {
    name_missing(lane, group);
    return step_over(lane, false);
  }
  const EntryHeader& header = step.entry->header;
  const Frame frame{&camera_, header, step.entry->payload};
  lag_ = std::chrono::microseconds(header.age_us) + header.bundle_size * header.rate.period();
  lane.place.is_entered = true;
  if (const std::optional<GapReason> objection = objection_to(lane, group)) {
    if (!rules_.decode_order && header.index < references_end(*step.bundle, lane.place))
      offer_pending_references(lane, group);
    add_gap(lane, header.seq, header.seq + 1, *objection, group);
    if (rules_.keep_unaligned) {
      group.unaligned.push_back(frame);
    } else {
      note_missed({header.run, header.seq, header.seq + 1}, *objection);
    }
    return step_over(lane, false);
  }
  invariant(header.instant == group.instant && header.seq >= lane.place.named_before);
  lane.place.named_before = header.seq + 1;
  // Another run's frame empties the decoder.
  for (Lane& other : lanes_) {
    if (!rules_.decode_order && other.place.run == decoding_ && decoding_ != header.run)
      offer_pending_references(other, group);
  }
  if (header.basis == Basis::assumed) {
    // It is due like any other frame, but is no member.
    group.gaps.push_back({&camera_, header.run, header.seq, header.seq, GapReason::unsynced, true});
    if (rules_.keep_unaligned) group.unaligned.push_back(frame);
    // Members may refer to it.
    if (!rules_.decode_order && header.index >= lane.place.decoded) group.to_decode.push_back(frame);
  } else {
    group.era = header.era;
    group.frames.push_back(frame);
  }
  given_at_ = group.instant;
  if (rules_.decode_order) feed_decoder(lane, group.to_decode);
  step_over(lane, true);
}

// We have not seen these frames' instants, so the camera's rate tells which of them the subscription covers.
void CameraMerge::name_missing(Lane& lane, Group& group) {
  const Step& step = lane.supply.steps().front();
  uint64_t first = step.first_seq;
  const ClusterTime from = std::max(windows_.front().from, lane.place.owed_from);
  if (!lane.place.is_entered && step.bundle == nullptr && step.neighbour && rules_.vouch_for(*step.neighbour) &&
      !is_of_another_era(*step.neighbour)) {
    const uint64_t owed = most_frames_in(step.latest - from, step.neighbour->rate) + 1;
    first = std::max(first, step.end_seq - std::min(step.end_seq, owed));
  }
  GapReason reason = step.reason;
  // A stretch is called expired by its start, though its end may have gone with a disk.
  if (reason == GapReason::expired && step.earliest > rules_.horizon)
    reason = rules_.has_silent_member ? GapReason::unavailable : GapReason::lost;
  if (reason == GapReason::late) {
    // Guessed instants err early, so a frame among them is given up before it is due.
    const bool is_guessed = step.neighbour ? !rules_.vouch_for(*step.neighbour) : false;
    if (is_guessed && (lane.place.seq == 0 || !lane.place.is_vouched_for)) {
      reason = GapReason::unsynced;
    } else if (is_outranked(lane, step.earliest, step.earliest + kLongestBundle)) {
      reason = GapReason::superseded;
    }
  }
  note_missed({lane.place.run, std::max(first, lane.place.named_before), step.end_seq}, reason);
  add_gap(lane, first, step.end_seq, reason, group);
  lane.place.is_entered = true;
}

// A replay may well have been asked for more than there is.
void CameraMerge::note_missed(Range frames, GapReason reason) {
  const std::optional<Loss> loss = loss_for(reason);
  if (!loss || rules_.is_replay || frames.first >= frames.end) return;
  if (!missed_.empty() && missed_.back().loss == *loss && missed_.back().entries.limit() == frames.start()) {
    missed_.back().entries.end = frames.end;
  } else if (missed_.size() < kMostLossesListed) {
    missed_.push_back({frames, *loss});
  }
}

std::optional<GapReason> CameraMerge::objection_to(const Lane& lane, const Group& group) const {
  const EntryHeader& header = lane.supply.steps().front().entry->header;
  if (!header.is_placed() || !admits_era(lane, header) || is_of_an_overtaken_era(lane, header))
    return GapReason::unsynced;
  const UsedTime released = rules_.order.last_released();
  if (is_of_a_newer_era(header) && header.era != released.era && header.instant <= released.time)
    return GapReason::unsynced;
  if (header.instant < windows_.front().from)
    return is_of_another_era(header) ? GapReason::unsynced : GapReason::awaiting_keyframe;
  if (is_superseded(lane) || (header.instant == group.instant && given_at_ == group.instant))
    return GapReason::superseded;
  if (header.instant != group.instant || !subscribed() || !announced_ || header.instant < windows_.back().from) {
    // By this era's clock, the frames of an earlier one look late even when they are not.
    if (header.era < rules_.order.last_released().era && !rules_.order.precedes_jumps(header.era, header.instant, 0))
      return GapReason::unsynced;
    // A drop between two eras leaves frames owed that may have been captured after it.
    return !subscribed() && rules_.order.reaches_back(header) ? GapReason::unsynced : GapReason::late;
  }
  // Frames stored by 0.1.0 do not carry their era in their instants, and a group never mixes eras.
  if (!group.frames.empty() && header.era != group.era) return GapReason::unsynced;
  if (!has_references(lane, false)) return GapReason::awaiting_keyframe;
  return std::nullopt;
}

// B-frames that have left need the rest of their bundle, though the output may have changed era since.
bool CameraMerge::admits_era(const Lane& lane, const EntryHeader& header) const {
  const RunPlace& place = lane.place;
  if (rules_.order.admits(header)) return true;
  if (place.seq == place.bundle || place.run != decoding_) return false;
  if (place.broken_from >= header.bundle_end() && !rules_.order.reaches_back(header)) return true;
  return header.index < references_end(*lane.supply.steps().front().bundle, place);
}

// Nodes that come back on old disks can begin an era below the times of the last, so two runs that only seem to overlap
// were captured one after the other.
bool CameraMerge::is_of_an_overtaken_era(const Lane& lane, const EntryHeader& header) const {
  const uint32_t released = rules_.order.last_released().era;
  return lane.place.seq == lane.place.bundle && std::ranges::any_of(lanes_, [&](const Lane& other) {
           const bool was_reached = released == 0 ? header.era < rules_.subscribing_era : released > header.era;
           return other.rank() > lane.rank() && other.era > header.era && was_reached;
         });
}

// Where two runs overlap, the one on air is grouped, and of two on air the later. A bundle goes or stays whole.
bool CameraMerge::is_superseded(const Lane& lane) const {
  const Step& step = lane.supply.steps().front();
  ClusterTime last = step.time;
  for (const std::optional<Entry>& entry : step.bundle->entries)
    last = entry ? std::max(last, entry->header.instant) : last;
  return is_outranked(lane, step.time, last);
}

bool CameraMerge::is_outranked(const Lane& lane, ClusterTime first, ClusterTime last) const {
  for (const Lane& other : lanes_) {
    if (other.rank() <= lane.rank()) break;
    const std::deque<Step>& steps = other.supply.steps();
    const bool begins_by_then = !steps.empty() && steps.front().entry != nullptr && steps.front().time <= last &&
                                rules_.vouch_for(steps.front().entry->header) && steps.front().time > rules_.sealed;
    const bool has_begun = other.place.first_time != ClusterTime{} && other.place.first_time <= last;
    if (begins_by_then || (has_begun && (covers(other) || first <= other.place.last_time))) return true;
  }
  if (first > rules_.sealed) return false;
  return std::ranges::any_of(remembered_ | std::views::values, [&](const RunPlace& other) {
    return std::pair(other.on_air, other.run) > lane.rank() && other.first_time != ClusterTime{} &&
           other.first_time <= last && first <= other.last_time;
  });
}

bool CameraMerge::has_references(const Lane& lane, bool of_any_kind) const {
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

void CameraMerge::feed_decoder(Lane& lane, std::vector<Frame>& frames) {
  const Step& step = lane.supply.steps().front();
  const EntryHeader& header = step.entry->header;
  uint64_t& decoded = lane.place.decoded;
  for (decoded = std::max(decoded, header.key ? header.index : step.bundle->first); decoded <= header.index;
       ++decoded) {
    if (const std::optional<Entry>& entry = step.bundle->at(decoded))
      frames.push_back({&camera_, entry->header, entry->payload});
  }
}

// B-frames leave before their references, which a close or a gap would then keep from them.
void CameraMerge::offer_pending_references(Lane& lane, Group& group) const {
  RunPlace& place = lane.place;
  if (lane.supply.steps().empty() || lane.supply.steps().front().bundle == nullptr) return;
  const Bundle& bundle = *lane.supply.steps().front().bundle;
  const uint64_t end = references_end(bundle, place);
  for (uint64_t index = std::max(bundle.first, place.decoded); index < end; ++index) {
    if (const std::optional<Entry>& entry = bundle.at(index); entry && !was_given(entry->header, place))
      group.to_decode.push_back({&camera_, entry->header, entry->payload});
  }
  place.decoded = std::max(place.decoded, end);
}

void CameraMerge::note_frame_taken(Lane& lane, const EntryHeader& header, bool given) {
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

void CameraMerge::step_over(Lane& lane, bool given) {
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

void CameraMerge::add_gap(Lane& lane, uint64_t first, uint64_t end, GapReason reason, Group& group) const {
  RunPlace& place = lane.place;
  first = std::max(first, place.named_before);
  end = std::min(end, place.limit);
  if (first >= end) return;
  place.named_before = end;
  const uint64_t last = end == Step::kToEndOfRun ? Gap::kToEndOfRun : end - 1;
  if (!group.gaps.empty()) {
    Gap& previous = group.gaps.back();
    if (previous.camera == &camera_ && previous.run == place.run && previous.reason == reason && !previous.is_assumed &&
        previous.last_seq + 1 == first) {
      previous.last_seq = last;
      return;
    }
  }
  group.gaps.push_back({&camera_, place.run, first, last, reason});
}

}  // namespace framealign
