#include "agent/capture/encoder_session.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "base/core/limits.h"
#include "base/core/track_name.h"
#include "time/beat/instants.h"
#include "time/beat/sharing.h"

namespace framealign {
namespace {

constexpr Duration kLongestWait = kDefaultDelay - 200ms;  // for an anchor, or for the clock to lock
constexpr Duration kFirstAnchorWithin = 3s;
constexpr Duration kBurstComesWithin = 200ms;
constexpr Duration kLongestUsualPeriod = 42ms;
constexpr Duration kPause = 500ms;
constexpr Duration kSteadyFlow = 2s;       // longer than two live sources of one camera differ by, even as they start
constexpr Duration kLongestUnread = 50ms;  // in a socket, while the agent lets input gather
constexpr Duration kLongestKept = 1min;    // for a restart; an earlier time is of another clock
constexpr Duration kMaxDecodeLead = 10s;
constexpr std::string_view kNearJump = "the timestamps have jumped or stopped";
constexpr std::string_view kDoubted = "a frame's stamps are not to be believed";
constexpr std::string_view kTooUnsure = "the encoder cannot tell its frames' times closely enough for a group";

// An encoder can weaken the basis that its timeline has, but not strengthen it.
CaptureTime with_encoders_word(CaptureTime capture, const RawFrame& frame) {
  capture.basis = std::max(capture.basis, frame.basis);
  (capture.basis == Basis::assumed ? capture.assumed_away : capture.moment.error) += frame.error;
  if (capture.basis != Basis::assumed) capture.encoders_error = frame.error;
  return capture;
}

// A frame waits until it would be late, or as long again if it came late.
MachineTime end_of_wait(const RawFrame& frame, const CaptureTime& capture) {
  const bool came_in_time = capture.known() && frame.arrival - capture.moment.time < kLongestWait;
  return (came_in_time ? capture.moment.time : frame.arrival) + kLongestWait;
}

// One that names a frame to follow, but does not say that it continues, cannot tell whether that frame was saved.
bool may_begin_inside_gop(const OpenCamera& camera) { return camera.continues || camera.follows.run != 0; }

// The stamp that is so many ticks on, if a B-frame could refer to it.
std::optional<TimelineTime> shown_after(TimelineTime pts, uint64_t ticks, const OpenCamera& camera) {
  ticks &= UINT64_MAX >> (64 - camera.wrap_bits);
  const double seconds = static_cast<double>(ticks) / camera.ticks_per_second;
  if (ticks == 0 || seconds > to_seconds(camera.rate.period()) * kMaxBundleFrames) return std::nullopt;
  return pts + from_seconds(seconds);
}

size_t weight_of(const RawFrame& frame) { return sizeof frame + frame.payload.size(); }

MachineTime time_handed_over(const EncodedFrame& frame, const OpenCamera& camera, MachineTime now) {
  if (frame.kept_since == MachineTime{}) return now;
  return camera.declared_delay >= 0ns ? frame.kept_since : std::clamp(frame.kept_since, now - kLongestUnread, now);
}

}  // namespace

EncoderSession::EncoderSession(IntakeContext& context, const OpenCamera& camera, Link& link)
    : context_(context),
      camera_(camera),
      link_(&link),
      period_(camera.rate.period()),
      timeline_(camera, context.pauses.earliest_sending(context.host.now())),
      bundler_(period_, may_begin_inside_gop(camera) ? Bundler::First::may_have_leaders : Bundler::First::alone),
      goes_on_(may_begin_inside_gop(camera)),
      opened_(context.host.now()),
      awaiting_key_(!may_begin_inside_gop(camera)),
      report_{.name = camera.name,
              .rate = camera.rate,
              .genlock = camera.genlock,
              .format = camera.format,
              .may_hide_loss = camera.may_hide_loss,
              .may_be_altered = camera.may_be_altered} {}

EncoderSession::~EncoderSession() {
  while (!ready_.empty()) pop_ready();
}

void EncoderSession::add_anchor(const Anchor& anchor) {
  timeline_.add_anchor(anchor, context_.host.now());
  for (RawFrame& frame : ready_) frame.near_jump |= timeline_.jumps().may_precede_jump(frame.pts);
}

void EncoderSession::doubt_held_frames(TimelineTime from) {
  const size_t before = ready_.size();
  bundler_.flush(ready_);
  count_waiting(before);
  for (RawFrame& frame : ready_) frame.near_jump |= frame.pts >= from;
}

void EncoderSession::add_frame(const EncodedFrame& frame, Bytes payload, MachineTime now) {
  RawFrame raw{.tag = frame.tag,
               .hash = frame.hash,
               .payload = std::move(payload),
               .pts = timeline_.unwrap_exposure(frame.pts),
               .dts = timeline_.unwrap(frame.dts),
               .arrival = now,
               .key = frame.key,
               .doubted = !doubt_.empty(),
               .basis = frame.basis,
               .error = frame.error};
  if (const uint64_t sent_through = std::exchange(camera_.sent_through, 0))
    reference_ = shown_after(raw.pts, sent_through - frame.pts, camera_);
  if (frame.basis != Basis::none) timeline_.believe_old_anchors();  // its encoder has judged them
  if (now > std::exchange(last_arrival_, now) + kPause + period_) flowing_since_ = now;
  tame(raw);
  const MachineTime handed_over = time_handed_over(frame, camera_, now);
  raw.doubted |= handed_over > now || handed_over < now - kLongestKept;
  if (!raw.doubted) {
    if (const auto reused_from = timeline_.note_arrival(raw.pts, raw.dts, handed_over)) doubt_held_frames(*reused_from);
    raw.near_jump = timeline_.jumps().doubts_last_frame();
  }
  if (!accepts(raw)) return;
  const size_t before = ready_.size();
  bundler_.add(std::move(raw), ready_);
  count_waiting(before);
}

// A run starts at a keyframe. In an open GOP, the frames shown just before that one need an earlier GOP.
bool EncoderSession::accepts(const RawFrame& frame) {
  if (awaiting_key_) {
    if (!frame.key) return false;
    awaiting_key_ = false;
    first_key_ = frame.pts;
  } else if (first_key_) {
    const Duration ahead = *first_key_ - frame.pts;
    if (!frame.key && ahead > 0ns && ahead < period_ * static_cast<int64_t>(kMaxBundleFrames)) return false;
    first_key_.reset();
  }
  return true;
}

// One stray stamp must neither hold up its neighbours nor renumber them, so it is put where it arrived.
void EncoderSession::tame(RawFrame& frame) {
  frame.dts = std::min(frame.dts, frame.pts);
  // The first picture after a still may be decoded before B-frames from before it.
  const auto ends_a_still = [&] {
    return last_dts_ && frame.dts > *last_dts_ && timeline_.capture_of(frame.pts, frame.arrival).known();
  };
  const bool stray = (frame.pts - frame.dts > kMaxDecodeLead && !ends_a_still()) ||
                     (last_dts_ && std::chrono::abs(frame.dts - *last_dts_) > period_ * 8 && timeline_.tied() &&
                      !timeline_.capture_of(frame.pts, frame.arrival).known());
  // A second in a row is no stray: the timeline has moved.
  if (stray && last_dts_ && !last_strayed_) {
    frame.pts = frame.dts = *last_dts_;
    frame.doubted = true;
    context_.host.count("intake_stray_stamp");
  }
  last_strayed_ = stray;
  last_dts_ = frame.dts;
}

void EncoderSession::close() {
  const size_t before = ready_.size();
  bundler_.flush(ready_);
  count_waiting(before);
  open_ = false;
}

void EncoderSession::forget(const Link& link) {
  if (link_ == &link) link_ = nullptr;
}

void EncoderSession::write(CameraLog& log, Stamper& stamper, LastFrame& last, bool has_name, MachineTime now) {
  stamper.keep_after(log.restamped_until());
  if (!phase_known_since_ && latest_exposure(now) && context_.clock.at(now).value_or(ClockReading{}).certified)
    phase_known_since_ = now;
  while (!finished()) {
    has_name = has_name || try_to_take_over(log, now);
    if (!run_open_) {
      if (!begin_run(log, last, has_name)) return;
      stamper.start_run();
    }
    shed_until_keyframe(log);
    for (const Range& shed : overflowed_.ranges()) log.note_overflow({run_, shed.first, shed.end});
    overflowed_.clear();
    while (!ready_.empty() && !needs_new_run(has_name) && context_.clock_answered &&
           !worth_waiting(ready_.front(), now) && !awaits_word_of_a_drop(now)) {
      if (last.position.run == 0) keep_after_reference(stamper);
      write_bundle(log, stamper, now);
      last = {{run_, written_ - 1}, on_air_};
      goes_on_ = true;
      has_name = has_name || try_to_take_over(log, now);
    }
    if (!needs_new_run(has_name) && (open_ || !ready_.empty())) return;
    withdraw_drafts(log);  // frames that it leaves the air with belong to the next run
    end_run(log, stamper, now);
  }
}

// Live outputs take a run to go on from the last one in the camera's log, if they have all of that.
RunPlan EncoderSession::plan_run(const CameraLog& log, const LastFrame& last) const {
  RunPlan plan{.reserved = reserved_};
  const bool is_first = run_ == 0;
  if (!goes_on_) {
    if (is_first) plan.opened = timeline_.opened();
    return plan;
  }
  if (is_first && camera_.follows == OpenCamera::kAfterLoss)
    return {.reserved = reserved_, .follows = camera_.follows, .may_be_on_air = false};
  bool follows_the_log = false;
  if (is_first && camera_.continues) {
    const bool is_known = !goes_on_from_ || *goes_on_from_ == last.position.run;
    plan.follows = camera_.follows.run == 0 && is_known ? last.position : camera_.follows;
    const RunId own = plan.follows.run != 0 ? plan.follows.run : goes_on_from_.value_or(log.last_run());
    follows_the_log = log.last_run() <= own && (last.was_on_air || last.position.run != own);
  } else {
    plan.follows = is_first ? camera_.follows : last.position;
    follows_the_log = log.last_run() == plan.follows.run;  // no store may have heard of a later one
  }
  const bool starts_at_key = ready_.empty() ? awaiting_key_ : ready_.front().key;
  // In an open GOP, the B-frames that are shown before that keyframe refer to the run that this one follows.
  plan.skips_a_number = !follows_the_log && !ready_.empty() && ready_.front().rank > 0;
  plan.may_be_on_air = (is_first && follows_the_log) || (starts_at_key && !(plan.skips_a_number && reserved_ != 0));
  return plan;
}

// One that cannot be live begins only when it has a frame.
bool EncoderSession::begin_run(CameraLog& log, const LastFrame& last, bool has_name) {
  const RunPlan plan = plan_run(log, last);
  if (!(has_name && plan.may_be_on_air) && ready_.empty() && overflowed_.empty() && reserved_ == 0) return false;
  const BegunRun begun = log.begin_run(plan);
  run_ = begun.id;
  on_air_ = begun.on_air;
  if (on_air_) last_run_on_air_ = run_;
  leaves_air_at_ = MachineTime::max();
  reserved_ = 0;
  run_open_ = true;
  run_must_end_ = false;
  return true;
}

// Live outputs can begin only at a keyframe.
bool EncoderSession::needs_new_run(bool has_name) const {
  if (must_leave_air()) return true;
  const bool can_go_on_air = has_name && !on_air_ && written_ > 0;
  return (can_go_on_air || run_must_end_) && drafted_ == 0 && !ready_.empty() && ready_.front().key;
}

// An encoder that states a basis has judged the frame's time for itself. After a close, nothing can clear a hiccup.
bool EncoderSession::may_follow_a_drop(const RawFrame& frame) const {
  if (!open_ && timeline_.drops().ends_in_a_hiccup()) return false;
  return !camera_.pts_is_a_clock && frame.basis == Basis::none && !frame.doubted &&
         timeline_.drops().may_follow_a_drop(frame.pts, frame.arrival);
}

bool EncoderSession::rests_on_a_count(const RawFrame& frame, const CaptureTime& capture) const {
  return !camera_.pts_is_a_clock && frame.basis == Basis::none &&
         timeline_.drops().has_room_for_a_drop(frame.pts, frame.arrival - capture.moment.time);
}

bool EncoderSession::awaits_word_of_a_drop(MachineTime now) const {
  const auto bundle = ready_ | std::views::take(ready_.front().bundle_size);
  if (!open_ || std::ranges::none_of(bundle, std::bind_front(&EncoderSession::may_follow_a_drop, this))) return false;
  return std::ranges::all_of(bundle, [&](const RawFrame& frame) {
    const CaptureTime capture = timeline_.capture_of(frame.pts, frame.arrival);
    return capture.known() && now < std::max(end_of_wait(frame, capture), frame.arrival + kBurstComesWithin) &&
           !context_.waiting_limit.exceeded_by(context_.waiting_bytes, now - frame.arrival);
  });
}

bool EncoderSession::try_to_take_over(CameraLog& log, MachineTime now) const {
  if (ready_.empty() || !ready_.front().key || drafted_ > 0 || worth_waiting(ready_.front(), now)) return false;
  // While nothing is saved, two sources could take turns at every GOP. Full disks alone must not cost the picture.
  const bool has_had_its_turn = period_ * static_cast<int64_t>(unacknowledged_.size()) >= kSteadyFlow &&
                                std::ranges::count(unacknowledged_.ranges(), last_run_on_air_, &Range::run) > 0;
  return log.try_to_take_over({next_capture(), now - flowing_since_ >= kSteadyFlow && !has_had_its_turn});
}

MachineTime EncoderSession::next_capture() const {
  const CaptureTime capture = capture_of(ready_.front());
  return capture.known() ? capture.moment.time : ready_.front().arrival;
}

bool EncoderSession::must_leave_air() const {
  return leaves_air_at_ != MachineTime::max() && !ready_.empty() && next_capture() >= leaves_air_at_;
}

// A new era has no beats at first, and the nominal grid would split genlocked exposures.
bool EncoderSession::expects_beat(const ClockReading& reading, MachineTime now) const {
  if (reading.change.jumps && reading.estimate < reading.change.from) return false;
  if (!context_.is_new(reading.era) && now >= context_.expect_beats_until) return false;
  return context_.view.era != reading.era || !has_beat(context_.view, camera_.rate);
}

// So would it for the first cameras of a rate, and a beat that is dormant or runs free is no better. A cluster with no
// conductor may fit none, so only a take's start waits.
bool EncoderSession::awaits_first_beat(const RawFrame& frame, MachineTime now) const {
  if (!open_ || camera_.genlock == Genlock::free_running || frame.doubted || frame.basis == Basis::assumed)
    return false;
  if (!phase_known_since_ || now >= *phase_known_since_ + kFirstBeatWithin) return false;
  const ClusterTime present = context_.clock.at(now).value_or(ClockReading{}).estimate;
  const bool lacks_beat = !has_beat(context_.view, camera_.rate) ||
                          beat::awaits_waking(context_.view, beat::tempo_of(camera_.rate).family, present);
  return now < frame.arrival + kLongestWait && lacks_beat &&
         !context_.waiting_limit.exceeded_by(context_.waiting_bytes, now - frame.arrival);
}

// Sent now, the frame would be unsynced or misplaced for good.
bool EncoderSession::worth_waiting(const RawFrame& frame, MachineTime now) const {
  if (!may_wait_ || context_.closing) return false;
  const bool expect_believed = open_ && written_ == 0 && now < frame.arrival + kBurstComesWithin;
  if (expect_believed && std::ranges::all_of(ready_, &RawFrame::doubted)) return true;
  if (awaits_first_beat(frame, now)) return true;
  const bool expect_anchor = open_ && !timeline_.tied() && now - opened_ < kFirstAnchorWithin;
  const ClockReading reading = context_.clock.at(now).value_or(ClockReading{});
  const bool expect_lock = !reading.certified && context_.clock.expects_lock();
  if (!expect_anchor && !expect_lock && !expects_beat(reading, now)) return false;
  if (frame.doubted || context_.waiting_limit.exceeded_by(context_.waiting_bytes, now - frame.arrival)) return false;
  return now < end_of_wait(frame, timeline_.capture_of(frame.pts, frame.arrival));
}

CaptureTime EncoderSession::capture_of(const RawFrame& frame) const {
  if (frame.near_jump) return {.problem = kNearJump};
  const CaptureTime stated = timeline_.capture_of(frame.pts, frame.arrival);
  if (!stated.known()) return stated;
  if (frame.doubted)
    return {.problem = kDoubted, .roughly = latest_capture(stated.moment.time), .hint = stated.moment.time};
  CaptureTime capture = with_encoders_word(stated, frame);
  if (rests_on_a_count(frame, capture)) capture.basis = std::max(capture.basis, Basis::declared);
  // The agent's own pause is no sign of a drop, though such frames have waited for any anchor that was behind them.
  if (may_follow_a_drop(frame) && !context_.pauses.was_paused_between(capture.moment.time, frame.arrival)) {
    const Duration delay = frame.arrival - capture.moment.time + (frame.pts - frame.dts);
    capture.basis = Basis::assumed;
    capture.assumed_away += std::max(delay - timeline_.drops().usual_delay(), 0ns) + period_;
  }
  return capture;
}

// Of the next frame, by the first believed one behind it. After a pause, a guess from the arrival would shut that out.
std::optional<MachineTime> EncoderSession::latest_capture(MachineTime hint) const {
  const auto believed = std::ranges::find(ready_, false, &RawFrame::doubted);
  if (believed == ready_.end()) return std::nullopt;
  const CaptureTime later = timeline_.capture_of(believed->pts, believed->arrival);
  if (!later.known() || later.moment.time <= hint) return std::nullopt;
  // A starved encoder's rate may have been taken too high, and its own guess is then the better one.
  const Duration period = std::max(period_, kLongestUsualPeriod);
  return std::max(hint, later.moment.time - period * (believed - ready_.begin() + believed->bundle_size));
}

EntryHeader EncoderSession::untimed_header(const RawFrame& frame, RunId run, uint64_t bundle_first,
                                           uint8_t offset) const {
  return {.run = run,
          .index = bundle_first + offset,
          .seq = bundle_first + frame.rank,
          .hash = frame.hash,
          .decode_lead_us = static_cast<uint32_t>(std::min(frame.pts - frame.dts, kMaxDecodeLead) / 1us),
          .rate = camera_.rate,
          .format = camera_.format,
          .key = frame.key,
          .bundle_offset = offset,
          .bundle_size = frame.bundle_size};
}

void EncoderSession::draft_waiting_frames(CameraLog& log) {
  if (!run_open_ && reserved_ == 0) reserved_ = log.reserve_run();
  const RunId run = run_open_ ? run_ : reserved_;
  while (drafted_ < ready_.size()) {
    const uint64_t first = written_ + drafted_;
    const uint8_t size = ready_[drafted_].bundle_size;
    for (uint8_t offset = 0; offset < size; ++offset) {
      const RawFrame& frame = ready_[drafted_++];
      log.add_draft({untimed_header(frame, run, first, offset), frame.payload}, frame.arrival);
    }
  }
}

void EncoderSession::withdraw_drafts(CameraLog& log) {
  for (; run_open_ && drafted_ > 0; --drafted_) log.note_dropped(run_, CameraLog::Cause::forbidden);
}

// An earlier agent gave that picture its instant, and instants never go back.
void EncoderSession::keep_after_reference(Stamper& stamper) const {
  if (!reference_) return;
  const CaptureTime capture = timeline_.capture_of(*reference_, ready_.front().arrival);
  if (const auto reading = capture.known() ? context_.waking_clock.at(capture.moment.time) : std::nullopt)
    stamper.keep_after(reading->estimate + std::min(reading->bound, kHalfWindow) + kHalfWindow);
}

void EncoderSession::write_bundle(CameraLog& log, Stamper& stamper, MachineTime now) {
  const uint8_t size = ready_.front().bundle_size;
  std::array<uint8_t, kMaxBundleFrames> by_rank{};
  for (uint8_t i = 0; i < size; ++i) by_rank[ready_[i].rank] = i;

  headers_.resize(size);
  for (uint8_t rank = 0; rank < size; ++rank) {
    const uint8_t offset = by_rank[rank];
    const RawFrame& frame = ready_[offset];
    EntryHeader& header = headers_[offset];
    header = untimed_header(frame, run_, written_, offset);
    const CaptureTime capture = capture_of(frame);
    stamper.stamp(header, capture, frame.arrival, now);
    genlock_watch_.note_stamped(header, now);
    if (!header.is_placed()) log.note_unplaced(header, capture);
    header.bundle_time = headers_[by_rank[0]].instant;
    frame_problem_ = frame.doubted ? "" : capture.problem;
    if (header.basis != Basis::none && !header.is_placed() && frame.error > header.bound_us * 1us / 2)
      frame_problem_ = kTooUnsure;
    if (capture.known()) basis_ = capture.basis;
    if ((capture.known() || capture.hint) && frame.key) timeline_.forget_before(frame.pts);
  }

  for (const EntryHeader& header : headers_) {
    const RawFrame& frame = ready_.front();
    ++report_.frames;
    report_.bytes += frame.payload.size();
    report_.worst_age = std::max<Duration>(report_.worst_age, std::chrono::microseconds(header.age_us));
    if (link_ != nullptr)
      wire::send(*link_, FrameTaken{camera_.slot, frame.tag, run_, header.seq, header.index, on_air_});
    unacknowledged_.add(Range::of(header.position()));
    Entry entry{header, frame.payload};
    const MachineTime arrived = frame.arrival;
    log.append(std::move(entry), arrived, pop_ready());
  }
  written_ += size;
}

void EncoderSession::end_run(CameraLog& log, const Stamper& stamper, MachineTime now) {
  if (!std::exchange(run_open_, false)) return;
  EntryHeader header{.run = run_,
                     .index = written_,
                     .seq = written_,
                     .hash = hash_of({}),
                     .rate = camera_.rate,
                     .format = camera_.format};
  // If the agent was paused, the take was opened long before it heard so.
  stamper.stamp_end(header, std::max(context_.began, last_shed_), now);
  log.append({header, {}}, now, false);
  written_ = 0;
}

// Drops the oldest whole GOPs. They keep their numbers, so that a gap names those that the spool does not have.
void EncoderSession::shed_overflow(CameraLog& log, MachineTime now) {
  shed_until_keyframe(log);
  while (!ready_.empty() && context_.waiting_limit.exceeded_by(context_.waiting_bytes, now - ready_.front().arrival)) {
    shed_bundle(log);
    gop_is_shed_ = true;
    shed_until_keyframe(log);
    context_.host.count("intake_overflow");
  }
}

void EncoderSession::shed_until_keyframe(CameraLog& log) {
  while (gop_is_shed_ && !ready_.empty() && !ready_.front().key) shed_bundle(log);
  gop_is_shed_ &= ready_.empty();
}

void EncoderSession::shed_bundle(CameraLog& log) {
  last_shed_ = ready_.front().arrival;
  for (size_t left = ready_.front().bundle_size; left > 0; --left) {
    const bool kept = pop_ready() && log.note_dropped(run_open_ ? run_ : reserved_, CameraLog::Cause::no_room);
    if (!kept) overflowed_.add({0, written_, written_ + 1});
    ++written_;
  }
}

void EncoderSession::discard(CameraLog& log) {
  while (!ready_.empty()) {
    if (pop_ready()) log.note_dropped(reserved_ != 0 ? reserved_ : run_, CameraLog::Cause::forbidden);
  }
  bundler_ = Bundler(period_);
  awaiting_key_ = true;
  gop_is_shed_ = false;
  overflowed_.clear();
  reserved_ = written_ = 0;
  goes_on_ = false;
}

void EncoderSession::count_waiting(size_t from) {
  for (size_t i = from; i < ready_.size(); ++i) context_.waiting_bytes += weight_of(ready_[i]);
}

bool EncoderSession::pop_ready() {
  context_.waiting_bytes -= weight_of(ready_.front());
  ready_.pop_front();
  return std::exchange(drafted_, drafted_ - std::min<size_t>(drafted_, 1)) > 0;
}

bool EncoderSession::owes_acknowledgements(const CameraLog& log) const {
  return link_ != nullptr && std::ranges::any_of(unacknowledged_.ranges(),
                                                 [&](const Range& frames) { return log.has_yet_to_save(frames); });
}

void EncoderSession::note_saved(RunId run, uint64_t first, uint64_t end) {
  for (auto own = unacknowledged_.first_from({run, first}); own && own->start() < Position{run, end};
       own = unacknowledged_.first_from(own->limit())) {
    own->end = std::min(own->end, end);
    unacknowledged_.remove(*own);
    if (link_ != nullptr) wire::send(*link_, FramesSaved{camera_.slot, run, own->first, own->end});
  }
}

void EncoderSession::announce(CameraCondition condition, std::string_view reason) {
  if (announced_ && condition == report_.condition && reason == report_.reason) return;
  announced_ = true;
  report_.condition = condition;
  report_.reason = reason;
  if (link_ != nullptr) wire::send(*link_, CameraState{camera_.slot, condition, report_.reason});
  if (condition != CameraCondition::starting && !is_well_timed(condition)) {
    context_.host.log(Severity::warning, fmt::format("camera {}: {}", camera_.name, reason));
  }
}

void EncoderSession::watch_genlock(const CameraPhase& phase, MachineTime now) {
  // Nobody declares sound free-running. `ingest` does, so that it leads no beat, and it may well share a word clock.
  if (camera_.genlock == Genlock::free_running && camera_of(camera_.name) != camera_.name) return;
  const GenlockFinding finding = genlock_watch_.look(context_.view, phase, now);
  const GenlockFinding before = std::exchange(report_.genlock_finding, finding);
  if (finding == before) return;
  if (finding == GenlockFinding::contradicted) {
    context_.host.count("genlock_contradicted");
    context_.host.log(Severity::warning, fmt::format("camera {} {}", camera_.name, contradiction_of(camera_.genlock)));
  } else if (finding == GenlockFinding::misses_tick) {
    context_.host.count("genlock_missed_tick");
    context_.host.log(Severity::warning, fmt::format("camera {} {}", camera_.name, kMissesTick));
  } else if (before == GenlockFinding::contradicted) {
    context_.host.log(Severity::info, fmt::format("camera {} behaves as declared again", camera_.name));
  }
}

std::string_view EncoderSession::timing_problem(MachineTime now) const {
  if (!doubt_.empty()) return doubt_;
  if (!timeline_.tied() && now - opened_ < kFirstAnchorWithin) return {};
  return frame_problem_.empty() ? timeline_.latest_exposure(now).problem : frame_problem_;
}

std::optional<Moment> EncoderSession::latest_exposure(MachineTime now) const {
  const CaptureTime exposure = timeline_.latest_exposure(now);
  if (!exposure.known() || !doubt_.empty() || frame_problem_ == kTooUnsure) return std::nullopt;
  return exposure.moment;
}

CameraReport EncoderSession::take_report() {
  // A guessed capture time gives no true age.
  if (report_.frames > 0 && is_well_timed(report_.condition) &&
      (report_.usual_age == 0ns || report_.worst_age < report_.usual_age)) {
    report_.usual_age = report_.worst_age;
  }
  CameraReport report = report_;
  report_.frames = 0;
  report_.bytes = 0;
  report_.worst_age = {};
  return report;
}

}  // namespace framealign
