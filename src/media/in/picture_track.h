#pragma once

#include <functional>
#include <utility>

#include "media/framing/picture_framer.h"
#include "media/in/track_outlet.h"

namespace framealign::media {

// A camera's pictures, from pieces to the agent. It decides where a run starts, and where a timeline does.
class PictureTrack {
 public:
  using Remark = std::function<void(const std::string&)>;

  PictureTrack(Publisher& publisher, const IngestOptions& options, StampReader& stamps, Remark remark);

  Result<> add(const Piece& piece);
  Result<> refuse(const std::string& cause);
  void note_encoder_alive() { last_heard_ = host_.now(); }  // so a pause is a still picture, however long
  void note_encoder_gone(bool is_gone) { encoder_is_gone_ = is_gone; }
  void note_sound(size_t track);
  void note_new_rate() { has_new_rate_ = true; }  // in the options
  Result<> tend(MachineTime now);
  Result<> end_of_stream();
  Result<> end_of_connection();  // the timeline goes on if the next one's stamps do
  // A dead encoder, or a still picture. All that is held is sent, and the camera is closed, so that a spare can have
  // its name. The timeline and the GOP go on, in a run that follows this one.
  Result<> note_silence();

  TrackOutlet& outlet() { return outlet_; }
  bool has_started() const { return retimer_ && !is_silent_; }
  bool may_be_still(MachineTime now) const;
  std::optional<Tie> take_tie() { return std::exchange(tie_, std::nullopt); }  // if it is new

 private:
  void ask_house_time(MachineTime now);
  void tell_what_may_come(MachineTime now);
  bool may_go_on() const { return retimer_ && !before_reconnection_ && !encoder_is_gone_; }
  Result<> take_framed();
  Result<> finish_framing();
  void note_loss_before(const Packet& picture);
  bool starts_timeline(const Packet& picture, bool jumped, bool continues) const;
  bool note_step_to(const Packet& picture);
  Result<> add_frame(Packet picture);
  void start_run(const Packet& first, bool continues);
  void remark_on_unused_times(const Packet& picture);
  void pick_exposures(TimedBundle& bundle);
  Result<> send_timed();
  Result<> flush();
  Result<> end_timeline();
  void forget_trusted_clock();

  const IngestOptions& options_;
  Publisher& publisher_;
  Host& host_;
  StampReader& stamps_;
  Remark remark_;
  TrackOutlet outlet_;

  std::optional<PictureFramer> framer_;
  std::deque<Packet> framed_;
  std::optional<Retimer> retimer_;
  std::optional<FrameRate> last_rate_;
  std::optional<EncoderClockWatch> last_clock_watch_;
  MachineTime next_question_{};
  std::optional<Tie> tie_;
  Packet last_;                                // without its payload
  Duration stamps_behind_{};                   // their arrivals, by more than they have been
  std::optional<Packet> before_reconnection_;  // until the next keyframe
  TimelineTime greatest_pts_{};
  TimelineTime last_key_{};
  bool broken_ = true;            // since the last keyframe
  bool is_silent_ = false;        // the run has ended, but its timeline may go on
  bool may_continue_ = false;     // only silence has broken it
  bool follows_a_still_ = false;  // the run that is about to be opened
  bool has_new_rate_ = false;     // since this timeline began
  bool encoder_is_gone_ = false;  // though its stream has no end
  int depth_ = 0;                 // of reordering
  MachineTime last_piece_{};
  MachineTime last_heard_{};  // on any track
  MachineTime last_usable_{};
};

}  // namespace framealign::media
