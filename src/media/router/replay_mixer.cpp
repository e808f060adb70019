#include "media/router/replay_mixer.h"

#include <algorithm>

#include "media/common/video_syntax.h"
#include "time/beat/instants.h"

namespace framealign::media {
namespace {

using Mode = ChannelState::Mode;

constexpr RunId kDecksRun = 1;
constexpr size_t kMostLiveBytes = size_t{128} << 20;
constexpr size_t kMostSlotsAtDeck = 8;
// A deck that is further behind leaves slots empty, so that its readers' delay does not grow.
constexpr Duration kMostBehind = 300ms;
constexpr Duration kMostAhead = 2s;  // unless the time has gone back
constexpr Duration kLookInterval = 20ms;
constexpr Duration kJoinsWithin = 5s;  // a picture that never comes must not lock its operators out

bool readers_can_cut_to(const EntryHeader& header, const Bytes& payload) {
  const std::optional<Codec> codec = codec_of(header.format);
  return header.key && (!codec || !is_video(*codec) || read_picture_head(*codec, payload.view()).instant_refresh);
}

}  // namespace

ReplayMixer::ReplayMixer(Host& host, Surroundings surroundings)
    : host_(host), around_(std::move(surroundings)), timer_(host.make_timer([this] { ask_for_due_slots(); })) {}

OrRefusal<ClusterTime> ReplayMixer::get_deck_ready() {
  const std::optional<ClusterTime> air = around_.air_time();
  if (!air) return refusal(Refusal::Kind::unavailable, "the router does not have the cluster's time");
  const bool is_new = !deck_;
  if (is_new) {
    auto deck = around_.start_deck();
    if (!deck) return refusal(Refusal::Kind::unavailable, "{}", deck.error());
    deck_ = std::move(*deck);
  }
  if (!around_.tell_partner) return *air;
  const auto back_home = [this](const std::function<void(const Stance&)>& work) {
    return [line = deck_.get(), guarded = std::function<void(const Stance&)>(lifetime_.guard(work))](
               const Stance& stance) { line->post_back([guarded, stance] { guarded(stance); }); };
  };
  if (is_new) {
    const Deck::Partner partner{back_home(around_.tell_partner),
                                back_home(std::bind_front(&ReplayMixer::make_way_for, this))};
    deck_->post([partner, version = idle_version_](Deck& deck) { deck.pair_up(partner, version); });
  }
  const std::optional<FrameRate> rate = live_keyframe_ ? std::optional(live_keyframe_->rate) : std::nullopt;
  deck_->post([air = *air, at = host_.now(), rate](Deck& deck) { deck.note_air(air, at, rate); });
  return *air;
}

bool ReplayMixer::adopt(const Stance& stance) {
  if (!deck_ && stance.is_live()) {
    idle_version_ = stance.version;
    return true;
  }
  if (!deck_) joins_until_ = host_.now() + kJoinsWithin;
  if (!get_deck_ready()) return false;
  deck_->post([stance](Deck& deck) { deck.adopt(stance); });
  return true;
}

void ReplayMixer::make_way_for(const Stance& stance) {
  if (stance.is_live()) {
    if (phase_ == Phase::leaving) phase_ = Phase::passing;
    due_.reset();
    joins_until_ = MachineTime::min();
    return;
  }
  due_ = std::min(stance.from, around_.air_time().value_or(stance.from) + kMostAhead);
  leave_live(stance.rate);
}

void ReplayMixer::order(ChannelOrder order, const std::string& live_camera, Deck::Done done) {
  const OrRefusal<ClusterTime> air = get_deck_ready();
  if (!air) return done(tl::unexpected(air.error()));
  if (order.verb == ChannelOrder::Verb::pause && state_.mode == Mode::live)
    order = {.verb = ChannelOrder::Verb::cue, .excerpts = {{live_camera, *air}}};
  const Deck::Done answer = lifetime_.guard([this, done = std::move(done)](const OrRefusal<ChannelState>& outcome) {
    if (outcome) follow(*outcome);
    done(outcome);
  });
  deck_->post([line = deck_.get(), order = std::move(order), answer](Deck& deck) {
    deck.order(order, [line, answer](const auto& outcome) { line->post_back([answer, outcome] { answer(outcome); }); });
  });
}

void ReplayMixer::take_live(const std::string& camera, const Group& frames) {
  if (std::exchange(live_camera_, camera) != camera) {
    live_gops_.clear();
    if (phase_ == Phase::returning) phase_ = Phase::showing;
  }
  Group passed{.instant = frames.instant};
  if (phase_ == Phase::passing) passed.gaps = frames.gaps;
  for (const Frame& frame : frames.to_decode) {
    const size_t track = track_of(camera, *frame.camera).value_or(0);
    if (track == 0) {
      take_live_picture(frame, passed);
      continue;
    }
    SilenceFiller& sound = sounds_[track] ? sounds_[track].value() : sounds_[track].emplace();
    if (!is_replayed_[track]) {
      sound.note(passed.to_decode.emplace_back(frame));
    } else if (state_.mode == Mode::live && sound.admits(frame.header)) {
      add_sound(track, frame, passed);
      is_replayed_[track] = false;
    }
  }
  if (!passed.to_decode.empty() || !passed.gaps.empty()) around_.emit(camera, passed);
  return_if_ready();
}

void ReplayMixer::take_live_picture(const Frame& frame, Group& passed) {
  const EntryHeader& header = frame.header;
  if (header.key) live_keyframe_ = header;
  if (phase_ == Phase::leaving && header.bundle_offset == 0 &&
      (!due_ || SlotPicker().pick(header) > *due_ - rate_.period() / 2)) {
    begin_showing();
    timer_->set(host_.now());
  }
  // In an open GOP, the pictures before the keyframe need ones that were never sent.
  const bool is_leading = returned_at_ && header.run == returned_at_->run && header.seq < returned_at_->seq;
  if (phase_ == Phase::passing || phase_ == Phase::leaving) {
    keep_for_deck(frame);
    if (!is_leading) pass(frame, passed);
    return;
  }
  deck_->post(
      [camera = live_camera_, entry = Entry{header, frame.payload}](Deck& deck) { deck.take_live(camera, {entry}); });
  if (phase_ == Phase::returning && !is_leading) held_.to_decode.push_back(frame);
  if (phase_ == Phase::showing && state_.mode == Mode::live && !due_ && header.key &&
      (!around_.has_readers() || readers_can_cut_to(header, frame.payload)) &&
      SlotPicker().pick(header) > last_slot_ + rate_.period() / 2) {
    phase_ = Phase::returning;
    returned_at_ = header;
    held_ = {.instant = header.instant, .to_decode = {frame}};
  }
}

void ReplayMixer::keep_for_deck(const Frame& frame) {
  const EntryHeader& header = frame.header;
  if (header.key) {
    // An open GOP or intra refresh also needs the GOP before.
    const auto last_key = std::ranges::find(live_gops_.rbegin(), live_gops_.rend(), true,
                                            [](const Entry& each) { return each.header.key; });
    const bool stands_alone = header.bundle_size == 1 && readers_can_cut_to(header, frame.payload);
    const bool keeps_none = stands_alone || last_key == live_gops_.rend();
    live_gops_.erase(live_gops_.begin(), keeps_none ? live_gops_.end() : std::prev(last_key.base()));
    live_bytes_ = 0;
  }
  live_bytes_ += frame.payload.size();
  if (live_bytes_ < kMostLiveBytes) live_gops_.push_back({header, frame.payload});
}

void ReplayMixer::pass(const Frame& frame, Group& passed) {
  const ClusterTime slot = slots_.pick(frame.header);
  last_slot_ = frame.header.bundle_offset == 0 ? slot : std::max(last_slot_, slot);
  is_inside_bundle_ = frame.header.index + 1 < frame.header.bundle_end();
  passed.to_decode.push_back(frame);
}

void ReplayMixer::add_sound(size_t track, const Frame& sound, Group& group) {
  SilenceFiller& filler = sounds_[track].value();
  if (!filler.admits(sound.header)) return;
  filler.fill(sound.header.capture, *sound.camera, group);
  filler.note(group.to_decode.emplace_back(sound));
}

void ReplayMixer::follow(const ChannelState& state) {
  if ((std::exchange(state_, state).mode == Mode::live) == (state.mode == Mode::live)) return;
  for (std::optional<SilenceFiller>& sound : sounds_) {
    if (sound) sound->note_cut();
  }
  if (state.mode != Mode::live) leave_live(state.rate);
}

void ReplayMixer::leave_live(FrameRate replays_rate) {
  phase_ = phase_ == Phase::passing || phase_ == Phase::leaving ? Phase::leaving : Phase::showing;
  if (phase_ == Phase::leaving) rate_ = live_keyframe_ ? live_keyframe_->rate : replays_rate;
  timer_->set(host_.now());
}

void ReplayMixer::begin_showing() {
  phase_ = Phase::showing;
  if (live_gops_.empty()) return;
  deck_->post(
      [camera = live_camera_, gops = std::exchange(live_gops_, {})](Deck& deck) { deck.take_live(camera, gops); });
}

ClusterTime ReplayMixer::next_slot() const { return next_tick(around_.view(), rate_, last_slot_ + rate_.period() / 2); }

void ReplayMixer::ask_for_due_slots() {
  if (phase_ == Phase::passing) return;
  timer_->set(host_.now() + kLookInterval);
  const std::optional<ClusterTime> air = around_.air_time();
  if (!air) return;
  if (phase_ == Phase::leaving) {
    if (due_ && *air < *due_ + rate_.period() / 2) return;
    if (is_inside_bundle_ && last_slot_ > *air - kMostBehind / 2 && last_slot_ < *air + kMostAhead) return;
    if (due_) last_slot_ = std::max(last_slot_, *due_ - rate_.period());  // the live camera may have stopped
    begin_showing();
  }
  if (last_slot_ < *air - kMostBehind - rate_.period() || last_slot_ > *air + kMostAhead)
    last_slot_ = *air - rate_.period();
  // By half a period after a slot, the live camera's frame for it has come too.
  const Duration wait = rate_.period() / 2;
  for (ClusterTime slot = next_slot(); slots_at_deck_ < kMostSlotsAtDeck; slot = next_slot()) {
    if (phase_ == Phase::returning && slot + wait > SlotPicker().pick(returned_at_.value())) return return_if_ready();
    if (*air < slot + wait) return timer_->set(host_.now() + (slot + wait - *air));
    last_slot_ = slot;
    ++slots_at_deck_;
    const std::function<void(const Deck::Shot&)> take =
        lifetime_.guard([this, slot](const Deck::Shot& shot) { put_on_air(slot, shot); });
    deck_->post([line = deck_.get(), asked = Deck::Slot{slot, rate_, around_.has_readers()}, take](Deck& deck) {
      line->post_back([take, shot = deck.show(asked)] { take(shot); });
    });
  }
}

const Camera& ReplayMixer::track_of_camera(const std::string& camera, size_t track) {
  tracks_[track].name = track_name(camera, track);
  return tracks_[track];
}

void ReplayMixer::put_on_air(ClusterTime slot, const Deck::Shot& shot) {
  --slots_at_deck_;
  if (!shot.awaits_a_stance) std::tie(due_, joins_until_) = std::pair(std::nullopt, MachineTime::min());
  follow(shot.state);
  Group group{.instant = slot};
  if (shot.picture) {
    EntryHeader header = shot.picture->header;
    header.run = kDecksRun;
    header.index = header.seq = frames_shown_++;
    header.bundle_time = header.instant = header.tick = header.capture = slot;
    header.decode_lead_us = live_keyframe_ ? live_keyframe_->decode_lead_us : 0;  // so that DTSs stay even
    group.to_decode.push_back({&track_of_camera(shot.camera, 0), header, shot.picture->payload});
  }
  for (size_t track = 1; track < kMaxTracks && shot.state.mode != Mode::live; ++track) {
    // Readers would wait for a track that stopped at the replay's end.
    if (!sounds_[track] && live_keyframe_) continue;
    SilenceFiller& filler = sounds_[track] ? sounds_[track].value() : sounds_[track].emplace();
    const Camera& camera = track_of_camera(shot.camera, track);
    if (!std::exchange(is_replayed_[track], true) || shot.follows_a_cut) filler.note_cut();
    for (const auto& [its_track, sound] : shot.sounds) {
      if (its_track == track) add_sound(track, {&camera, sound.header, sound.payload}, group);
    }
    filler.fill(slot, camera, group);
  }
  if (!group.to_decode.empty()) around_.emit(shot.camera, group);
  ask_for_due_slots();
}

void ReplayMixer::return_if_ready() {
  if (phase_ != Phase::returning || slots_at_deck_ > 0 ||
      next_slot() + rate_.period() / 2 <= SlotPicker().pick(returned_at_.value()))
    return;
  phase_ = Phase::passing;
  deck_->post([](Deck& deck) { deck.rest(); });
  Group passed{.instant = held_.instant};
  for (const Frame& frame : std::exchange(held_.to_decode, {})) {
    keep_for_deck(frame);
    pass(frame, passed);
  }
  around_.emit(live_camera_, passed);
}

}  // namespace framealign::media
