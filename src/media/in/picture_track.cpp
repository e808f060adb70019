#include "media/in/picture_track.h"

#include <algorithm>
#include <utility>

#include "media/timing/exposure_picker.h"
#include "media/timing/sound_timer.h"

namespace framealign::media {
namespace {

constexpr Duration kPausedAfter = 200ms;     // and no encoder restarts more quickly
constexpr Duration kReorderSpan = 1s;        // RTP has no DTS, so its stamps may step back by this much
constexpr Duration kDtsMayStepBack = 200ms;  // where a muxer leaves it out, and it is taken for the PTS
constexpr Duration kStillAfter = 1s;
constexpr int kUsualDepth = 2;
constexpr Duration kLongGop = 2100ms;
constexpr Duration kParameterSetsWithin = 12s;  // x264's default GOP is 10 s at 25 fps
constexpr Duration kKeyframeWithin = 15s;
constexpr Duration kAskEvery = 200ms;
constexpr Duration kPathsDifferBy = 1s;  // at most

// Stamps that read the time of day run on through a restart too.
bool is_same_encoder(const Packet& earlier, const Packet& later) {
  const Duration slip =
      (later.arrival.at_machine() - earlier.arrival.at_machine()) - (later.timing.dts() - earlier.timing.dts());
  return later.format == earlier.format && later.stated_rate == earlier.stated_rate &&
         std::chrono::abs(slip) < kPathsDifferBy && !StampReader::reads_time_of_day(later.timing.stamp);
}

bool starts_a_refresh(const Packet& keyframe) {
  const PictureHead head = read_picture_head(static_cast<Codec>(keyframe.format), keyframe.payload.view());
  return !head.instant_refresh && head.recovers_after > 0;
}

}  // namespace

PictureTrack::PictureTrack(Publisher& publisher, const IngestOptions& options, StampReader& stamps, Remark remark)
    : options_(options),
      publisher_(publisher),
      host_(publisher.host()),
      stamps_(stamps),
      remark_(std::move(remark)),
      outlet_(publisher, options, 0) {}

Result<> PictureTrack::add(const Piece& piece) {
  const auto codec = static_cast<Codec>(piece.format);
  if (framer_ && framer_->codec() != codec) {
    if (auto ended = end_of_stream(); !ended) return ended;
  }
  const MachineTime now = host_.now();
  if (!framer_) {
    framer_.emplace(codec, options_.trust_habit);
    last_usable_ = last_piece_ = now;
  }
  // Time in which no pictures came does not count as a wait for a keyframe.
  last_usable_ += std::max<Duration>(now - last_piece_ - kStillAfter, 0ns);
  last_heard_ = last_piece_ = now;
  outlet_.note_transport(piece.may_hide_loss);
  framer_->add(piece, framed_);
  if (auto taken = take_framed(); !taken) return taken;
  if (!framer_->has_parameter_sets() && now - last_usable_ > kParameterSetsWithin) {
    return refuse(
        "pictures come, but no parameter sets (SPS and PPS); have the encoder repeat them at each keyframe, or "
        "for RTP give its SDP file as --from");
  }
  if (now - last_usable_ <= kKeyframeWithin) return {};
  return refuse("pictures come, but no keyframe that is whole; have the encoder send one every second or two");
}

Result<> PictureTrack::refuse(const std::string& cause) {
  if (before_reconnection_) return outlet_.refuse(cause);
  return end_timeline().and_then([&] { return outlet_.refuse(cause); });
}

void PictureTrack::note_sound(size_t track) {
  if (retimer_) retimer_->note_sound(track);
}

bool PictureTrack::may_be_still(MachineTime now) const { return may_go_on() && now - last_piece_ > kStillAfter; }

void PictureTrack::ask_house_time(MachineTime now) {
  stamps_.follow(publisher_.house_time());
  if (now < next_question_) return;
  next_question_ = now + kAskEvery;
  const CameraRun* run = outlet_.run();
  publisher_.ask(run != nullptr ? AskHouseTime{run->camera().rate, now - run->delay()} : AskHouseTime{{0, 1}, now});
}

// Sound or a connection may keep a still's run open. That is no reason to wait for it any longer than for another.
void PictureTrack::tell_what_may_come(MachineTime now) {
  const bool holds_pictures = depth_ > 0 || !outlet_.was_prompt();
  if (!holds_pictures && has_started() && now - last_piece_ > kLongSilence + kPausedAfter) return outlet_.note_still();
  outlet_.note_holding(may_go_on() && holds_pictures ? last_piece_ : MachineTime{}, now);
}

Result<> PictureTrack::tend(MachineTime now) {
  if (options_.timing.time_from) ask_house_time(now);
  tell_what_may_come(now);
  if (!framer_ || now - last_piece_ < kPausedAfter) return {};
  if (now - last_heard_ > kLongSilence) return note_silence();
  framer_->pause(framed_);
  if (auto taken = take_framed(); !taken) return taken;
  if (!has_started()) return {};
  // The still itself must not wait for the pictures after it.
  if (now - last_piece_ > kLongSilence && !options_.timing.exact_stamps) return flush();
  retimer_->pause(now - last_piece_);
  return send_timed();
}

Result<> PictureTrack::finish_framing() {
  if (framer_) framer_->finish(framed_);
  framer_.reset();
  return take_framed();
}

Result<> PictureTrack::end_of_stream() {
  return finish_framing().and_then([this] { return end_timeline(); }).map([this] { forget_trusted_clock(); });
}

Result<> PictureTrack::end_of_connection() {
  Result<> sent = finish_framing().and_then([this] { return note_silence(); });
  may_continue_ = false;
  if (retimer_ && !before_reconnection_) before_reconnection_ = last_;
  return sent;
}

// The path or the encoder's delay may differ from now on. But neither an outage nor a restart mends a clock.
void PictureTrack::forget_trusted_clock() {
  if (last_clock_watch_ && !last_clock_watch_->is_in_doubt()) last_clock_watch_.reset();
}

Result<> PictureTrack::note_silence() {
  if (framer_) framer_->pause(framed_);
  if (auto sent = take_framed().and_then([this] { return flush(); }); !sent || !has_started()) return sent;
  may_continue_ = !broken_;
  broken_ = is_silent_ = true;
  outlet_.end_run();
  return {};
}

Result<> PictureTrack::take_framed() {
  for (Packet& picture : std::exchange(framed_, {})) {
    if (auto added = add_frame(std::move(picture)); !added) return added;
  }
  return {};
}

void PictureTrack::note_loss_before(const Packet& picture) {
  may_continue_ = false;
  if (!std::exchange(broken_, true) && !picture.key)
    host_.log(Severity::warning, options_.camera + ": packets were lost; resuming at the next keyframe");
}

bool PictureTrack::starts_timeline(const Packet& picture, bool jumped, bool continues) const {
  if (jumped && (picture.key || broken_)) return true;
  if (picture.key && retimer_ && (has_new_rate_ || retimer_->needs_new_rate())) return true;
  if (before_reconnection_) return picture.key && !is_same_encoder(*before_reconnection_, picture);
  if (is_silent_ && picture.stated_rate != last_.stated_rate) return true;
  // A declared delay describes the path as it was before an outage, so those arrivals must not be forgotten.
  if (options_.timing.declared_delay) return false;
  // What was learnt of the last encoder's stamps may not hold for one that has restarted.
  if (is_silent_) return !continues;
  return picture.after_loss && picture.arrival.time - last_.arrival.time > kPausedAfter;
}

// Whether the stamps have jumped.
bool PictureTrack::note_step_to(const Packet& picture) {
  const Duration step = picture.timing.dts() - last_.timing.dts();
  // An encoder that holds pictures shows a still in their arrivals first, and in their stamps only later.
  const Duration behind = stamps_behind_ + (picture.arrival.time - last_.arrival.time) - step;
  const bool catches_up = retimer_ && !options_.timing.declared_delay && behind > -kStillAfter;
  const bool only_paused = step > 0ns && (options_.timing.exact_stamps || catches_up);
  const Duration may_step_back = picture.timing.has_dts ? kDtsMayStepBack : kReorderSpan;
  // A keyframe is shown after every frame before it. Any other may step back only as far as frames are reordered.
  const bool jumped = (!only_paused && stamps_jumped(last_, picture, may_step_back)) ||
                      (picture.key && picture.timing.pts <= greatest_pts_);
  stamps_behind_ = retimer_ && !jumped ? std::max<Duration>(behind, 0ns) : 0ns;
  return jumped;
}

Result<> PictureTrack::add_frame(Packet picture) {
  if (picture.after_loss) note_loss_before(picture);
  const bool jumped = note_step_to(picture);
  const bool continues = std::exchange(may_continue_, false) && !jumped;
  if (starts_timeline(picture, jumped, continues)) {
    if (auto ended = end_timeline(); !ended) return ended;
  }
  if (picture.arrival.time - last_.arrival.time > kPausedAfter) forget_trusted_clock();
  if (picture.key) {
    before_reconnection_.reset();
    remark_on_unused_times(picture);
  }
  last_ = {.format = picture.format,
           .timing = picture.timing,
           .arrival = picture.arrival,
           .stated_rate = picture.stated_rate};
  if (picture.key || jumped) last_key_ = picture.timing.pts;
  if (broken_ && !picture.key && !continues)
    return flush().and_then([&] { return outlet_.send_undecodable(std::move(picture)); });

  if (retimer_ && jumped) retimer_->note_jump();
  if (std::exchange(broken_, false)) start_run(picture, continues);
  if (!retimer_) return {};
  if (picture.timing.pts - last_key_ > kLongGop) {
    remark_("keyframes are more than 2 s apart, and an output that joins or misses a frame waits that long");
  }
  greatest_pts_ = picture.key || jumped ? picture.timing.pts : std::max(greatest_pts_, picture.timing.pts);
  last_usable_ = host_.now();
  retimer_->add(std::move(picture));
  if (retimer_->has_moved_earlier()) {
    remark_(
        "frames came more quickly than any before, so those were placed too late; a declared delay needs an encoder "
        "with a steady delay and a fixed pattern of B-frames");
  }
  return send_timed();
}

void PictureTrack::start_run(const Packet& first, bool continues) {
  if (!retimer_) {
    retimer_.emplace(stamps_, options_.timing, last_rate_);
    stamps_.start_timeline();
    has_new_rate_ = false;
    retimer_->clock_watch() = std::exchange(last_clock_watch_, std::nullopt);
  }
  is_silent_ = false;
  follows_a_still_ = continues;
  if (first.key) depth_ = reorder_depth(static_cast<Codec>(first.format), first.payload.view());
  // Not every stream states its depth. Of one that does not, the transport's DTS may tell.
  if (depth_ == 0 && first.timing.decode_lead > 0ns) depth_ = kUsualDepth;
  retimer_->start_run(depth_, continues);
}

void PictureTrack::remark_on_unused_times(const Packet& picture) {
  const TimingOptions& timing = options_.timing;
  const auto mention = [&](TimeSource source, std::string_view what) {
    if (timing.time_from != source)
      remark_(fmt::format("the stream carries {}, which is not being used; --time-from {} reads it", what,
                          name_of(source)));
  };
  if (picture.sei.misb) mention(TimeSource::misb, "a MISB time");
  if (picture.sei.timecode) mention(TimeSource::timecode, "a timecode");
  const Stamp& stamp = picture.timing.stamp;
  const bool is_read = !timing.time_from && !timing.declared_delay && options_.input.from.on_this_machine &&
                       stamp.fault != kNoCaptureTimes;
  if (stamp.source && !is_read && StampReader::reads_time_of_day(stamp)) mention(*stamp.source, "the time of day");
}

// The outlet takes the trim off afterwards.
void PictureTrack::pick_exposures(TimedBundle& bundle) {
  const FrameRate rate = retimer_ ? retimer_->rate() : FrameRate{};
  const HouseTime house = publisher_.house_time().rate == rate ? publisher_.house_time() : HouseTime{};
  for (Captured& captured : bundle.times) {
    const Duration trim = options_.trim.at(captured.time);
    captured.time -= trim;
    pick_exposure(captured, house, rate.period());
    captured.time += trim;
  }
  const Captured& first = bundle.times[bundle.ranks.front()];
  if (tie_) *tie_ = {tie_->pts, first.time, tie_->doubt, tie_->since, first.assumption, first.error};
}

Result<> PictureTrack::send_timed() {
  while (std::optional<TimedBundle> bundle = retimer_ ? retimer_->take() : std::nullopt) {
    if (bundle->starts_run) {
      Packet& first = bundle->frames.front();
      // Live outputs take a run to follow on only if it begins with no keyframe, and would hide a whole refresh.
      if (follows_a_still_ && first.key && starts_a_refresh(first)) first.key = false;
      const bool continues = std::exchange(follows_a_still_, false) || !first.key || bundle->ranks.front() > 0;
      if (auto started = outlet_.start_run(first.format, retimer_->rate(), *bundle->starts_run, continues); !started)
        return started;
    }
    tie_ = retimer_->tie();
    if (options_.timing.labels_pick_exposures()) pick_exposures(*bundle);
    if (auto sent = outlet_.send(std::move(*bundle)); !sent) return sent;
  }
  return {};
}

Result<> PictureTrack::flush() {
  if (retimer_) retimer_->flush();
  return send_timed();
}

Result<> PictureTrack::end_timeline() {
  broken_ = true;
  may_continue_ = is_silent_ = false;
  before_reconnection_.reset();
  if (!retimer_) return {};
  Result<> sent = flush();
  last_rate_ = retimer_->best_rate();
  last_clock_watch_ = std::move(retimer_->clock_watch());
  retimer_.reset();
  outlet_.end_run();
  return sent;
}

}  // namespace framealign::media
