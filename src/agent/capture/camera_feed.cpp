#include "agent/capture/camera_feed.h"

#include <algorithm>
#include <utility>

#include "time/beat/instants.h"

namespace framealign {
namespace {

constexpr Duration kRetryInterval = 10ms;
constexpr Duration kDraftAfter = 700ms;  // just before a frame is due in the spool
constexpr size_t kMaxTakes = 256;

}  // namespace

CameraFeed::CameraFeed(IntakeContext& context, std::string name)
    : context_(context),
      name_(std::move(name)),
      stamper_(context.waking_clock, context.era_views),
      last_busy_(context.host.now()),
      retry_(context.host.make_timer([this] { pump(context_.host.now()); })) {}

CameraFeed::~CameraFeed() {
  const MachineTime now = context_.host.now();
  if (EncoderSession* take = open_take()) take->close();
  pump(now);
  for (const auto& take : takes_) take->end_run(*log_, stamper_, now);
}

Result<EncoderSession*> CameraFeed::open_take(const OpenCamera& camera, Link& link) {
  if (open_take() != nullptr) return failure("another encoder on this machine is sending this camera");
  if (takes_.size() >= kMaxTakes) return failure("{} earlier timelines are still waiting for the cluster", kMaxTakes);
  if (!log_) {
    auto log = context_.logs.open(name_, *this);
    if (!log) return tl::unexpected(log.error());
    log_ = std::move(*log);
    claim_ = ClaimState::pending;
  }
  EncoderSession* take = takes_.emplace_back(std::make_unique<EncoderSession>(context_, camera, link)).get();
  pump(context_.host.now());
  return take;
}

void CameraFeed::forget(const Link& link) {
  for (const auto& take : takes_) take->forget(link);
  for (const auto& take : written_) take->forget(link);
}

void CameraFeed::pump(MachineTime now) {
  const bool was_revoked = std::exchange(revoked_, false);
  for (const auto& take : takes_) {
    if (claim_ == ClaimState::forbidden || (was_revoked && take->is_on_air())) {
      take->withdraw_drafts(*log_);
      take->end_run(*log_, stamper_, now);
    }
    if (claim_ == ClaimState::forbidden) take->discard(*log_);
  }
  if (!context_.clock_answered) context_.clock_answered = context_.clock.at(now).has_value();
  while (!takes_.empty()) {
    EncoderSession& take = *takes_.front();
    if (can_write()) take.write(*log_, stamper_, last_frame_, claim_ == ClaimState::granted, now);
    if (!take.finished()) break;
    if (take.owes_acknowledgements(*log_)) written_.push_back(std::move(takes_.front()));
    takes_.pop_front();
    last_busy_ = now;
  }
  if (!has_waiting_frames()) return;
  can_write() ? keep_waiting_frames_safe(now) : draft_waiting_frames(now);
  for (const auto& take : takes_) take->shed_overflow(*log_, now);
  retry_->set(now + kRetryInterval);
}

// A name usually comes at once, and the run then takes its id from the grant.
void CameraFeed::draft_waiting_frames(MachineTime now) {
  const bool is_due = context_.closing || now - waiting_since().value_or(now) >= kDraftAfter;
  if (!is_due && !takes_.front()->has_drafts()) return;
  for (const auto& take : takes_) take->draft_waiting_frames(*log_);
}

// The first take's frames wait for their times. A later take has no run to draft its own in, so the first gives way.
void CameraFeed::keep_waiting_frames_safe(MachineTime now) {
  EncoderSession& first = *takes_.front();
  for (const auto& take : takes_) {
    if (!take->has_waiting_frames() || now - take->waiting_since() < kDraftAfter) continue;
    take->has_open_run() || take->has_drafts() ? take->draft_waiting_frames(*log_) : first.stop_waiting();
  }
}

void CameraFeed::tick(MachineTime now) {
  if (EncoderSession* take = open_take()) update_condition(*take, now);
  std::erase_if(written_, [&](const auto& take) { return !take->owes_acknowledgements(*log_); });
  if (!log_) return;
  if (!takes_.empty()) {
    pump(now);
  } else if (written_.empty()) {
    log_.reset();
  }
}

size_t CameraFeed::unlogged_frames() const {
  size_t frames = 0;
  for (const auto& take : takes_) frames += take->unlogged_frames();
  return frames;
}

void CameraFeed::on_claim(ClaimState state, const std::string& reason) {
  claim_ = state;
  refusal_ = reason;
  revoked_ = revoked_ || is_refused();
  if (stands_by() && has_takes() && takes_.front()->is_on_air()) takes_.front()->leave_air_at(context_.host.now());
  retry_->set(context_.host.now());
}

void CameraFeed::on_run_called_ended() {
  if (!takes_.empty()) takes_.front()->end_run_at_next_keyframe();
}

void CameraFeed::on_saved(RunId run, uint64_t first, uint64_t end) {
  if (!takes_.empty()) takes_.front()->note_saved(run, first, end);
  for (const auto& take : written_) take->note_saved(run, first, end);
}

std::optional<MachineTime> CameraFeed::waiting_since() const {
  // Until its run begins, nothing else tells that its encoder may be holding frames.
  if (has_takes() && claim_ == ClaimState::pending && takes_.front()->run() == 0) return takes_.front()->opened();
  const auto first = std::ranges::find_if(takes_, &EncoderSession::has_waiting_frames);
  return first != takes_.end() ? std::optional((*first)->waiting_since()) : std::nullopt;
}

void CameraFeed::update_condition(EncoderSession& take, MachineTime now) {
  using enum CameraCondition;
  if (is_refused()) return take.announce(refused, refusal_);
  if (const auto problem = take.timing_problem(now); !problem.empty()) return take.announce(unanchored, problem);
  if (claim_ == ClaimState::pending) return take.announce(starting, "waiting for the cluster to grant the name");
  if (!take.latest_exposure(now)) return take.announce(starting, "waiting for the first anchor");

  const std::optional<CameraPhase> seen = phase(now);
  if (!seen && context_.clock.expects_lock()) return take.announce(starting, "waiting for the clock to lock");
  if (!seen) return take.announce(unsynced, "this machine's clock cannot be vouched for");
  const Duration reach = seen->bound + context_.clock.at(now).value_or(ClockReading{}).extra_allowance;
  if (!choose_instant(context_.view, seen->rate, seen->exposure - reach, seen->exposure + reach, {})) {
    return take.announce(unsynced, "this machine's clock is not known closely enough for a group's window");
  }
  if (!beat_settled(context_.view, seen->rate, seen->exposure)) return take.announce(starting, "waiting for the beat");
  take.watch_genlock(*seen, now);
  if (take.basis() == Basis::assumed) return take.announce(assumed, "it is only assumed to keep time");
  take.announce(aligned, {});
}

std::optional<CameraPhase> CameraFeed::phase(MachineTime now) const {
  const EncoderSession* take = open_take();
  if (take == nullptr || is_refused()) return std::nullopt;
  const std::optional<Moment> exposure = take->latest_exposure(now);
  const auto reading = exposure ? context_.clock.at(exposure->time) : std::nullopt;
  if (!reading || !reading->certified) return std::nullopt;
  // A branch's conductor needs exposures by its own line from the start, since it may not last long.
  const auto line = context_.clock.timebase(now);
  const ClusterTime time = line && line->lineage.era > reading->era ? line->at(exposure->time) : reading->estimate;
  // The conductor judges the path by this bound, and knows the allowance itself.
  const Duration bound = reading->bound - reading->extra_allowance + exposure->error;
  return CameraPhase{
      take->camera().rate,       time, bound, take->camera().genlock, hash_of(std::as_bytes(std::span(name_))),
      take->camera().is_labelled};
}

}  // namespace framealign
