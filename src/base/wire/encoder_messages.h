#pragma once

#include <string>

#include "base/wire/entry.h"
#include "base/wire/genlock.h"
#include "base/wire/session.h"

// An encoder talks to its agent over a local socket, after Hello{Purpose::encode}. It picks a `slot` for each camera.
namespace framealign {

// Starts a timeline, and so a run. On a slot that is open it first ends the old one.
struct OpenCamera {
  static constexpr auto kType = MessageType::open_camera;
  // As `follows`: the frames before its first were lost. It cannot be decoded before a keyframe, and is only saved.
  static constexpr Position kAfterLoss{0, 1};

  uint32_t slot = 0;
  std::string name;
  FrameRate rate;
  uint32_t format = 0;
  uint32_t ticks_per_second = 90000;
  uint8_t wrap_bits = 64;
  Duration offset{};            // from the sensor to the anchor's stamp
  Duration declared_delay{-1};  // for an encoder that cannot anchor: from capture to hand-over
  Genlock genlock = Genlock::undeclared;
  bool continues = false;       // its first frame may be no keyframe, but the next after the camera's last run
  Position follows;             // if it continues: the last frame of that run, unless the agent has yet to name it
  bool may_hide_loss = false;   // its frames reach the encoder's program in a way that cannot show every lost packet
  bool pts_is_a_clock = false;  // it runs on through a dropped frame, where a count of frames would hide that
  bool is_labelled = false;     // its times come from timecodes, so anchored cameras overrule it about the beat
  bool may_be_altered = false;  // its frames come encrypted, but nothing shows that they are as they were sent
  // If it follows a frame: the greatest PTS sent so far, since its first frames may be B-frames of that picture.
  uint64_t sent_through = 0;
  FRAMEALIGN_FIELDS(slot, name, rate, format, ticks_per_second, wrap_bits, offset, declared_delay, wire::kMayEnd,
                    genlock, wire::kMayEnd, continues, wire::kMayEnd, follows, may_hide_loss, wire::kMayEnd,
                    pts_is_a_clock, wire::kMayEnd, is_labelled, wire::kMayEnd, may_be_altered, wire::kMayEnd,
                    sent_through)
};

// One exposure's PTS and the machine's clock at that exposure, taken before the encoder. May precede the first frame.
struct Anchor {
  static constexpr auto kType = MessageType::anchor;
  uint32_t slot = 0;
  uint64_t ticks = 0;
  MachineTime time{};
  Duration error = 100us;  // the most that `time` is off
  FRAMEALIGN_FIELDS(slot, ticks, time, error)
};

// In decode order, with the frame as its payload.
struct EncodedFrame {
  static constexpr auto kType = MessageType::encoded_frame;
  uint32_t slot = 0;
  uint64_t tag = 0;  // the encoder's own name for the frame
  uint64_t pts = 0;
  uint64_t dts = 0;
  bool key = false;
  uint64_t hash = 0;
  Basis basis = Basis::none;  // of its PTS; by default `measured` with anchors, and otherwise `declared`
  Duration error{};           // the most that its PTS is off, beyond what the anchors are
  MachineTime kept_since{};   // if it has waited for this agent: when it would have been sent
  FRAMEALIGN_FIELDS(slot, tag, pts, dts, key, hash, wire::kMayEnd, basis, error, wire::kMayEnd, kept_since)
};

// The encoder knows that the stamps of the frames after this are wrong. They are saved as unsynced, and the camera is
// `unanchored` for this reason, until a Doubt with no reason. Their stamps still serve as guesses, so they should err
// early.
struct Doubt {
  static constexpr auto kType = MessageType::doubt;
  uint32_t slot = 0;
  std::string reason;
  FRAMEALIGN_FIELDS(slot, reason)
};

// The agent answers with a HouseTime.
struct AskHouseTime {
  static constexpr auto kType = MessageType::ask_house_time;
  FrameRate rate;
  MachineTime near{};
  FRAMEALIGN_FIELDS(rate, near)
};

// What an encoder's program needs to read the times of an encoder with a clock of its own.
struct HouseTime {
  static constexpr auto kType = MessageType::house_time;
  MachineTime at{};
  WallTime day{};          // the cluster's, then; zero if it is not known
  bool is_served = false;  // by NTP, so that is the time which encoders keep
  FrameRate rate;          // as asked
  bool has_beat = false;
  MachineTime tick{};       // an exposure of the anchored, genlocked cameras, as near as was asked
  Duration tick_spacing{};  // zero if there are no such cameras
  Duration tick_error{};
  FRAMEALIGN_FIELDS(at, day, is_served, rate, has_beat, tick, tick_spacing, tick_error)
};

// An agent closes the link over one that fails, which ends all of that encoder's cameras. So the library asks first.
Result<> check(const OpenCamera& camera);
Result<> check(const Anchor& anchor);
Result<> check(const EncodedFrame& frame);
Result<> check(const Doubt& doubt);

struct CloseCamera {
  static constexpr auto kType = MessageType::close_camera;
  uint32_t slot = 0;
  bool unplanned = false;  // its source went away, so status should miss it
  FRAMEALIGN_FIELDS(slot, wire::kMayEnd, unplanned)
};

// The encoder can keep frames while its agent restarts.
struct HandOverOffer {
  static constexpr auto kType = MessageType::hand_over_offer;
  FRAMEALIGN_FIELDS()
};

// The agent is about to stop. The encoder closes each camera just before its next keyframe, and keeps what follows for
// the next agent.
struct HandOver {
  static constexpr auto kType = MessageType::hand_over;
  FRAMEALIGN_FIELDS()
};

// The camera's encoder is silent, and may be holding frames that were captured between these times. That stands, open
// or closed, until the next such message or the link's end. With no times, it holds none.
struct ExpectFrames {
  static constexpr auto kType = MessageType::expect_frames;
  std::string camera;
  MachineTime from{};
  MachineTime to{};
  bool is_still = false;  // in place of times: it holds none, so nobody need wait for it though its run stays open
  FRAMEALIGN_FIELDS(camera, from, to, wire::kMayEnd, is_still)
  bool operator==(const ExpectFrames&) const = default;

  bool any() const { return to != MachineTime{}; }
  bool is_empty() const { return !any() && !is_still; }
};

enum class CameraCondition : uint8_t {
  starting = 0,    // waiting for the cluster, the clock or the beat
  aligned = 1,     // name granted, clock certified, anchored, and on a beat that has settled
  unsynced = 2,    // the clock cannot be vouched for
  unanchored = 3,  // the timeline cannot be tied to the clock
  refused = 4,     // another agent has the name, or the key does not cover it
  assumed = 5,     // as `aligned`, but its encoder only assumes that it keeps time, so it joins no group
};

constexpr bool is_well_timed(CameraCondition condition) {
  return condition == CameraCondition::aligned || condition == CameraCondition::assumed;
}

// Sent whenever it changes.
struct CameraState {
  static constexpr auto kType = MessageType::camera_state;
  uint32_t slot = 0;
  CameraCondition condition = CameraCondition::starting;
  std::string reason;
  FRAMEALIGN_FIELDS(slot, condition, reason)
};

// The frame has its name. This leaves the agent before the frame does. A camera starts at a keyframe; frames that
// the agent does not take get no answer.
struct FrameTaken {
  static constexpr auto kType = MessageType::frame_taken;
  uint32_t slot = 0;
  uint64_t tag = 0;
  RunId run = 0;
  uint64_t seq = 0;
  uint64_t index = 0;
  bool on_air = true;  // otherwise it is saved for recordings, and no live output hears of it
  FRAMEALIGN_FIELDS(slot, tag, run, seq, index, wire::kMayEnd, on_air)
};

// Two nodes hold indexes [first, end) on disk. Ranges may come in any order.
struct FramesSaved {
  static constexpr auto kType = MessageType::frames_saved;
  uint32_t slot = 0;
  RunId run = 0;
  uint64_t first = 0;
  uint64_t end = 0;
  FRAMEALIGN_FIELDS(slot, run, first, end)
};

}  // namespace framealign
