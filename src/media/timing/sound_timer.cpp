#include "media/timing/sound_timer.h"

#include <algorithm>
#include <utility>

namespace framealign::media {
namespace {

constexpr Duration kJump = 1s;
constexpr Duration kSoundMayStepBack = 100ms;
constexpr Duration kRestartTakes = 200ms;
constexpr Duration kTracksJumpWithin = 2s;  // of each other
constexpr Duration kWaitForPictures = 450ms;
constexpr Duration kWaitForTie = 1800ms;
constexpr Duration kMostMuxing = 10s;  // unless the frame before leads to this one

constexpr std::string_view kNoTie = "the sound's timestamps are not on the picture's timeline";
constexpr std::string_view kGuessedTie =
    "nothing ties the sound to its picture; send RTCP sender reports for both, each on its next port up";
constexpr std::string_view kNoPictureYet = "the picture, whose timeline the sound shares, has not begun";
constexpr std::string_view kKeepsTime =
    "nothing shows that this sound keeps time, so it goes with its picture but joins no group; if its clock is locked "
    "to the picture's, give --locked-sound";
constexpr std::string_view kFallingBehind =
    "the timestamps count samples, and have fallen behind their arrival; have them follow the time of day, or declare "
    "the encoder's delay";

// The new encoder may have another delay.
bool may_have_restarted(const Packet& earlier, const Packet& later) {
  const Duration pause = kRestartTakes + later.stated_rate.value_or(FrameRate{}).period();
  return later.arrival.time - earlier.arrival.time > pause && later.timing.pts - earlier.timing.pts > pause;
}

}  // namespace

bool stamps_jumped(const Packet& earlier, const Packet& later, Duration may_step_back) {
  const Duration step = later.timing.dts() - earlier.timing.dts();
  return step < -may_step_back || step > later.arrival.time - earlier.arrival.time + kJump;
}

void SoundTimer::add(size_t track_number, Packet frame, bool alone) {
  Track& track = tracks_[track_number];
  const bool jumped = track.last && stamps_jumped(*track.last, frame, kSoundMayStepBack);
  if (jumped) track.since = frame.arrival.time;
  if (jumped || (track.last && may_have_restarted(*track.last, frame))) track.drift = {};
  track.last = {.timing = frame.timing, .arrival = frame.arrival};
  track.held = track.reservoir.add(frame);
  const Captured time = read_stamp(frame);
  track.waiting.push_back({{track_number, std::move(frame), time}, alone, track.since});
  if (!goes_by_tie()) watch_drift(track);
  if (alone && !options_.reads_sei() && leader_.value_or(track_number) == track_number)
    lead(track.waiting.back(), jumped);
}

Captured SoundTimer::read_stamp(const Packet& frame) {
  if (goes_by_tie()) return {};
  if (!options_.time_from) return stamps_.read(frame, false);
  Captured time = stamps_.read_remote(frame.timing.stamp, *options_.time_from, frame.arrival.time);
  time.widen_to(time.error + options_.clock_error, kRoughEncoderClock);
  return time;
}

void SoundTimer::follow(const Tie& pictures) {
  tie_ = pictures;
  has_pictures_ = true;
  before_still_ = pictures.doubt.empty() ? tie_ : std::nullopt;
  held_for_.reset();
  if (!std::exchange(leader_, std::nullopt)) return;
  fit_ = ArrivalFit(options_.hidden_drops);
  fitting_.clear();
  clock_watch_ = EncoderClockWatch(options_.clock_error);
}

void SoundTimer::note_picture(TimelineTime dts, MachineTime arrival, SoundDrift::Ports ports) {
  for (Track& track : tracks_) track.drift.note_picture(dts, arrival, ports);
}

// Judges its newest frame.
void SoundTimer::watch_drift(Track& track) {
  Waiting& frame = track.waiting.back();
  Captured& time = frame.timed.time;
  if (!time.doubt.empty()) return;
  // A muxer keeps every track waiting for the slowest.
  Holding held = track.held;
  for (const Track& other : tracks_) held.most = std::max(held.most, other.held.most);
  track.drift.add(frame.timed.frame, time.time, held, frame.alone);
  if (track.drift.has_fallen_behind()) time.doubt = kFallingBehind;
}

void SoundTimer::lead(const Waiting& frame, bool jumped) {
  const Packet& packet = frame.timed.frame;
  leader_ = frame.timed.track;
  if (jumped) {
    fit_.flush(fitted_);
    take_fitted();
    fit_ = ArrivalFit(options_.hidden_drops);
    has_pictures_ = false;
    before_still_.reset();
    held_for_.reset();
  }
  const Tie tie{.pts = packet.timing.pts, .since = frame.since};
  if (options_.declared_delay) {
    fitting_.push_back(tie);
    fit_.add({{MachineTime(packet.timing.pts.time_since_epoch())}, packet.arrival.at_machine()}, fitted_);
    return take_fitted();
  }
  tie_ = tie;
  tie_->doubt = tracks_[*leader_].drift.has_fallen_behind() ? kFallingBehind : "";
  if (!options_.time_from) return;
  Captured time{frame.timed.time.time};
  clock_watch_.judge(time, packet.arrival, true, packet.stated_rate.value_or(FrameRate{}).period());
  if (!time.doubt.empty()) tie_->doubt = time.doubt;
}

// The declared delay is the picture's. In a still, a muxer may hold the sound for seconds longer, so its arrivals show
// only how the timeline drifts from where the pictures left it.
void SoundTimer::take_fitted() {
  for (; !fitted_.empty(); fitted_.pop_front(), fitting_.pop_front()) {
    Tie tie = fitting_.front();
    tie.time = fitted_.front().time - options_.declared_delay.value_or(0ns);
    tie.doubt = fitted_.front().doubt;
    tie.assumption = fitted_.front().assumption;
    tie.error = fitted_.front().error;
    if (before_still_) {
      const MachineTime by_pictures = before_still_->time + (tie.pts - before_still_->pts);
      if (!held_for_ && tie.doubt.empty()) held_for_ = tie.time - by_pictures;
      tie.time = held_for_ ? tie.time - *held_for_ : by_pictures;
    }
    tie_ = tie;
  }
}

bool SoundTimer::has_verdict(const Waiting& frame, MachineTime now) const {
  const Packet& packet = frame.timed.frame;
  if (now > packet.arrival.time + kWaitForTie) return true;
  if (!tie_) return false;
  // The picture's stamps may be about to jump too, but a small step is no jump to them.
  if (tie_->since + kTracksJumpWithin < frame.since && now < frame.since + kTracksJumpWithin) return false;
  if (!goes_by_tie() || tie_->pts >= packet.timing.pts) return true;
  // Pictures that wait for a keyframe must not hold up the sound.
  return (!frame.alone || options_.reads_sei()) && tie_->doubt.empty() && now > packet.arrival.time + kWaitForPictures;
}

Captured SoundTimer::time_of(const Waiting& frame, Track& track) const {
  const Packet& packet = frame.timed.frame;
  Captured time = frame.timed.time;
  if (goes_by_tie()) {
    if (!tie_) return {.doubt = kNoPictureYet};
    if (options_.reads_sei() && tie_->time == MachineTime{} && !tie_->doubt.empty()) return {.doubt = tie_->doubt};
    time.time = tie_->time + (packet.timing.pts - tie_->pts);
    time.error = tie_->error;
    const Duration beyond_declared = packet.arrival.at_machine() - time.time - options_.declared_delay.value_or(0ns);
    const bool follows_last = track.last_placed && std::chrono::abs(time.time - *track.last_placed) < kJump;
    if ((std::chrono::abs(beyond_declared) > kMostMuxing && !follows_last) || time.time > packet.arrival.time + kJump)
      return {.doubt = kNoTie};
    track.last_placed = time.time;
    if (packet.timing.tie_is_guessed) time.doubt = kGuessedTie;
  }
  if (time.doubt.empty()) time.doubt = tie_ ? tie_->doubt : kNoPictureYet;
  if (options_.time_from && !time.doubt.empty()) time.time = {};  // a wrong clock is no guide
  // Its stamps count samples, and a muxer that holds it for another track hides their drift.
  const bool is_checked = frame.alone && !has_pictures_ && (!options_.declared_delay || frame.timed.track == leader_);
  if (tie_ && time.assumption.empty())
    time.assumption = is_checked || options_.locked_sound ? tie_->assumption : kKeepsTime;
  return time;
}

std::vector<SoundTimer::Timed> SoundTimer::take(MachineTime now) {
  if (now == MachineTime::max()) {
    fit_.flush(fitted_);
    take_fitted();
  }
  std::vector<Timed> ready;
  for (Track& track : tracks_) {
    for (; !track.waiting.empty() && has_verdict(track.waiting.front(), now); track.waiting.pop_front()) {
      track.waiting.front().timed.time = time_of(track.waiting.front(), track);
      ready.push_back(std::move(track.waiting.front().timed));
    }
  }
  return ready;
}

}  // namespace framealign::media
