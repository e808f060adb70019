#include "media/timing/retimer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "media/common/frame_numbers.h"

namespace framealign::media {
namespace {

// The first frames wait until this much of the stream shows a steady rate, or else for so long.
constexpr size_t kFirstFrames = 12;
constexpr Duration kFirstSpan = 350ms;
constexpr Duration kRateShowsWithin = 1s;
constexpr size_t kLeastFrames = 4;
constexpr size_t kMostFirstFrames = 512;
// Exact stamps need only bear out the given rate, and a still does not hold them up for longer than this.
constexpr int kNearGivenRate = 32;       // a jitter buffer takes seconds to settle
constexpr Duration kSlowPeriod = 100ms;  // of which one is enough
constexpr Duration kFirstStill = 500ms;
constexpr Duration kFirstStillWithNoRate = 10s;
// From then on, the rate is read this often, over this much.
constexpr int64_t kFramesBetweenReadings = 16;
constexpr int64_t kFramesBetweenForms = 128;
constexpr size_t kLaterFrames = 32;
constexpr Duration kLaterSpan = 1500ms;
constexpr int kSmootherFollows = 850;           // a period that differs by one part in this many
constexpr size_t kFramesThatShowAPeriod = 192;  // one that the smoother could not follow
constexpr Duration kCrystalsAgreeFor = 8s;
constexpr int kSameRate = 200;
constexpr int kAnotherRate = 10;
constexpr Duration kWrongRateFor = 5s;

constexpr std::string_view kCounted =
    "every timestamp is a whole number of frames, so they count frames and do not read a clock; ffmpeg needs "
    "-use_wallclock_as_timestamps 1, -framerate 90000 for raw input, -fps_mode passthrough and -enc_time_base 1:90000";
constexpr std::string_view kUnsteady =
    "the timestamps keep no steady frame rate, so late or rounded ones cannot be told from true ones; if the rate does "
    "vary, declare the encoder's delay";
constexpr std::string_view kSlowerThanStated =
    "frames come at a lower rate than --fps, so the encoder may be falling behind; if the camera is that slow, leave "
    "--fps out";
constexpr std::string_view kFallingBehind =
    "the timestamps count frames, and have fallen behind their arrival; stamp each frame from a clock";
constexpr std::string_view kBehindItsPace =
    "the timestamps have fallen behind the camera's pace, so they may be late; if this lasts, restart the encoder; if "
    "a driver stamps each frame at its capture, give --prompt-stamps";
constexpr std::string_view kOnlyLabelled =
    "a timecode times a picture only to a frame, which is too rough for a group; if the camera is on the house signal, "
    "give --genlocked";

// A screen that sends only what changes may begin with a picture now and then, each on one of its stated rate's
// periods.
bool begins_quietly(std::optional<Cadence::Reading> reading, std::optional<FrameRate> stated) {
  constexpr Duration kQuiet = 150ms;
  constexpr Duration kShortestUsualPeriod = 8ms;
  return reading && stated && reading->steady && reading->period > std::max(kQuiet, 3 * stated->period()) &&
         stated->period() > kShortestUsualPeriod && is_whole_periods(reading->period, stated->period());
}

bool is_on_grid(const Stamp& stamp, FrameRate rate) {
  const WallTime time(stamp.reading);
  return std::chrono::abs(time_of_frame(frame_number_at(time, rate), rate) - time) <=
         Duration(1s) / kVideoTicksPerSecond;
}

// In an open GOP, the frames shown just before a run's first keyframe need the GOP before.
void drop_leading_frames(TimedBundle& bundle) {
  const uint8_t leading = bundle.ranks.front();
  TimedBundle kept{.times = {bundle.times.begin() + leading, bundle.times.end()}, .starts_run = bundle.starts_run};
  for (size_t at = 0; at < bundle.frames.size(); ++at) {
    if (bundle.ranks[at] < leading) continue;
    kept.frames.push_back(std::move(bundle.frames[at]));
    kept.ranks.push_back(static_cast<uint8_t>(bundle.ranks[at] - leading));
  }
  bundle = std::move(kept);
}

}  // namespace

// By DTS alone, unless the stamps are exact: a late one can make a bundle look complete.
Bundler Retimer::new_bundler() const {
  return Bundler(options_.exact_stamps && rate_ ? rate_->period() : 0ns, Bundler::First::may_have_leaders);
}

void Retimer::start_run(int reorder_depth, bool continues) {
  bundler_.flush(settled_);
  bundle_settled(false);
  bundler_ = new_bundler();
  if (!continues) decode_clock_.reset();
  starts_run_ = depth_ = reorder_depth;
  continues_ = continues;
}

void Retimer::note_jump() {
  flush();
  bundler_ = new_bundler();
  decode_clock_.reset();
  fit_ = ArrivalFit(options_.hidden_drops, options_.rate);
  cadence_ = {};
  sei_.reset();
  reported_lead_.reset();
  evidence_.skip();
  last_pts_.reset();
  wrong_rate_since_.reset();
  since_.reset();
}

void Retimer::add(Packet picture) {
  const Timing& timing = picture.timing;
  if (!since_) since_ = picture.arrival.time;
  last_arrival_ = picture.arrival.time;
  clock_ = timing.stamp.clock;
  if (!rate_) software_stamps_ = !options_.declared_delay || StampReader::reads_time_of_day(timing.stamp);
  if (options_.exact_stamps) software_stamps_ = false;
  if (picture.stated_rate) stated_rate_ = picture.stated_rate;
  if (options_.time_from == TimeSource::pts)
    is_on_grid_ = is_on_grid(timing.stamp, rate_.value_or(options_.rate.value_or(stated_rate_.value_or(FrameRate{}))));
  // Only the order of these DTSs matters, so the period need not be known yet.
  if (!decode_clock_) decode_clock_.emplace(depth_, 1ns);
  bundler_.add({.pts = timing.pts, .dts = decode_clock_->next(timing.pts)}, settled_);
  unbundled_.push_back(std::move(picture));
  bundle_settled(true);
  if (find_rate(false)) judge_turns();
}

void Retimer::pause(Duration so_far) {
  if (so_far < 2 * reading_.period) return;  // a slow camera's next frame is not overdue
  if (options_.exact_stamps && so_far > (options_.rate ? kFirstStill : kFirstStillWithNoRate) && find_rate(true))
    judge_turns();
  if (smoother_) smoother_->pause(so_far, smoothed_);
  pass_smoothed();
  fit_.pause(so_far, fitted_);
  pass_smoothed();
}

void Retimer::flush() {
  bundler_.flush(settled_);
  bundle_settled(false);
  if (bundles_.empty() || !find_rate(true)) return;
  judge_turns();
  if (smoother_ && depth_ > 0) smoother_->assume_holes_are_b_frames(smoothed_);
  if (smoother_) smoother_->flush(smoothed_);
  pass_smoothed();
  fit_.flush(fitted_);
  pass_smoothed();
}

void Retimer::bundle_settled(bool whole) {
  while (!settled_.empty()) {
    TimedBundle& bundle = bundles_.emplace_back(
        TimedBundle{.starts_run = std::exchange(starts_run_, std::nullopt), .continues = continues_});
    const size_t size = settled_.front().bundle_size;
    std::vector<size_t> by_rank(size);
    for (size_t i = 0; i < size; ++i, settled_.pop_front(), unbundled_.pop_front()) {
      by_rank[settled_.front().rank] = i;
      bundle.ranks.push_back(settled_.front().rank);
      bundle.frames.push_back(std::move(unbundled_.front()));
      greatest_lead_ = std::max(greatest_lead_, int64_t{bundle.ranks.back()} - static_cast<int64_t>(i));
    }
    for (size_t turn = 0; turn < size; ++turn) {
      const Packet& picture = bundle.frames[by_rank[turn]];
      const TimelineTime pts = picture.timing.pts;
      Captured stamp{MachineTime(pts.time_since_epoch())};
      if (options_.time_from) {
        stamp = stamps_.read_remote(picture.timing.stamp, *options_.time_from, picture.arrival.time);
      } else if (!options_.declared_delay) {
        stamp = stamps_.read(picture, true);
      }
      unjudged_.push_back({.pts = pts,
                           .stamp = stamp,
                           .arrival = whole ? std::optional(bundle.frames[turn].arrival.at_machine()) : std::nullopt,
                           .came = (whole ? bundle.frames[turn] : picture).arrival,
                           .sei = picture.sei});
      // A time from the encoder's own clock steps with the stamps, so it cannot show that clock being set.
      cadence_.add(pts, stamp.doubt.empty() && !options_.time_from ? std::optional(stamp.time) : std::nullopt);
    }
  }
}

bool Retimer::bears_out_given_rate() const {
  if (!options_.exact_stamps || !options_.rate) return false;
  const Duration period = options_.rate->period();
  const std::optional<Cadence::Reading> reading = cadence_.read(period > kSlowPeriod ? 2 : kLeastFrames, 0ns);
  return reading && reading->full && reading->steady &&
         std::chrono::abs(reading->period - period) < period / kNearGivenRate;
}

void Retimer::set_rate(FrameRate rate) {
  rate_ = rate;
  reading_ = {rate.period(), true};
  if (!options_.exact_stamps) return;
  bundler_ = new_bundler();
  for (const Packet& picture : unbundled_)
    bundler_.add({.pts = picture.timing.pts, .dts = TimelineTime::min()}, settled_);
}

bool Retimer::find_rate(bool must) {
  if (!rate_ && bears_out_given_rate()) set_rate(options_.rate.value_or(FrameRate{}));
  if (rate_) return true;
  std::optional<Cadence::Reading> reading = cadence_.read(kFirstFrames, kFirstSpan);
  if (const auto period = software_stamps_ ? cadence_.period_despite_bursts() : std::nullopt) reading = {*period};
  const bool waited =
      unjudged_.size() >= kLeastFrames && last_arrival_ - since_.value_or(last_arrival_) > kRateShowsWithin;
  must = must || waited || unjudged_.size() >= kMostFirstFrames;
  if (!must && !(reading && reading->full && reading->steady)) return false;
  const FrameRate measured = nominal_rate(reading, std::array{options_.rate, stated_rate_, last_measured_});
  const std::optional<FrameRate> stated = options_.rate ? options_.rate : stated_rate_;
  const FrameRate rate = begins_quietly(reading, stated) ? stated.value_or(measured) : measured;
  ClockEvidence evidence;
  for (const Turn& turn : unjudged_) evidence.add(turn.pts, measured.period());
  const bool needs_evidence = !options_.declared_delay && !options_.exact_stamps && may_count_frames();
  // An encoder that is starting can look steady at some other rate for a moment.
  const bool as_stated = rate == options_.rate || rate == stated_rate_ || rate == last_measured_;
  const bool may_be_starting = (software_stamps_ || options_.exact_stamps) && !as_stated;
  if (!must && ((needs_evidence && !evidence.found()) || may_be_starting)) return false;
  set_rate(rate);
  evidence_ = evidence;
  evidence_.skip();
  reading_ = {measured.period(), !reading || reading->steady};
  return true;
}

void Retimer::stamp_by_sei() {
  const TimeSource source = options_.time_from.value_or(TimeSource::misb);
  const WallTime now = stamps_.rough_time_of_day_at(last_arrival_);
  if (!sei_) {
    // The first pictures count back from a later one's time.
    sei_.emplace(source, rate(), options_.daily_jam);
    for (const Turn& turn : unjudged_) sei_->add(turn.pts, turn.sei, now);
  }
  for (Turn& turn : unjudged_) {
    turn.stamp = stamps_.read_remote(sei_->add(turn.pts, turn.sei, now), source, turn.came.time);
    turn.is_lock_unknown = sei_->is_lock_unknown();
  }
}

void Retimer::judge_turns() {
  if (options_.reads_sei()) stamp_by_sei();
  for (; !unjudged_.empty(); unjudged_.pop_front()) {
    Turn& turn = unjudged_.front();
    follow_cadence(turn);
    turn.stamps_jumped =
        reading_.steady && last_pts_ && !is_whole_periods(turn.pts - *last_pts_, reading_.period) && !software_stamps_;
    last_pts_ = turn.pts;
    evidence_.add(turn.pts, reading_.period);
    if (turn.arrival && turn.stamp.doubt.empty()) ages_.add(turn.stamp.time, *turn.arrival);
    if (options_.time_from == TimeSource::rtcp) take_out_reported_steps(turn);
    smoothing_.push_back(turn);
    if (smoother_) {
      smoother_->add(turn.stamp, smoothed_);
    } else {
      smoothed_.push_back(turn.stamp);
    }
    pass_smoothed();
  }
}

// A new sender report moves all later times at once. The smoother would take that for late stamps, and hold the frames.
void Retimer::take_out_reported_steps(Turn& turn) {
  if (turn.stamp.time != MachineTime{}) {
    const Duration lead = turn.stamp.time.time_since_epoch() - turn.pts.time_since_epoch();
    reported_steps_ += lead - std::exchange(reported_lead_, lead).value_or(lead);
    turn.stamp.time -= reported_steps_;
  }
  turn.reported_steps = reported_steps_;
}

void Retimer::follow_cadence(const Turn& turn) {
  const auto reading = ++turns_ % kFramesBetweenReadings == 0 ? cadence_.read(kLaterFrames, kLaterSpan) : std::nullopt;
  const bool only_busy = reading && !reading->steady && software_stamps_ &&
                         (reading_.steady ? cadence_.keeps_to(reading_.period, 3 * kLaterFrames)
                                          : reading->full && cadence_.proves(reading_.period, 3 * kLaterFrames));
  if (only_busy) reading_.steady = true;
  const bool is_starved = reading && software_stamps_ &&
                          cadence_.comes_in_bursts(reading_.steady ? reading_.period : rate().period(), kLaterFrames);
  if (reading && reading->full && !only_busy && !is_starved) {
    if (reading->steady) reading_.period = period_after(reading->period);
    reading_.steady = reading->steady;
    wrong_rate_since_ = contradicts_rate(*reading) ? std::optional(wrong_rate_since_.value_or(turn.pts)) : std::nullopt;
  }
  if (turns_ % kFramesBetweenForms == 0 && !other_form_ && !is_rate_stated())
    other_form_ = cadence_.other_form_than(rate());
  const bool smooths = software_stamps_ && reading_.steady;
  if (smoother_ && (!smooths || smoother_->period() != reading_.period)) {
    smoother_->flush(smoothed_);
    smoother_.reset();
  }
  if (!smooths || smoother_) return;
  smoother_.emplace(reading_.period);
  // Stamps that are falling behind read as a rate that is a little lower.
  const Duration whole = rate().period() * nearest_periods(reading_.period, rate().period());
  const bool has_another_rate = std::chrono::abs(reading_.period - whole) > whole / kAnotherRate;
  lateness_.set_rate(has_another_rate ? nominal_rate(reading_, {}) : rate());
}

Duration Retimer::period_after(Duration measured) const {
  // Late stamps put a measurement out, but leave the earliest ones where they were.
  for (const Duration period : {rate().period(), reading_.period}) {
    if (cadence_.keeps_to(period, kFramesThatShowAPeriod)) return period;
  }
  // A slow camera takes so long over that many that its crystal shows.
  const auto lately = static_cast<size_t>(kCrystalsAgreeFor / rate().period());
  if (lately >= kLaterFrames && lately < kFramesThatShowAPeriod && cadence_.keeps_to(rate().period(), lately))
    return rate().period();
  // A camera that leaves out frames keeps its period, and so does one that is nearly as it was.
  const Duration period = reading_.period;
  const Duration error = measured / std::max<int64_t>(nearest_periods(measured, period), 1) - period;
  return error > period / kSmootherFollows || error < -period / kSameRate ? measured : period;
}

// A slower camera only leaves ticks empty. One that is faster would have two frames on a tick.
bool Retimer::contradicts_rate(const Cadence::Reading& reading) const {
  const Duration period = rate().period();
  if (!reading.steady) return reading.period < period / 2;
  if (reading.period < period * 19 / 20) return true;
  // The first frames may have been too few to tell 60 from 59.94, or too uneven to tell anything.
  const bool leaves_frames_out = reading.period > period * 3 / 2 && is_whole_periods(reading.period, period);
  const FrameRate measured = nominal_rate(reading, {});
  const bool is_odd = measured.seconds == 100;  // its last place is noise
  const bool differs = is_odd ? reading.period > period + period / kSameRate : measured != rate_;
  const bool is_within_doubt = std::chrono::abs(reading.period - period) < reading.doubt;
  return !is_rate_stated() && !leaves_frames_out && differs && !is_within_doubt;
}

bool Retimer::needs_new_rate() const {
  return other_form_ || (wrong_rate_since_ && last_pts_ && *last_pts_ - *wrong_rate_since_ > kWrongRateFor);
}

std::optional<FrameRate> Retimer::best_rate() const {
  if (other_form_) return other_form_;
  return needs_new_rate() ? nominal_rate(cadence_.read(kLaterFrames, kWrongRateFor), {}) : rate_;
}

bool Retimer::has_moved_earlier() const {
  return fit_.has_moved_earlier() || first_lead_.value_or(greatest_lead_) < greatest_lead_;
}

void Retimer::pass_smoothed() {
  for (; !smoothed_.empty(); smoothed_.pop_front(), smoothing_.pop_front()) {
    Captured time = smoothed_.front();
    const Turn& turn = smoothing_.front();
    if (options_.declared_delay) {
      fit_.add({time, turn.arrival, turn.stamps_jumped, !software_stamps_, sound_tracks_}, fitted_);
      continue;
    }
    if (options_.exact_stamps) {
      times_.push_back(time);
      continue;
    }
    // Stamps that count would fail other tests too, but that is not what is wrong with them.
    const std::string_view fault = timeline_fault();
    if (!fault.empty() && turn.stamp.doubt.empty()) time.doubt = fault;
    if (turn.is_lock_unknown) time.assumption = kLockUnknown;
    if (!options_.prompt_stamps && options_.time_from != TimeSource::timecode) count_lateness(time, turn);
    if (time.time != MachineTime{}) time.time += turn.reported_steps;
    if (options_.time_from) judge_encoders_clock(time, turn);
    times_.push_back(time);
  }
  for (; !fitted_.empty(); fitted_.pop_front()) {
    Captured& time = times_.emplace_back(fitted_.front());
    if (!first_lead_ && time.doubt.empty()) first_lead_ = greatest_lead_;
    if (time.time != MachineTime{})
      time.time -= options_.declared_delay.value_or(0ns) + greatest_lead_ * reading_.period;
  }
}

void Retimer::count_lateness(Captured& time, const Turn& turn) {
  if (!time.doubt.empty() || !time.assumption.empty()) return lateness_.pass_over(turn.stamp.time);
  time.widen_to(lateness_.add(time.time), kBehindItsPace);
}

void Retimer::judge_encoders_clock(Captured& time, const Turn& turn) {
  // A label may be rounded either way, and a free-running camera's slips as it drifts.
  const Duration rounding = options_.time_from == TimeSource::timecode ? rate().period() : 0ns;
  const Duration error = options_.clock_error + (options_.genlocked ? 0ns : rounding);
  const Duration stray = sei_ && sei_->needs_daily_jam() ? kMostDropFrameError : 0ns;
  const bool has_just_locked = std::exchange(was_lock_unknown_, turn.is_lock_unknown) && !turn.is_lock_unknown;
  if (!clock_watch_ || has_just_locked) clock_watch_.emplace(error, rounding + stray);
  const std::string_view earlier_doubt = time.doubt;
  clock_watch_->judge(time, turn.came, turn.arrival.has_value(), reading_.period);
  clock_fault_ = time.doubt == earlier_doubt ? turn.stamp.doubt : time.doubt;
  time.error = std::max(time.error, turn.stamp.error);  // the smoother gives only its own
  if (stray > 0ns) time.widen_to(time.error + stray, kUnknownJam);
  time.widen_to(time.error + error, error > options_.clock_error ? kOnlyLabelled : kRoughEncoderClock);
}

// Hardware may rightly count its frames, and the watch on its clock finds any drift. But stamps that lie on a grid may
// have been rounded to it.
bool Retimer::may_count_frames() const {
  if (!options_.time_from) return clock_ == SenderClock::wall;
  return is_on_grid_ && !options_.genlocked && !options_.prompt_stamps;
}

std::string_view Retimer::timeline_fault() const {
  if (!reading_.steady) return kUnsteady;
  // A live GStreamer source may expose exactly by its pipeline's clock. No camera does so by the time of day.
  if (!evidence_.found() && may_count_frames()) return kCounted;
  if (!evidence_.found() && !options_.time_from && ages_.falling_behind()) return kFallingBehind;
  const Duration stated = options_.rate ? options_.rate->period() : reading_.period;
  const Duration nearest = stated * std::max<int64_t>(nearest_periods(reading_.period, stated), 1);
  const bool slower = reading_.period > stated && std::chrono::abs(reading_.period - nearest) > nearest / kSameRate;
  return slower ? kSlowerThanStated : "";
}

std::optional<TimedBundle> Retimer::take() {
  if (bundles_.empty() || times_.size() < bundles_.front().frames.size()) return std::nullopt;
  TimedBundle bundle = std::move(bundles_.front());
  bundles_.pop_front();
  for (size_t i = 0; i < bundle.frames.size(); ++i, times_.pop_front()) bundle.times.push_back(times_.front());
  if (bundle.starts_run && !bundle.continues && bundle.frames.front().key) drop_leading_frames(bundle);
  const Captured& time = bundle.times[bundle.ranks.front()];
  const Packet& picture = bundle.frames.front();
  const MachineTime since = since_.value_or(MachineTime::max());
  const std::string_view fault = clock_fault_.empty() ? timeline_fault() : clock_fault_;
  tie_ = {picture.timing.pts,
          time.time,
          options_.declared_delay ? time.doubt : fault,
          picture.arrival.time >= since ? since : tie_.value_or(Tie{}).since,
          time.assumption,
          time.error};
  return bundle;
}

}  // namespace framealign::media
