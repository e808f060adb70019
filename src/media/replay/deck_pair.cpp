#include <algorithm>

#include "media/replay/deck.h"
#include "time/beat/instants.h"

// How the decks of two routers show the same picture in each slot.
namespace framealign::media {
namespace {

using Verb = ChannelOrder::Verb;

constexpr Duration kLongestPreparation = 1s;  // that the other router is given
constexpr int kPicturesInHand = 2;

}  // namespace

void Deck::note_air(ClusterTime air, MachineTime at, std::optional<FrameRate> rate) {
  pair_.value().air_offset = air.time_since_epoch() - at.time_since_epoch();
  pair_.value().live_rate = rate;
}

ClusterTime Deck::air_now() const { return ClusterTime(host_.now().time_since_epoch() + pair_.value().air_offset); }

std::optional<OrRefusal<>> Deck::agree_on(Pending& pending) {
  Pair& pair = pair_.value();
  // An order goes by the stance that is about to be on air.
  const bool needs_the_present = pending.order.verb != Verb::cue && pending.order.verb != Verb::live;
  if (pending.version == 0 && !(needs_the_present && pair.coming)) {
    if (!pending.began) pending.began = host_.now();
    if (std::optional<OrRefusal<>> prepared = check_and_prepare(pending); !prepared || !*prepared) return prepared;
    const Stance stance = stance_after(pending);
    pending.version = stance.version;
    pair.partner.tell(stance);
    adopt(stance, std::exchange(pending.playhead, std::nullopt));
  }
  if (pending.version == 0) {
    pending.playhead.reset();
  } else if (order_of(pair.stance.version) == order_of(pending.version)) {
    return OrRefusal<>();
  } else if (order_of(pair.latest()) > order_of(pending.version)) {
    return refusal(Refusal::Kind::conflict, "a later order has taken its place");
  }
  if (host_.now() < pending.deadline) return std::nullopt;
  return refusal(Refusal::Kind::unavailable, "the channel has yet to take up its last order");
}

// The other router gets as long as this one has taken to get the first picture ready.
Stance Deck::stance_after(Pending& pending) {
  const Pair& pair = pair_.value();
  const ChannelOrder& order = pending.order;
  const View& view = reader_->view();
  Stance next = pair.stance;
  next.version = version_of_an_order(air_now(), host_.random(), pair.latest());
  next.rate =
      pair.live_rate.value_or(pending.playhead && !playhead_ ? pending.playhead->sight().frame.rate : next.rate);
  const Duration preparation = std::min(host_.now() - pending.began.value(), kLongestPreparation);
  next.from = next_tick(view, next.rate, air_now() + kTimeToTell + preparation);
  if (order.verb == Verb::live) return {next.version, next.from, next.rate};
  if (order.verb == Verb::cue || order.verb == Verb::step) {
    pending.playhead.value().pause();
    next.shown = pending.playhead.value().rest();
    next.is_paused = order.verb == Verb::step || !order.plays;
    if (order.verb == Verb::cue) std::tie(next.cue, next.item) = std::pair(order, 0U);
    return next;
  }
  next.shown.in = std::min(pair.stance.position_at(view, next.from), next.shown.out);
  next.shown.speed = order.speed != 0 ? order.speed : pair.stance.speed_at(view, next.from);
  if (order.verb == Verb::angle) next.shown.camera = order.camera;
  if (order.verb == Verb::play || order.verb == Verb::pause) next.is_paused = order.verb == Verb::pause;
  return next;
}

void Deck::adopt(const Stance& stance, std::optional<Playhead> prepared) {
  Pair& pair = pair_.value();
  if (stance.version <= pair.latest()) return;
  if (!stance.is_live() && !prepared) {
    const Duration ahead = stance.shown.in - pair.stance.position_at(reader_->view(), stance.from);
    const bool is_in_hand = playhead_ && pair.stance.shown.camera == stance.shown.camera && ahead > -kSameExposure &&
                            ahead < kPicturesInHand * stance.rate.period();
    if (!is_in_hand) prepared.emplace(stance.shown);
  }
  if (prepared) prepared->take_up(stance.shown, stance.is_paused);
  pair.coming = {stance, std::move(prepared)};
  work_soon();
}

// One that is late aims at a picture that moves.
void Deck::prepare_coming_stance() {
  Pair& pair = pair_.value();
  if (!pair.coming || pair.coming->is_ready) return;
  auto& [stance, playhead, is_ready] = *pair.coming;
  is_ready = !playhead || playhead->keep_to(stance.position_at(reader_->view(), air_now()));
  if (!is_ready) return;
  pair.partner.on_ready(stance);
  if (stance.is_live() && !pair.is_on_air) take_up_coming_stance();
}

void Deck::take_up_coming_stance() {
  Pair& pair = pair_.value();
  Coming coming = std::exchange(pair.coming, std::nullopt).value();
  const Stance& stance = pair.stance = std::move(coming.stance);
  work_soon();
  if (stance.is_live()) return go_live();
  const bool has_its_cue = playhead_ && wire::encode(cue_) == wire::encode(stance.cue);
  if (coming.playhead || !playhead_ || playhead_->rest().camera != stance.shown.camera) {
    playhead_ = std::move(coming.playhead).value_or(Playhead(stance.shown));
    is_fresh_ = true;
  }
  playhead_->take_up(stance.shown, stance.is_paused);
  if (has_its_cue && excerpt_ == stance.item) return;
  if (!has_its_cue) left_out_.clear();
  cue_ = stance.cue;
  prepare_excerpt_after(excerpt_ = stance.item);
}

bool Deck::keep_to_stance(const Slot& slot) {
  Pair& pair = pair_.value();
  const ClusterTime until = slot.time + slot.rate.period() / 2;
  // The first slot comes early if a bundle of the live camera's B-frames would have reached past it.
  const bool is_first_slot = !std::exchange(pair.is_on_air, true);
  if (pair.coming && pair.coming->is_ready) {
    const Duration early = pair.coming->stance.from - until;
    if (early < 0ns || is_first_slot || early > 2 * kLongestPreparation) take_up_coming_stance();
  }
  const View& view = reader_->view();
  if (!playhead_ || is_stepping() || !playhead_->keep_to(pair.stance.position_at(view, slot.time))) return false;
  if (pair.stance.is_paused) {
    playhead_->pause();
    pair.stance.shown.in = playhead_->position();
    return false;
  }
  playhead_->set_speed(pair.stance.speed_at(view, slot.time));
  if (!move_on_if_over(slot)) return pair.stance.from < until;
  return playhead_ && playhead_->keep_to(pair.stance.position_at(view, slot.time));
}

// An order that is on its way was made for the present excerpt, so that holds its last picture until then.
bool Deck::move_on_if_over(const Slot& slot) {
  Pair& pair = pair_.value();
  Playhead& playhead = playhead_.value();
  if (order_of(pair.latest()) != order_of(pair.stance.version)) return false;
  const Excerpt& shown = pair.stance.shown;
  const Sight& sight = playhead.sight();
  std::optional<ClusterTime> from = slot.time;
  if (shown.speed < 0) {
    if (sight.problem.empty()) return false;
    if (sight.picture) playhead.keep_to(sight.frame.instant);
    playhead.pause();
  } else {
    if (playhead.position() + kSameExposure < shown.out) return false;
    const Duration period = sight.picture ? sight.frame.rate.period() : slot.rate.period();
    const ClusterTime last =
        sight.picture && shown.out < sight.frame.instant + period ? sight.frame.instant : shown.out;
    from = pair.stance.slot_after(reader_->view(), last, last + period, slot.time);
    if (!from || !end_excerpt()) return false;
  }
  Stance next{pair.stance.version + 1, *from, pair.stance.rate};
  if (playhead_) {
    std::tie(next.cue, next.item, next.shown) = std::tuple(cue_, static_cast<uint32_t>(excerpt_), playhead_->rest());
    next.is_paused = playhead_->state().mode == ChannelState::Mode::paused;
  }
  if (pair.latest() <= next.version) pair.coming.reset();
  pair.partner.tell(pair.stance = std::move(next));
  return true;
}

}  // namespace framealign::media
