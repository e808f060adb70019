#pragma once

#include <deque>

#include "testbed/check/encoder_model.h"
#include "testbed/check/payloads.h"
#include "testbed/check/rows.h"

namespace framealign {

// What one machine's cameras share.
struct PlayerContext {
  Host& host;
  const ClockModel& clock;
  TrueClock true_now;
  PayloadMaker payloads;
  std::unique_ptr<Link> link;  // to the agent; null while there is none
  CaptureBatch rows;           // not yet passed on
};

// Plays one camera into the agent, on time, and notes which frames the agent took.
class CameraPlayer {
 public:
  CameraPlayer(PlayerContext& context, CameraPlan camera, uint32_t slot);

  void capture(TrueTime start, TrueTime end);
  void stop();
  void stall(std::optional<Duration> length);
  void restart(std::optional<Duration> length, bool closes);

  void on_connected();
  void on_disconnected();
  Result<> on_taken(const FrameTaken& taken);

  const CameraPlan& camera() const { return camera_; }
  bool closed() const { return closed_; }
  bool awaits_answers() const { return !unanswered_.empty(); }

 private:
  struct Handed {
    uint64_t tag;
    TakenRow row;
  };

  void wake();
  void open(TrueTime now);
  void send_anchor(TrueTime now);
  void hand_over(const ModelFrame& frame, TrueTime now);
  void give_up_oldest_answer();
  void give_up();
  TrueTime next_output() const;
  template <class Message>
  void send(Message message, Bytes payload = {});

  PlayerContext& context_;
  CameraPlan camera_;
  uint32_t slot_;
  EncoderModel model_;
  std::unique_ptr<Timer> timer_;

  TrueTime start_ = TrueTime::max();
  TrueTime end_ = TrueTime::max();
  TrueTime held_until_{};
  std::optional<TrueTime> restarts_at_;
  TrueTime next_anchor_{};
  bool opened_ = false;  // on the present link
  bool closed_ = false;
  bool awaits_keyframe_ = true;

  std::deque<Anchor> recent_anchors_;  // for an agent that restarts while older frames are still buffered
  std::vector<ModelFrame> bundle_;
  std::deque<Handed> unanswered_;
  uint64_t next_tag_ = 0;
  TrueTime last_handed_{};
};

}  // namespace framealign
