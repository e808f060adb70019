#include "media/replay/deck.h"

#include <algorithm>

namespace framealign::media {
namespace {

using Verb = ChannelOrder::Verb;

constexpr Duration kOrderWithin = 8s;
static_assert(kOrderWithin < kRouteWithin);
constexpr size_t kMostPending = 64;
constexpr Duration kLookInterval = 20ms;
constexpr Duration kTimeToCatchUp = 2s;  // with the live camera, from its keyframe
constexpr int kMostDecodedInASlot = 8;

}  // namespace

Result<> Deck::open(const OpenReader& open_reader) {
  return open_reader([this] { work_soon(); }).map([this](std::unique_ptr<LedgerReader>&& reader) {
    reader_ = std::move(reader);
    loader_ = std::make_unique<TapeLoader>(*reader_, [this] { work_soon(); });
  });
}

void Deck::order(ChannelOrder order, Done done) {
  if (order.verb == Verb::live) {
    for (const Pending& each : std::exchange(pending_, {})) {
      each.order.verb == Verb::live ? pending_.push_back(each)
                                    : each.done(refusal(Refusal::Kind::conflict, "a later order has taken it live"));
    }
  }
  if (pending_.size() >= kMostPending) return done(refusal(Refusal::Kind::unavailable, "too many orders are waiting"));
  pending_.push_back({std::move(order), std::move(done), host_.now() + kOrderWithin});
  work_soon();
}

// The most urgent first.
std::vector<Playhead*> Deck::playheads() {
  std::vector<Playhead*> all;
  // A step shares the present angle, whose projector cannot be in two places.
  if (playhead_ && !is_stepping()) all.push_back(&*playhead_);
  if (pair_ && pair_->coming && pair_->coming->playhead) all.push_back(&*pair_->coming->playhead);
  if (!pending_.empty() && pending_.front().playhead) all.push_back(&pending_.front().playhead.value());
  if (next_) all.push_back(&*next_);
  return all;
}

bool Deck::needs_live_soon() const {
  return !playhead_ || (!pending_.empty() && pending_.front().order.verb == Verb::live) ||
         (pair_ && pair_->coming && pair_->coming->stance.is_live()) ||
         (!next_ && cue_.ending == ChannelOrder::Ending::live && playhead_->ends_within(kTimeToCatchUp));
}

// One frame at a time, so that a slot never waits for a whole GOP.
void Deck::work() {
  loader_->follow();
  while (!pending_.empty()) {
    const std::optional<OrRefusal<>> outcome = pair_ ? agree_on(pending_.front()) : carry_out(pending_.front());
    if (!outcome) break;
    pending_.front().done(outcome->map([this] { return state(); }));
    pending_.pop_front();
  }
  if (pair_) prepare_coming_stance();
  const std::vector<Playhead*> all = playheads();
  for (Playhead* each : all) {
    if (loader_->is_idle()) each->load(*loader_, reader_->view(), host_.now());
  }
  if (std::ranges::any_of(all, &Playhead::decode) || (live_ && needs_live_soon() && live_->decode(air_, 1)))
    return work_soon();
  if (!all.empty() || !pending_.empty()) work_timer_->set(host_.now() + kLookInterval);
}

std::optional<OrRefusal<>> Deck::carry_out(Pending& pending) {
  std::optional<OrRefusal<>> outcome = check_and_prepare(pending);
  if (outcome && *outcome) apply(pending);
  return outcome;
}

std::optional<OrRefusal<>> Deck::check_and_prepare(Pending& pending) {
  const Verb verb = pending.order.verb;
  if (verb == Verb::live) {
    if (playhead_ && live_ && live_->look(air_).is_pending() && host_.now() < pending.deadline) return std::nullopt;
    return OrRefusal<>();
  }
  if (verb != Verb::cue && !playhead_)
    return refusal(Refusal::Kind::conflict, "the channel is live; cue or pause it first");
  if (verb == Verb::cue || verb == Verb::angle || verb == Verb::step) return prepare_playhead(pending);
  return OrRefusal<>();
}

std::optional<OrRefusal<>> Deck::prepare_playhead(Pending& pending) {
  const ChannelOrder& order = pending.order;
  if (!pending.playhead) {
    if (order.verb == Verb::cue) {
      pending.playhead.emplace(order.excerpts.front());
    } else {
      const Playhead& present = playhead_.value();
      pending.playhead = order.verb == Verb::step ? present.stepped_by(order.frames) : present.on_camera(order.camera);
    }
    pending.playhead->load(*loader_, reader_->view(), host_.now());  // the present one has seconds in hand
  }
  Playhead& moved = *pending.playhead;
  if (order.verb == Verb::angle) moved.keep_up_with(playhead_.value());
  if (!moved.look()) {
    if (host_.now() < pending.deadline) return std::nullopt;
    const std::string problem = reader_->problem();
    return refusal(Refusal::Kind::unavailable, "the picture did not come within {} s{}", kOrderWithin / 1s,
                   problem.empty() ? "" : ": " + problem);
  }
  if (!moved.sight().picture) return refusal(Refusal::Kind::conflict, "{}", moved.sight().problem);
  return OrRefusal<>();
}

void Deck::apply(Pending& pending) {
  const ChannelOrder& order = pending.order;
  if (order.verb == Verb::live) return go_live();
  if (order.verb == Verb::cue) {
    cue_ = order;
    left_out_.clear();
    return begin_excerpt(0, std::move(pending.playhead.value()), order.plays);
  }
  if (pending.playhead) {
    playhead_ = std::move(pending.playhead);
    return;
  }
  Playhead& playhead = playhead_.value();
  if (order.speed != 0) playhead.set_speed(order.speed);
  if (order.verb == Verb::play) playhead.play();
  if (order.verb == Verb::pause) playhead.pause();
}

void Deck::begin_excerpt(size_t number, Playhead playhead, bool plays) {
  playhead.pause();
  if (plays) playhead.play();
  excerpt_ = number;
  playhead_ = std::move(playhead);
  is_fresh_ = true;
  prepare_excerpt_after(number);
}

void Deck::prepare_excerpt_after(size_t number) {
  next_excerpt_ = (number + 1) % cue_.excerpts.size();
  next_.reset();
  if (next_excerpt_ != 0 || cue_.ending == ChannelOrder::Ending::loop)
    next_.emplace(cue_.excerpts[next_excerpt_]).play();
}

bool Deck::end_excerpt() {
  if (!next_) {
    cue_.ending == ChannelOrder::Ending::hold ? playhead_.value().hold() : go_live();
    return true;
  }
  if (!next_->look()) return false;
  if (!next_->sight().picture) {
    left_out_ = fmt::format("item {} of a replay is left out: {}", next_excerpt_ + 1, next_->sight().problem);
    host_.log(Severity::warning, left_out_);
    prepare_excerpt_after(next_excerpt_);
    return false;
  }
  begin_excerpt(next_excerpt_, std::move(*next_), true);
  if (!pending_.empty() && pending_.front().order.verb == Verb::angle) pending_.front().playhead.reset();
  return true;
}

void Deck::go_live() {
  playhead_.reset();
  next_.reset();
}

void Deck::take_live(const std::string& camera, std::vector<Entry> frames) {
  if (!live_ || live_->camera() != camera) live_.emplace(camera);
  for (Entry& frame : frames) {
    if (frame.header.key) live_keyframe_ = frame;
    live_->take_live(std::move(frame));
  }
}

void Deck::rest() {
  live_.reset();
  encoder_.reset();
  shown_ = {};
  if (pair_) pair_->is_on_air = false;
}

Sight Deck::live_sight(const Slot& slot) {
  air_ = slot.time + slot.rate.period() / 2;
  if (!live_) return {.problem = "the live camera has sent no picture"};
  for (int count = 0; count < kMostDecodedInASlot && live_->look(air_).is_pending(); ++count) live_->decode(air_, 1);
  return live_->look(air_);
}

bool Deck::advance(const Slot& slot) {
  if (!playhead_ || is_fresh_ || is_stepping()) return false;
  if (playhead_->speed() > 1 && playhead_->position() > slot.time - kNearestToLive) playhead_->set_speed(1);
  const Playhead::Progress progress = playhead_->advance(reader_->view(), slot.rate.period());
  if (progress == Playhead::Progress::ended) end_excerpt();
  return progress == Playhead::Progress::moved;
}

Deck::Shot Deck::show(const Slot& slot) {
  const bool has_moved = pair_ ? keep_to_stance(slot) : advance(slot);
  Shot shot{.state = state(), .awaits_a_stance = pair_ && pair_->coming};
  air_ = slot.time;
  if (Sight sight = playhead_ ? playhead_->sight() : live_sight(slot); !sight.is_pending()) {
    const std::string camera = playhead_ || !live_ ? shot.state.camera : live_->camera();
    shot.follows_a_cut = std::exchange(shown_camera_, camera) != camera || is_fresh_;
    shown_ = std::move(sight);
  }
  shot.camera = shown_camera_;
  if (playhead_ && (is_fresh_ || has_moved)) shot.sounds = playhead_->sound_for(slot.time, slot.rate.period());
  is_fresh_ = false;
  work_soon();

  if (!slot.is_watched || !shown_.picture) {
    encoder_.reset();
  } else if (Result<Entry> frame = encode(shown_, slot)) {
    shot.picture = std::move(*frame);
  } else {
    shot.state.problem = frame.error();
  }
  return shot;
}

Result<Entry> Deck::encode(const Sight& sight, const Slot& slot) {
  if (!encoder_ || !encoder_->has_looks_of(*sight.picture)) {
    TrackFormat format{
        codec_of(sight.frame.format).value(), slot.rate, {}, sight.picture->width, sight.picture->height};
    if (live_keyframe_)
      format =
          TrackFormat::of(live_keyframe_->header.format, slot.rate, live_keyframe_->payload.view()).value_or(format);
    auto opened = PictureEncoder::open(format, *sight.picture);
    if (!opened) return tl::unexpected(opened.error());
    encoder_ = std::move(*opened);
  }
  return encoder_->encode(*sight.picture);
}

ChannelState Deck::state() const {
  if (!playhead_) return {};
  ChannelState state = playhead_->state();
  if (state.problem.empty()) state.problem = left_out_;
  state.excerpt = static_cast<uint32_t>(excerpt_);
  state.excerpts = static_cast<uint32_t>(cue_.excerpts.size());
  return state;
}

}  // namespace framealign::media
