#pragma once

#include <deque>
#include <vector>

#include "agent/capture/bundler.h"
#include "media/timing/arrival_fit.h"
#include "media/timing/cadence.h"
#include "media/timing/clock_evidence.h"
#include "media/timing/decode_clock.h"
#include "media/timing/stamp_reader.h"

namespace framealign::media {

struct TimingOptions {
  std::optional<FrameRate> rate;           // as the user states it
  std::optional<Duration> declared_delay;  // replaces the stamps, except for their spacing
};

// Frames in decode order, and their capture times in capture order.
struct TimedBundle {
  std::vector<Packet> frames;
  std::vector<uint8_t> ranks;  // of each frame in `times`
  std::vector<Captured> times;
  std::optional<int> starts_run;  // with this reorder depth
};

// How a timeline last stood against this machine's clock.
struct Tie {
  TimelineTime pts{};
  MachineTime time{};
  std::string_view doubt;  // about the timeline, and not about that one frame
  MachineTime since{};     // when the timeline's first frame arrived
};

// Finds the rate and the capture times of one encoder's pictures. Their stamps can be judged only in capture order, so
// it works a bundle at a time. The agent must wait for the whole bundle anyway.
class Retimer {
 public:
  Retimer(StampReader& stamps, const TimingOptions& options, std::optional<FrameRate> last_measured = {})
      : stamps_(stamps), options_(options), last_measured_(last_measured) {}

  void start_run(int reorder_depth);  // before the first picture, and after a loss
  void note_jump();                   // the stamps that follow have nothing to do with the last
  void add(Packet picture);
  void pause(Duration so_far);  // no picture has come for so long
  void flush();
  std::optional<TimedBundle> take();

  FrameRate rate() const { return rate_.value_or(FrameRate{}); }  // once take() has given anything
  // With a declared delay: frames have come more quickly than any before, which were therefore placed too late.
  bool has_moved_earlier() const;
  bool needs_new_rate() const;
  std::optional<FrameRate> best_rate() const;  // for the next timeline
  const std::optional<Tie>& tie() const { return tie_; }

 private:
  // One place in capture order. A steady encoder gives out its Nth frame a fixed time after its Nth capture, whichever
  // frame that is, so the arrival is that of the same place in decode order.
  struct Turn {
    TimelineTime pts{};
    Captured stamp;
    std::optional<MachineTime> arrival;
    bool stamps_jumped = false;
  };

  // By DTS alone: a late stamp can make a bundle look complete.
  static Bundler new_bundler() { return Bundler(0ns, Bundler::First::may_have_leaders); }
  void bundle_settled(bool whole);
  bool find_rate(bool must);
  void judge_turns();
  void follow_cadence(const Turn& turn);
  Duration period_after(Duration measured) const;
  bool contradicts_rate(const Cadence::Reading& reading) const;
  void pass_smoothed();
  std::string_view timeline_fault() const;

  StampReader& stamps_;
  TimingOptions options_;
  std::optional<FrameRate> last_measured_;

  int depth_ = 0;
  std::optional<int> starts_run_;
  std::optional<DecodeClock> decode_clock_;
  Bundler bundler_ = new_bundler();
  std::deque<Packet> unbundled_;
  std::deque<RawFrame> settled_;
  std::deque<TimedBundle> bundles_;
  std::optional<int64_t> first_lead_;  // as of the first frame that was vouched for
  int64_t greatest_lead_ = 0;          // in frames, of one that is decoded before its turn

  std::optional<MachineTime> since_;
  MachineTime last_arrival_{};
  std::optional<FrameRate> stated_rate_;
  SenderClock clock_ = SenderClock::wall;
  bool software_stamps_ = true;

  Cadence cadence_;
  std::optional<FrameRate> rate_;
  Cadence::Reading reading_;
  int64_t turns_ = 0;
  std::optional<TimelineTime> last_pts_;
  std::optional<TimelineTime> wrong_rate_since_;
  ClockEvidence evidence_;
  AgeWatch ages_;

  std::deque<Turn> unjudged_;
  std::optional<StampSmoother> smoother_;
  std::deque<Turn> smoothing_;
  std::deque<Captured> smoothed_;
  ArrivalFit fit_;
  std::deque<Captured> fitted_;
  std::deque<Captured> times_;
  std::optional<Tie> tie_;
};

}  // namespace framealign::media
