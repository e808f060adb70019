#include "playout/complete/lane.h"

#include <algorithm>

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

void Lane::follow_progress(const Patience& patience) {
  const bool is_below_floor = own_reach() < rules.floor;
  if (!is_below_floor && supply.lacking() == 0) {
    wanting_since.reset();
  } else if (!wanting_since) {
    wanting_since = patience.mark();
  }
  is_hurried = is_below_floor && (own_reach() > rules.horizon ||
                                  patience.mark() - wanting_since.value_or(patience.mark()) >= kTimeToConfirm);
  excused_through = patience.excused_through(supply.listed().source);
  if (const std::vector<Stretch>& stretches = supply.listed().stretches; !stretches.empty()) {
    const uint64_t lacking = supply.lacking();
    const bool lacks_less = std::exchange(last_lacking, lacking) > lacking;
    const uint64_t last = stretches.back().first;
    const bool has_grown = std::exchange(held_until, last) != last;
    const bool has_no_hole = lacking <= supply.listed().entries - std::min(last, supply.listed().entries);
    if (lacks_less || (has_grown && has_no_hole) || !progressed) progressed = patience.mark();
  }
}

void Lane::review_wait(const Patience& patience, ClusterTime subscribed_from) {
  follow_progress(patience);
  for (;;) {
    const Stretch* obstacle = supply.obstacle();
    wait = Wait::fetching;
    if (obstacle == nullptr) return;
    last_obstacle = *obstacle;
    if (obstacle->standing == Standing::held) return;

    // Whatever was acknowledged has two copies, so one silent member hides no such frame beyond those that are known.
    const bool may_be_nothing =
        obstacle->standing == Standing::unavailable && has_counted_all() && !patience.may_lack_whole_sources();
    const bool is_over =
        patience.has_run_out(progressed.value_or(patience.mark()), obstacle->standing, supply.listed().source);
    wait = is_over || may_be_nothing ? Wait::passed : Wait::awaiting;

    // An output that keeps unaligned frames still has a use for those whose time it has gone past.
    const ClusterTime useful_from = rules.keep_unaligned ? subscribed_from : rules.sealed;
    const bool is_of_no_use = obstacle->latest < useful_from - kLongestBundle;
    const bool is_next = supply.steps().empty();
    const bool is_forfeit = is_hurried && obstacle->latest <= rules.floor;
    if (!is_of_no_use && !((is_over || is_forfeit) && is_next && !rules.keep_unaligned)) return;
    if (!supply.give_up_obstacle(reason_to_go_without(*obstacle))) return;
  }
}

// One that keeps unaligned frames loses nothing by passing an encoder that has stalled.
ClusterTime Lane::own_reach() const { return rules.keep_unaligned ? supply.reach() : supply.sure_reach(); }

// As far as the output is concerned.
ClusterTime Lane::reach() const {
  if (supply.is_used_up() || place.is_left_behind()) return ClusterTime::max();
  const Stretch* obstacle = supply.obstacle();
  if (obstacle == nullptr || obstacle->standing == Standing::held) return supply.reach();
  // The frames behind a hole are held, and only one that keeps unaligned frames can afford to pass them.
  const bool may_pass = rules.keep_unaligned || obstacle->end == Stretch::kToEndOfRun;
  if (wait == Wait::passed && obstacle->first == last_obstacle.first && may_pass) return ClusterTime::max();
  const ClusterTime excused = std::max(excused_through, is_hurried ? rules.floor : ClusterTime{});
  return std::max(own_reach(), may_pass ? excused : std::min(excused, obstacle->latest - 1ms));
}

// While a run gives aligned frames, those of any run of lower rank are superseded, so nothing waits for them.
bool Lane::covers() const {
  return place.is_vouched_for && !place.is_left_behind() && (wait != Wait::passed || !supply.steps().empty());
}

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
  if (!has_vanished || place.has_ended) return;
  const GapReason reason = place.last_time < rules.horizon ? GapReason::expired : GapReason::unavailable;
  add_gap(place.seq, Step::kToEndOfRun, reason, group);
}

}  // namespace framealign
