#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "agent/capture/bundler.h"
#include "media/timing/arrival_fit.h"
#include "media/timing/cadence.h"
#include "media/timing/clock_evidence.h"
#include "media/timing/decode_clock.h"
#include "media/timing/encoder_clock_watch.h"
#include "media/timing/lateness_watch.h"
#include "media/timing/sei_stamper.h"
#include "media/timing/stamp_reader.h"

namespace framealign::media {

struct TimingOptions {
  std::optional<FrameRate> rate;           // as the user states it
  std::optional<Duration> declared_delay;  // replaces the stamps, except for their spacing
  // --hidden-drops: with a declared delay, a camera comes back on air 10 s after it drops frames that its stamps do not
  // show. It is off because a path that slows by whole periods looks the same, and would be aligned wrongly. Turn it on
  // where the path's delay cannot change. See journal/what-ingest-cannot-decide.md.
  bool hidden_drops = false;
  // --locked-sound: sound beside a picture joins groups. It is off because nothing in a stream shows whether such sound
  // keeps time. Turn it on where the sound's clock is locked to the one that stamps the pictures.
  // See journal/what-ingest-cannot-decide.md.
  bool locked_sound = false;
  // --prompt-stamps: a camera stays in groups after it moves its phase, or if it is slower than its rate. It is off
  // because stamps that become late look the same. Turn it on where a driver stamps each frame at its capture.
  // See journal/what-ingest-cannot-decide.md.
  bool prompt_stamps = false;
  bool exact_stamps = false;  // each is its frame's capture time, as in framealignsink, so they are not judged
  std::optional<TimeSource> time_from;  // an encoder's own clock, on whatever host
  Duration clock_error{};               // of that clock
  std::optional<Duration> daily_jam;    // when, after midnight, its timecode is set to the time of day
  bool genlocked = false;

  bool reads_sei() const { return time_from == TimeSource::timecode || time_from == TimeSource::misb; }
  bool labels_pick_exposures() const { return time_from == TimeSource::timecode && genlocked; }
};

// Frames in decode order, and their capture times in capture order.
struct TimedBundle {
  std::vector<Packet> frames;
  std::vector<uint8_t> ranks;  // of each frame in `times`
  std::vector<Captured> times;
  std::optional<int> starts_run;  // with this reorder depth
  bool continues = false;         // the run that it starts
};

// How a timeline last stood against this machine's clock.
struct Tie {
  TimelineTime pts{};
  MachineTime time{};
  std::string_view doubt;  // about the timeline, and not about that one frame
  MachineTime since{};     // when the timeline's first frame arrived
  std::string_view assumption;
  Duration error{};
};

// Finds the rate and the capture times of one encoder's pictures. Their stamps can be judged only in capture order, so
// it works a bundle at a time. The agent must wait for the whole bundle anyway.
class Retimer {
 public:
  Retimer(StampReader& stamps, const TimingOptions& options, std::optional<FrameRate> last_measured = {})
      : stamps_(stamps), options_(options), last_measured_(last_measured) {}

  // Before the first picture, and after a loss. One that `continues` has lost nothing.
  void start_run(int reorder_depth, bool continues = false);
  void note_jump();  // the stamps that follow have nothing to do with the last
  // An encoder whose stamps have jumped with no pause has kept its clock.
  std::optional<EncoderClockWatch>& clock_watch() { return clock_watch_; }
  void note_sound(size_t track) { sound_tracks_ = std::max(sound_tracks_, track); }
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
    Arrival came;  // even where `arrival` is not known
    SeiTimes sei;
    bool is_lock_unknown = false;
    Duration reported_steps{};  // taken out of its stamp until that is smoothed
  };

  Bundler new_bundler() const;
  void bundle_settled(bool whole);
  bool find_rate(bool must);
  bool bears_out_given_rate() const;
  void set_rate(FrameRate rate);
  void judge_turns();
  void stamp_by_sei();
  void take_out_reported_steps(Turn& turn);
  void follow_cadence(const Turn& turn);
  Duration period_after(Duration measured) const;
  bool is_rate_stated() const { return rate_ == options_.rate || rate_ == stated_rate_; }
  bool contradicts_rate(const Cadence::Reading& reading) const;
  void pass_smoothed();
  void count_lateness(Captured& time, const Turn& turn);
  void judge_encoders_clock(Captured& time, const Turn& turn);
  bool may_count_frames() const;
  std::string_view timeline_fault() const;

  StampReader& stamps_;
  TimingOptions options_;
  std::optional<FrameRate> last_measured_;

  int depth_ = 0;
  std::optional<int> starts_run_;
  bool continues_ = false;
  std::optional<DecodeClock> decode_clock_;
  Bundler bundler_{0ns, Bundler::First::may_have_leaders};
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
  size_t sound_tracks_ = 0;

  Cadence cadence_;
  std::optional<FrameRate> rate_;
  Cadence::Reading reading_;
  int64_t turns_ = 0;
  std::optional<TimelineTime> last_pts_;
  std::optional<TimelineTime> wrong_rate_since_;
  std::optional<FrameRate> other_form_;  // of the rate, once the stamps have proved it
  ClockEvidence evidence_;
  AgeWatch ages_;
  std::optional<SeiStamper> sei_;
  std::optional<EncoderClockWatch> clock_watch_;
  std::optional<Duration> reported_lead_;  // of the last stamp over its PTS
  Duration reported_steps_{};
  std::string_view clock_fault_;
  bool was_lock_unknown_ = false;
  bool is_on_grid_ = false;  // the last stamp is a whole number of periods since 1970

  std::deque<Turn> unjudged_;
  std::optional<StampSmoother> smoother_;
  LatenessWatch lateness_;
  std::deque<Turn> smoothing_;
  std::deque<Captured> smoothed_;
  ArrivalFit fit_{options_.hidden_drops, options_.rate};
  std::deque<Captured> fitted_;
  std::deque<Captured> times_;
  std::optional<Tie> tie_;
};

}  // namespace framealign::media
