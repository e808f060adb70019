#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "agent/capture/bundler.h"
#include "agent/capture/genlock_watch.h"
#include "agent/capture/intake_context.h"
#include "agent/capture/stamper.h"
#include "agent/capture/timeline.h"

namespace framealign {

// Where a camera's last run at this agent ended.
struct LastFrame {
  Position position;
  bool was_on_air = false;
};

// What a camera's encoder sends from one OpenCamera to its close. That becomes one run, and another each time that it
// goes on or off the air. It outlives the encoder's link for as long as its frames wait.
class EncoderSession {
 public:
  EncoderSession(IntakeContext& context, const OpenCamera& camera, Link& link);
  ~EncoderSession();
  EncoderSession(const EncoderSession&) = delete;
  EncoderSession& operator=(const EncoderSession&) = delete;

  // From the encoder.
  void follow(const Timeline& restarted) { timeline_.follow(restarted); }
  // If another has come since, the frames up to its first keyframe are saved off air.
  void go_on_only_from(RunId run) { goes_on_from_ = run; }
  void add_anchor(const Anchor& anchor);
  void add_frame(const EncodedFrame& frame, Bytes payload, MachineTime now);
  void set_doubt(std::string reason) { doubt_ = std::move(reason); }
  void close();
  void forget(const Link& link);

  // Toward the log, once the camera's name is granted or refused. It keeps `last` current.
  void write(CameraLog& log, Stamper& stamper, LastFrame& last, bool has_name, MachineTime now);
  // The other source began no later than this, so frames that were captured before it are still needed on air.
  void leave_air_at(MachineTime time) { leaves_air_at_ = std::min(leaves_air_at_, time); }
  bool is_on_air() const { return run_open_ && on_air_; }
  void end_run(CameraLog& log, const Stamper& stamper, MachineTime now);
  void end_run_at_next_keyframe() { run_must_end_ = true; }
  void draft_waiting_frames(CameraLog& log);
  void withdraw_drafts(CameraLog& log);  // of the open run, if it must end before them
  void stop_waiting() { may_wait_ = false; }
  bool has_open_run() const { return run_open_; }
  bool has_drafts() const { return reserved_ != 0; }
  void shed_overflow(CameraLog& log, MachineTime now);
  void discard(CameraLog& log);  // everything held; the next run starts at a keyframe
  void note_saved(RunId run, uint64_t first, uint64_t end);

  // Tells the encoder, if it is news.
  void announce(CameraCondition condition, std::string_view reason);
  void watch_genlock(const CameraPhase& phase, MachineTime now);
  std::string_view timing_problem(MachineTime now) const;
  std::optional<Moment> latest_exposure(MachineTime now) const;
  CameraReport take_report();

  const OpenCamera& camera() const { return camera_; }
  const Timeline& timeline() const { return timeline_; }
  RunId run() const { return run_; }
  Basis basis() const { return basis_; }
  bool open() const { return open_; }
  MachineTime opened() const { return opened_; }
  bool has_waiting_frames() const { return !ready_.empty(); }
  MachineTime waiting_since() const { return ready_.front().arrival; }  // if it has any
  bool finished() const { return !open_ && ready_.empty() && !run_open_ && overflowed_.empty() && reserved_ == 0; }
  size_t unlogged_frames() const { return ready_.size() - drafted_; }
  bool owes_acknowledgements(const CameraLog& log) const;

 private:
  bool accepts(const RawFrame& frame);
  void tame(RawFrame& frame);
  void doubt_held_frames(TimelineTime from);
  bool expects_beat(const ClockReading& reading, MachineTime now) const;
  bool awaits_first_beat(const RawFrame& frame, MachineTime now) const;
  bool worth_waiting(const RawFrame& frame, MachineTime now) const;
  CaptureTime capture_of(const RawFrame& frame) const;
  std::optional<MachineTime> latest_capture(MachineTime hint) const;
  RunPlan plan_run(const CameraLog& log, const LastFrame& last) const;
  bool begin_run(CameraLog& log, const LastFrame& last, bool has_name);
  bool needs_new_run(bool has_name) const;
  bool may_follow_a_drop(const RawFrame& frame) const;
  bool rests_on_a_count(const RawFrame& frame, const CaptureTime& capture) const;  // and so on its encoder's word
  bool awaits_word_of_a_drop(MachineTime now) const;                               // for the first bundle
  bool try_to_take_over(CameraLog& log, MachineTime now) const;
  bool must_leave_air() const;
  MachineTime next_capture() const;
  void keep_after_reference(Stamper& stamper) const;
  void write_bundle(CameraLog& log, Stamper& stamper, MachineTime now);
  void shed_until_keyframe(CameraLog& log);
  void shed_bundle(CameraLog& log);
  void count_waiting(size_t from);
  bool pop_ready();  // whether it had a draft
  EntryHeader untimed_header(const RawFrame& frame, RunId run, uint64_t bundle_first, uint8_t offset) const;

  IntakeContext& context_;
  OpenCamera camera_;
  Link* link_;
  Duration period_;
  Timeline timeline_;
  Bundler bundler_;
  std::deque<RawFrame> ready_;  // whole bundles
  std::vector<EntryHeader> headers_;
  RunId reserved_ = 0;   // for its drafts, until that run begins
  size_t drafted_ = 0;   // at the front of `ready_`
  RangeSet overflowed_;  // with run 0: the indexes of frames that were shed, until the log has been told
  MachineTime last_shed_ = MachineTime::min();
  bool gop_is_shed_ = false;
  std::optional<RunId> goes_on_from_;
  bool goes_on_;  // its next run follows the camera's last frame

  bool open_ = true;
  bool may_wait_ = true;
  MachineTime opened_;
  MachineTime last_arrival_ = MachineTime::min();
  MachineTime flowing_since_;
  std::optional<MachineTime> phase_known_since_;
  std::string doubt_;
  std::string_view frame_problem_;  // the last frame's
  Basis basis_ = Basis::none;       // of the last one whose time was known
  bool awaiting_key_;
  std::optional<TimelineTime> first_key_;  // until a frame after it has come
  std::optional<TimelineTime> reference_;  // of an earlier run, which its first frames are shown before
  std::optional<TimelineTime> last_dts_;
  bool last_strayed_ = false;

  RunId run_ = 0;
  RunId last_run_on_air_ = 0;
  bool run_open_ = false;
  bool run_must_end_ = false;
  bool on_air_ = true;
  MachineTime leaves_air_at_ = MachineTime::max();
  uint64_t written_ = 0;  // or shed: the index of the first in `ready_`
  RangeSet unacknowledged_;
  bool announced_ = false;
  GenlockWatch genlock_watch_;
  CameraReport report_;
};

}  // namespace framealign
