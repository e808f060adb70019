#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/publisher.h"
#include "media/timing/decode_clock.h"
#include "media/timing/retimer.h"

namespace framealign::media {

// One run of a camera, or of its sound, toward the agent. Its timeline is this machine's clock itself.
class CameraRun {
 public:
  static constexpr Duration kStampError = 300us;  // that every time is given

  // `camera` needs its name, rate and format.
  static Result<std::unique_ptr<CameraRun>> open(Publisher& publisher, OpenCamera camera, int reorder_depth,
                                                 Basis basis);
  CameraRun(Publisher& publisher, Publisher::Slot slot, const OpenCamera& camera, int reorder_depth, Basis basis);
  ~CameraRun();
  CameraRun(const CameraRun&) = delete;
  CameraRun& operator=(const CameraRun&) = delete;

  // A frame with no time keeps its distance on the timeline from the last frame of its `picture`, if it has one.
  // Frames from before `silence_ended` may have been held through that silence.
  Result<> send(TimedBundle bundle, const CameraRun* picture, MachineTime silence_ended);
  Result<> refuse(std::string_view cause) { return publisher_.doubt(slot_, cause); }  // for a run with no frames

  const OpenCamera& camera() const { return camera_; }
  bool is_undecodable() const { return camera_.follows == OpenCamera::kAfterLoss; }
  MachineTime guess_time_of(const Packet& frame) const;  // by its DTS, if the timeline goes on as it has
  CameraState state() const { return publisher_.state(slot_).value(); }
  MachineTime last_time() const { return last_.value_or(MachineTime{}); }
  std::string_view doubt() const { return doubt_; }  // of the last frame
  std::string_view assumption() const { return assumption_; }
  Duration delay() const { return delay_; }      // the last bundle's quickest frame's, from capture to us
  Duration slowest() const { return slowest_; }  // from capture to the agent, in the run's first seconds

 private:
  void note_delays(const TimedBundle& bundle);
  void place(Captured& captured, MachineTime arrival);

  Publisher& publisher_;
  Publisher::Slot slot_;
  OpenCamera camera_;
  Basis basis_;  // of times that need no assumption
  DecodeClock decode_clock_;
  std::optional<MachineTime> last_;
  std::optional<Duration> timeline_lead_;  // the time of the last frame minus its PTS
  MachineTime next_anchor_{};
  std::string_view doubt_;
  std::string_view assumption_;
  Duration delay_{};
  Duration whole_within_;  // of its last frame, a bundle is known to be
  std::optional<MachineTime> first_believed_;
  Duration slowest_{};
};

}  // namespace framealign::media
