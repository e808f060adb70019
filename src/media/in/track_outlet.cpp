#include "media/in/track_outlet.h"

#include <utility>

#include "agent/capture/stamper.h"
#include "base/wire/manifest.h"

namespace framealign::media {
namespace {
constexpr Duration kSilentAfter = 3s;
constexpr Duration kWorthRetelling = 20ms;
}  // namespace

TrackOutlet::TrackOutlet(Publisher& publisher, const IngestOptions& options, size_t track)
    : publisher_(publisher),
      trim_(options.trim),
      path_(options.path),
      camera_{.name = track_name(options.camera, track)},
      is_picture_(track == 0),
      basis_(options.timing.declared_delay || options.timing.time_from || (track > 0 && options.timing.locked_sound)
                 ? Basis::declared
                 : Basis::measured),
      genlock_(options.genlock),
      source_(options.input.from.url()) {
  camera_.is_labelled = is_picture_ && options.timing.labels_pick_exposures();
}

Result<> TrackOutlet::start_run(uint32_t format, FrameRate rate, int reorder_depth, bool continues) {
  end_run();
  camera_.format = format;
  camera_.rate = rate;
  camera_.genlock = is_picture_ && !is_sound(format) ? genlock_ : Genlock::free_running;
  camera_.continues = continues;
  return CameraRun::open(publisher_, camera_, reorder_depth, basis_).map([&](std::unique_ptr<CameraRun>&& run) {
    run_ = std::move(run);
  });
}

Result<> TrackOutlet::send(TimedBundle bundle, const CameraRun* picture) {
  invariant(run() != nullptr);
  const MachineTime now = publisher_.now();
  if (const MachineTime last = std::exchange(last_used_, now); last != MachineTime{} && now - last > kLongestBuffering)
    silence_ended_ = now;
  for (Captured& captured : bundle.times) {
    if (captured.time != MachineTime{}) captured.time -= trim_.at(captured.time);
    path_.widen(captured);
  }
  return run_->send(std::move(bundle), picture, silence_ended_).map([this] {
    last_capture_ = run_->last_time();
    was_prompt_ = run_->doubt().empty() && run_->delay() < camera_.rate.period();
  });
}

Result<> TrackOutlet::send_undecodable(Packet frame) {
  if (refused() || camera_.format == 0) return {};
  // Its wide error leaves it unsynced, and gives it an instant that is early enough not to crowd the next keyframe.
  const Captured captured{.time = run_ ? run_->guess_time_of(frame) : frame.arrival.time - last_delay_,
                          .error = kLongestBuffering};
  if (!run_ || !run_->is_undecodable()) {
    camera_.follows = OpenCamera::kAfterLoss;
    Result<> started = start_run(frame.format, camera_.rate, 0, true);
    camera_.follows = {};
    if (!started) return started;
  }
  last_used_ = publisher_.now();
  last_capture_ = captured.time;
  frame.timing.pts -= frame.timing.decode_lead;
  return run_->send({.frames = {std::move(frame)}, .ranks = {0}, .times = {captured}}, nullptr, {});
}

void TrackOutlet::end_run() {
  if (run_) last_delay_ = run_->delay();
  run_.reset();
  refusal_.clear();
}

Result<> TrackOutlet::refuse(const std::string& cause) {
  last_used_ = publisher_.now();
  if (cause == refusal_) return {};
  if (!refused()) {
    if (auto started = start_run(0, camera_.rate, 0); !started) return started;
  }
  refusal_ = cause;
  return run_->refuse(cause);
}

void TrackOutlet::note_holding(MachineTime until, MachineTime now) {
  if (now < next_word_) return;
  next_word_ = now + Watermark::kInterval;
  // Until then its open run tells that more may come.
  const bool is_behind = last_capture_ != MachineTime{} && now - last_capture_ > kLongSilence / 2;
  const bool may_hold = is_behind && until != MachineTime{};
  // B-frames that are still in the encoder are shown before the last picture that left it.
  const MachineTime from = last_capture_ - (is_picture_ ? kLongestBuffering : 0ns);
  publisher_.expect(may_hold ? ExpectFrames{camera_.name, from, std::max(last_capture_, until)}
                             : ExpectFrames{camera_.name});
}

void TrackOutlet::note_still() { publisher_.expect({.camera = camera_.name, .is_still = true}); }

void TrackOutlet::tend(MachineTime now) {
  if (now - last_used_ > kLongSilence && (refused() || !is_picture_ || (run_ && run_->is_undecodable()))) end_run();
  const auto [severity, text] = describe(now);
  const bool has_figures = is_picture_ && text == "aligned";
  const bool is_slower = has_figures && run_->slowest() > reported_delay_ + kWorthRetelling;
  if ((text == std::exchange(reported_, text) && !is_slower) || text.empty()) return;
  std::string detail;
  if (has_figures) {
    reported_delay_ = run_->slowest();
    detail = fmt::format(" at {:.4g} fps; frames leave the encoder {:.0f} ms after capture",
                         1 / to_seconds(camera_.rate.period()), to_ms(reported_delay_));
  }
  publisher_.host().log(severity, fmt::format("{}: {}{}", camera_.name, text, detail));
}

std::pair<Severity, std::string> TrackOutlet::describe(MachineTime now) const {
  if (refused()) return {Severity::warning, "refused: " + refusal_};
  if (!run_ || run_->is_undecodable())
    return {Severity::info, is_picture_ ? "waiting for a keyframe from " + source_ : ""};
  if (now - last_used_ > kSilentAfter + camera_.rate.period()) return {Severity::warning, "no frames come"};
  if (!run_->doubt().empty()) return {Severity::warning, fmt::format("not aligned: {}", run_->doubt())};
  const CameraState state = run_->state();
  if (state.condition == CameraCondition::aligned) return {Severity::info, "aligned"};
  if (state.condition == CameraCondition::assumed)
    return {is_picture_ ? Severity::warning : Severity::info, fmt::format("assumed: {}", run_->assumption())};
  if (state.condition == CameraCondition::starting) return {Severity::info, "starting: " + state.reason};
  return {Severity::warning, "not aligned: " + state.reason};
}

}  // namespace framealign::media
