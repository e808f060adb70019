#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "agent/capture/encoder_session.h"

namespace framealign {

// One camera name at this agent: its claim, and its takes, which go to its log one after another.
class CameraFeed final : CameraLog::Observer {
 public:
  CameraFeed(IntakeContext& context, std::string name);
  ~CameraFeed() override;  // ends the open run

  // Fails while another take is open, or if the log cannot be opened. The take lives at least until it is closed.
  Result<EncoderSession*> open_take(const OpenCamera& camera, Link& link);
  void forget(const Link& link);
  void pump(MachineTime now);  // after a take has been given frames, or closed
  void tick(MachineTime now);

  EncoderSession* open_take() const { return !takes_.empty() && takes_.back()->open() ? takes_.back().get() : nullptr; }
  bool has_takes() const { return !takes_.empty(); }
  bool owes_acknowledgements() const { return !written_.empty(); }  // for takes that are over
  bool has_waiting_frames() const { return std::ranges::any_of(takes_, &EncoderSession::has_waiting_frames); }
  bool awaits_name() const { return has_takes() && !can_write(); }
  bool stands_by() const { return claim_ == ClaimState::standing_by; }
  std::optional<CameraPhase> phase(MachineTime now) const;
  size_t unlogged_frames() const;
  // How long nothing has used the name. Until then the feed remembers the last instant, for the next run to follow.
  Duration idle_for(MachineTime now) const { return log_ ? 0ns : now - last_busy_; }

 private:
  bool can_write() const {
    return claim_ == ClaimState::granted || ((claim_ == ClaimState::refused || stands_by()) && context_.clock_answered);
  }
  void on_claim(ClaimState state, const std::string& reason) override;
  void on_saved(RunId run, uint64_t first, uint64_t end) override;
  void on_run_called_ended() override;
  std::optional<MachineTime> waiting_since() const override;
  void draft_waiting_frames(MachineTime now);
  void keep_waiting_frames_safe(MachineTime now);
  bool is_refused() const { return claim_ == ClaimState::refused || claim_ == ClaimState::forbidden; }
  void update_condition(EncoderSession& take, MachineTime now);

  IntakeContext& context_;
  std::string name_;
  Stamper stamper_;
  LastFrame last_frame_;
  std::deque<std::unique_ptr<EncoderSession>> takes_;  // oldest first; only the last may be open
  std::deque<std::unique_ptr<EncoderSession>>
      written_;  // finished, but their encoders still wait to hear that all is saved
  ClaimState claim_ = ClaimState::pending;
  bool revoked_ = false;
  std::string refusal_;
  MachineTime last_busy_;
  std::unique_ptr<Timer> retry_;
  std::unique_ptr<CameraLog> log_;
};

}  // namespace framealign
