#include "media/replay/playhead.h"

#include <algorithm>

namespace framealign::media {
namespace {
constexpr Duration kFurthestNeighbour = 900ms;  // within what an angle loads in a pause
}

Playhead::Playhead(const Excerpt& excerpt)
    : angle_(std::make_shared<Angle>(excerpt.camera)),
      position_(excerpt.in),
      out_(excerpt.out),
      speed_(excerpt.speed) {}

double Playhead::pace() const {
  if (steps_ != 0) return std::clamp(steps_, -1, 1);
  return is_paused_ ? 0 : speed_;
}

bool Playhead::load(TapeLoader& loader, const View& view, MachineTime now) {
  return angle_->load(loader, view, {position_, pace(), steps_ == 0 ? out_ : ClusterTime::max()}, now);
}

bool Playhead::decode() { return steps_ == 0 && angle_->decode(position_, pace()); }

void Playhead::take_steps() {
  const Tape& tape = angle_->pictures();
  while (steps_ != 0) {
    const bool is_forward = steps_ > 0;
    const Entry* next =
        is_forward ? tape.frame_after(position_ + kSameExposure) : tape.frame_at(position_ - kSameExposure);
    if (next != nullptr && tape.covers(next->header.instant)) {
      position_ = next->header.instant;
    } else if (const ClusterTime far = position_ + (is_forward ? 1 : -1) * kFurthestNeighbour; tape.covers(far)) {
      position_ = far;  // through a still, or past the camera's end
    } else {
      return;
    }
    steps_ += is_forward ? -1 : 1;
  }
}

bool Playhead::look() {
  take_steps();
  if (steps_ == 0) sight_ = angle_->look(position_);
  return steps_ == 0 && !sight_.is_pending();
}

// Cameras drift against their nominal rate, so the position is put back on each exposure that it all but meets.
void Playhead::arrive(ClusterTime position, Sight sight) {
  const bool is_new = sight.picture && sight.frame.position() != sight_.frame.position();
  const bool meets_it = is_new && std::chrono::abs(sight.frame.instant - position) < kSameExposure;
  position_ = meets_it ? sight.frame.instant : position;
  see(std::move(sight));
}

void Playhead::see(Sight sight) {
  if (sight.picture) {
    sight_ = std::move(sight);
  } else {
    sight_.problem = std::move(sight.problem);
  }
}

// At a high speed, it would leap over the last picture.
Playhead::Progress Playhead::finish() {
  Sight last = position_ < out_ ? angle_->look(out_) : sight_;
  if (last.is_pending()) return Progress::held;
  if (!last.picture || last.frame.instant <= sight_.frame.instant) return Progress::ended;
  arrive(out_, std::move(last));
  return Progress::moved;
}

Playhead::Progress Playhead::advance(const View& view, Duration slot) {
  if (is_paused_) return Progress::held;
  const ClusterTime next = advanced(view, position_, std::chrono::round<Duration>(slot * speed_));
  if (speed_ > 0 && next > out_) {
    const Entry* frame = angle_->pictures().frame_at(next + kSameExposure);
    if (frame == nullptr || frame->header.instant - kSameExposure > out_ ||
        next + kSameExposure - frame->header.rate.period() > out_)
      return finish();
  }
  Sight sight = angle_->look(next);
  if (sight.is_pending()) return Progress::held;
  if (!sight.picture && speed_ < 0) {
    pause();
    sight_.problem = sight.problem;
    return Progress::held;
  }
  arrive(next, std::move(sight));
  return Progress::moved;
}

bool Playhead::keep_to(ClusterTime position) {
  position_ = std::min(position, out_);
  Sight sight = angle_->look(position_);
  if (sight.is_pending()) return false;
  see(std::move(sight));
  return true;
}

void Playhead::take_up(const Excerpt& excerpt, bool is_paused) {
  std::tie(position_, out_, speed_, is_paused_) = std::tie(excerpt.in, excerpt.out, excerpt.speed, is_paused);
}

std::vector<SoundFrame> Playhead::sound_for(ClusterTime air, Duration slot) {
  if (pace() != 1) return {};
  const bool follows_on = std::chrono::abs(sound_until_ - position_) < slot / 2;
  const ClusterTime from = follows_on ? sound_until_ : position_;
  sound_until_ = position_ + slot;
  std::vector<SoundFrame> sounds;
  for (size_t track = 1; track < kMaxTracks; ++track) {
    const Tape& tape = angle_->track(track);
    for (const Entry* each = tape.frame_after(from - 1ns); each != nullptr && each->header.instant < sound_until_;
         each = tape.frame_after(each->header.instant)) {
      EntryHeader& header = sounds.emplace_back(SoundFrame{track, *each}).entry.header;
      for (ClusterTime* time : {&header.bundle_time, &header.instant, &header.tick, &header.capture})
        *time += air - position_;
    }
  }
  return sounds;
}

void Playhead::pause() {
  is_paused_ = true;
  if (sight_.picture && position_ < sight_.frame.instant + sight_.frame.rate.period()) position_ = sight_.frame.instant;
}

void Playhead::hold() {
  pause();
  out_ = ClusterTime::max();
}

Playhead Playhead::on_camera(const std::string& camera) const {
  Playhead other(Excerpt{camera});
  other.keep_up_with(*this);
  return other;
}

void Playhead::keep_up_with(const Playhead& other) {
  std::tie(position_, out_, speed_, is_paused_) = std::tie(other.position_, other.out_, other.speed_, other.is_paused_);
}

Playhead Playhead::stepped_by(int frames) const {
  Playhead other = *this;
  other.pause();
  other.steps_ = frames;
  return other;
}

bool Playhead::ends_within(Duration span) const {
  return pace() > 0 && to_seconds(out_ - position_) < to_seconds(span) * speed_;
}

ChannelState Playhead::state() const {
  const bool is_doubtful = sight_.problem.empty() && !sight_.frame.is_placed();
  return {.mode = is_paused_ ? ChannelState::Mode::paused : ChannelState::Mode::playing,
          .camera = angle_->camera(),
          .at = sight_.frame.instant,
          .tick = sight_.frame.is_placed() ? sight_.frame.tick : sight_.frame.instant,
          .rate = sight_.frame.rate,
          .speed = speed_,
          .problem = is_doubtful ? angle_->camera() + " was not in sync then, so its time is a guess" : sight_.problem};
}

}  // namespace framealign::media
