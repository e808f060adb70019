#include "playout/complete/lane.h"

#include <algorithm>

#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr Duration kFarFuture = 10s;  // such a frame is of an era that ran ahead, and no group will reach it
// Long enough for the stores to confirm that an entry at the history's end is gone.
constexpr Duration kTimeToConfirm = 2s;

bool was_given(const EntryHeader& frame, const RunPlace& place) {
  return frame.seq < place.seq && frame.index < place.broken_from;
}

}  // namespace

GapReason reason_to_go_without(const Stretch& stretch) {
  return stretch.standing == Standing::unavailable ? GapReason::unavailable : GapReason::late;
}

void Lane::follow_progress(const Patience& patience, Patience::Mark& backlog_moved) {
  const bool is_below_floor = own_reach() < rules.floor;
  if (!is_below_floor && supply.lacking() == 0) {
    wanting_since.reset();
  } else if (!wanting_since) {
    wanting_since = patience.mark();
  }
  is_hurried = is_below_floor && (own_reach() > rules.horizon || last_obstacle.hindrance == Hindrance::overwritten ||
                                  patience.mark() - wanting_since.value_or(patience.mark()) >= kTimeToConfirm);
  if (const std::vector<Stretch>& stretches = supply.listed().stretches; !stretches.empty()) {
    const uint64_t lacking = supply.lacking();
    const bool lacks_less = std::exchange(last_lacking, lacking) > lacking;
    const uint64_t last = stretches.back().first;
    const bool has_grown = std::exchange(held_until, last) != last;
    const bool has_no_hole = lacking <= supply.listed().entries - std::min(last, supply.listed().entries);
    if (lacks_less && cause == Cause::agent && is_reached()) backlog_moved = patience.mark();
    if (lacks_less || (has_grown && has_no_hole) || !progressed) progressed = patience.mark();
  }
}

void Lane::follow_cause(const Patience& patience, Patience::Mark backlog_moved) {
  if (last_obstacle.hindrance == Hindrance::unconfirmed) return;
  Cause present = has_counted_all() ? Cause::encoder : Cause::agent;
  if (last_obstacle.standing == Standing::unavailable) present = Cause::nodes;
  if (std::exchange(cause, present) != present || (cause == Cause::nodes && !is_reached()))
    progressed = patience.mark();
  // Backlogs are saved oldest first, so its turn may have yet to come.
  if (cause == Cause::agent && !is_reached())
    progressed = std::max(progressed, std::optional(std::max(backlog_moved, rules.backlog_moved)));
}

// A hole's times are loose, so the output may also pass the start of what is saved behind it.
void Lane::note_hurrying_past(const Stretch& hole) {
  // A backlog is unconfirmed too as its machine returns, so only a silent node puts that down to the nodes.
  const bool is_at_the_nodes =
      hole.standing == Standing::unavailable || (hole.hindrance != Hindrance::none && rules.has_silent_member);
  if (!is_hurried || !is_at_the_nodes || hole.latest <= rules.sealed) return;
  for (const Stretch& stretch : supply.listed().stretches) {
    if (stretch.end <= hole.first) continue;
    if (stretch.standing == Standing::pending && stretch.hindrance == Hindrance::none) return;
    unreachable_before = std::max(unreachable_before, std::min(stretch.end, supply.listed().entries));
  }
}

// Whatever was acknowledged has two copies, so one silent member hides no such frame beyond those that are known.
bool Lane::may_lack_nothing(const Patience& patience) const {
  return last_obstacle.hindrance == Hindrance::silence && has_counted_all() && !patience.may_lack_whole_sources();
}

// An output that keeps unaligned frames still has a use for those whose time it has gone past. Only the present era's
// times show that any are from before its subscription.
bool Lane::has_use_for(const Stretch& hole, ClusterTime subscribed_from) const {
  if (!rules.keep_unaligned) return hole.latest >= rules.sealed - kLongestBundle;
  return place.is_entered || begins_in_an_earlier_era || hole.latest >= subscribed_from - kLongestBundle;
}

void Lane::review_wait(const Patience& patience, ClusterTime subscribed_from, Patience::Mark& backlog_moved) {
  follow_progress(patience, backlog_moved);
  for (;;) {
    const Stretch* obstacle = supply.obstacle();
    wait = Wait::fetching;
    if (obstacle == nullptr) return;
    last_obstacle = *obstacle;
    if (obstacle->standing == Standing::held) return void(cause = Cause::encoder);

    note_hurrying_past(*obstacle);
    follow_cause(patience, backlog_moved);
    const bool is_over = patience.has_run_out(progressed.value_or(patience.mark()), *obstacle, supply.listed());
    // It went on when that could be nothing, and the rings have turned since.
    const bool was_nothing = obstacle->hindrance == Hindrance::overwritten && place.is_entered &&
                             supply.first_needed() >= supply.listed().entries &&
                             supply.reach() + kEncoderAllowance < rules.sealed;
    if (may_lack_nothing(patience) && obstacle->end == Stretch::kToEndOfRun)
      place.unacknowledged_from = std::min(place.unacknowledged_from, obstacle->first);
    wait = is_over || was_nothing || may_lack_nothing(patience) ? Wait::passed : Wait::awaiting;
    if (obstacle->hindrance == Hindrance::unconfirmed) return;

    const bool is_of_no_use = !has_use_for(*obstacle, subscribed_from);
    const bool is_next = supply.steps().empty();
    const bool is_forfeit = is_hurried && obstacle->latest <= rules.floor;
    if (!is_of_no_use && !(((is_over && is_reached()) || is_forfeit) && is_next && !rules.keep_unaligned)) return;
    if (!supply.give_up_obstacle(reason_to_go_without(*obstacle))) return;
  }
}

// One that keeps unaligned frames loses nothing by passing an encoder that has stalled.
ClusterTime Lane::own_reach() const {
  if (rules.keep_unaligned) return supply.reach();
  if (!supply.listed().is_still) return supply.sure_reach();
  // As for an idle camera, since a watermark moves on only once a second.
  return std::max(supply.sure_reach(), std::min(supply.reach(), rules.now - kEncoderAllowance));
}

// As far as the output is concerned.
ClusterTime Lane::reach() const {
  if (supply.is_used_up() && (awaits_upgrade || (awaits_its_machine && wait == Wait::awaiting)))
    return std::max(supply.reach(), rules.floor);
  if (supply.is_used_up() || place.is_left_behind()) return ClusterTime::max();
  const Stretch* obstacle = supply.obstacle();
  if (obstacle == nullptr || obstacle->standing == Standing::held) return supply.reach();
  // The frames behind a hole are held, and only one that keeps unaligned frames can afford to pass them.
  const bool may_pass = rules.keep_unaligned || obstacle->end == Stretch::kToEndOfRun;
  if (wait == Wait::passed && obstacle->first == last_obstacle.first && may_pass) return ClusterTime::max();
  if (!may_pass && supply.awaits_an_answer_at_hole()) return own_reach();
  const ClusterTime excused = is_hurried ? rules.floor : ClusterTime{};
  return std::max(own_reach(), may_pass ? excused : std::min(excused, obstacle->latest - 1ms));
}

bool Lane::is_giving() const { return !place.is_left_behind() && (wait != Wait::passed || !supply.steps().empty()); }

bool Lane::is_due(ClusterTime time) const {
  const Step& step = supply.steps().front();
  if (step.time <= time) return true;
  return step.time > rules.now + kFarFuture && (step.entry == nullptr || !rules.vouch_for(step.entry->header));
}

// The frames of the current bundle that have left need those before this index.
uint64_t Lane::references_end() const {
  uint64_t end = 0;
  for (const std::optional<Entry>& entry : supply.steps().front().bundle->entries) {
    if (entry && was_given(entry->header, place)) end = entry->header.index;
  }
  return end;
}

void Lane::feed_decoder(std::vector<Frame>& frames) {
  const Step& step = supply.steps().front();
  const EntryHeader& header = step.entry->header;
  uint64_t& decoded = place.decoded;
  for (decoded = std::max(decoded, header.key ? header.index : step.bundle->first); decoded <= header.index;
       ++decoded) {
    if (const std::optional<Entry>& entry = step.bundle->at(decoded))
      frames.push_back({&camera, entry->header, entry->payload});
  }
}

// B-frames leave before their references, which a close or a gap would then keep from them.
void Lane::offer_pending_references(Group& group) {
  if (supply.steps().empty() || supply.steps().front().bundle == nullptr) return;
  const Bundle& bundle = *supply.steps().front().bundle;
  const uint64_t end = references_end();
  for (uint64_t index = std::max(bundle.first, place.decoded); index < end; ++index) {
    if (const std::optional<Entry>& entry = bundle.at(index); entry && !was_given(entry->header, place))
      group.to_decode.push_back({&camera, entry->header, entry->payload});
  }
  place.decoded = std::max(place.decoded, end);
}

// The other source could begin only at a keyframe.
void Lane::note_picture_went_on_at(ClusterTime instant) {
  const Duration period = place.rate.period();
  const Duration blank = instant - place.last_time - period / 2;
  const auto frames = static_cast<uint64_t>(std::max(blank, Duration{}) / period);
  place.unmatched_before = std::min(place.seq + frames, place.unacknowledged_from);
}

void Lane::add_gap(uint64_t first, uint64_t end, GapReason reason, Group& group) {
  first = std::max(first, place.named_before);
  end = std::min(end, place.limit);
  if (first >= end) return;
  place.named_before = end;
  const uint64_t last = end == Step::kToEndOfRun ? Gap::kToEndOfRun : end - 1;
  if (!group.gaps.empty()) {
    Gap& previous = group.gaps.back();
    if (previous.camera == &camera && previous.run == place.run && previous.reason == reason && !previous.is_assumed &&
        previous.last_seq + 1 == first) {
      previous.last_seq = last;
      return;
    }
  }
  group.gaps.push_back({&camera, place.run, first, last, reason});
}

// Nothing tells how many more frames the run had, or whether its machine still has them.
void Lane::name_vanished(Group& group) {
  if (!has_lost_its_run()) return;
  const GapReason reason = place.last_time < rules.horizon ? GapReason::expired : GapReason::unavailable;
  add_gap(place.seq, Step::kToEndOfRun, reason, group);
}

}  // namespace framealign
