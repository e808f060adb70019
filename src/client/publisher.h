#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire/encoder_messages.h"
#include "platform/io/real_host.h"

namespace framealign {

struct PublisherOptions {
  Address agent;
  std::string name = "encoder";
  // An agent that leaves this much unread is given up, and every camera starts a new run.
  size_t max_queued_bytes = size_t{256} << 20;
  // A camera that has lost no frame when its agent restarts, as in a still, then stays live without a keyframe.
  bool continues_after_restarts = false;
};

struct FrameTiming {
  uint64_t pts = 0;
  uint64_t dts = 0;
  bool key = false;
  Basis basis = Basis::none;  // these two are as in EncodedFrame
  Duration error{};
};

struct PublisherCounts {
  uint64_t offered = 0;  // given to send()
  uint64_t taken = 0;    // numbered by the agent
  uint64_t saved = 0;    // on two nodes' disks
};

// An encoder's end of the agent's socket. It reconnects by itself, and each camera is then live from its next keyframe.
// Its frames before that are only saved. Through an agent's planned restart it keeps the frames.
// It has no thread: it works only inside its own calls, which must not be made from a callback of its host.
class Publisher final : private Link::Handler {
 public:
  using Slot = uint32_t;

  // Waits a moment for the agent, but succeeds without it: see problem().
  static Result<std::unique_ptr<Publisher>> open(PublisherOptions options, HostOptions host_options = {});

  // `camera.slot` and `follows` are chosen here. It `continues` only if the last camera of its name has lost no frame
  // since its keyframe.
  Result<Slot> add_camera(OpenCamera camera);
  Result<> restart_timeline(Slot slot);  // after the encoder restarted, or its timestamps jumped
  Result<> close_camera(Slot slot);
  // Whether the cameras that are closed from now on were stopped on purpose, as is assumed. Status misses the others.
  void plan_closings(bool planned) { closings_are_planned_ = planned; }

  // `time` is now() at the exposure whose PTS is `ticks`. One a second is enough.
  Result<> anchor(Slot slot, uint64_t ticks, MachineTime time, Duration error = Anchor().error);
  // While there is a reason, frames are saved as unsynced: the encoder knows that their stamps are wrong.
  Result<> doubt(Slot slot, std::string_view reason);
  void expect(const ExpectFrames& frames);  // the agent, and any later one, hears of each change
  // In decode order. False if it cannot be live: there is no agent, or the camera awaits a keyframe. It waits only a
  // moment for a busy agent.
  Result<bool> send(Slot slot, FrameTiming timing, Bytes payload);
  // Closes every camera, and waits. True if all that send() accepted is saved, and no frame was left out for want of an
  // agent.
  bool finish(Duration timeout);
  void poll();  // for an idle encoder: hears the agent, and reconnects

  void ask(const AskHouseTime& question);
  const HouseTime& house_time() const { return house_time_; }  // the latest answer

  MachineTime now() const { return host_->now(); }
  Result<CameraState> state(Slot slot) const;
  const PublisherCounts& counts() const { return counts_; }
  const std::string& problem() const { return problem_; }  // empty while the agent is connected
  bool has_unsent_bytes() const { return link_ && link_->queued_bytes() > 0; }
  RealHost& host() { return *host_; }

 private:
  // What became of a camera's frames since its last keyframe, from worst to best.
  enum class Gop : uint8_t {
    unbegun,  // there was no keyframe, so nothing could ever decode the next frame
    broken,   // a frame is lost
    taken,    // an earlier agent took them all, but may not have saved them
    whole,
  };

  struct GopEnd {
    Gop gop = Gop::unbegun;
    Position last_taken;
    uint64_t sent_through = 0;
  };

  struct Source {
    OpenCamera setup;
    CameraState state;
    std::optional<Anchor> last_anchor;
    std::string doubt;
    bool awaits_keyframe = true;
    bool is_aside = false;        // its open run cannot be decoded, and ends at the next keyframe
    uint64_t unanswered_tag = 0;  // the last frame sent, until the agent takes it
    uint64_t untaken = 0;  // up to that one. The agent takes frames in order, and says nothing of those that it drops.
    std::optional<uint64_t> first_key;  // its PTS, until a frame that is shown later has been sent
    uint64_t greatest_pts = 0;          // since its keyframe
    bool closed = false;
    bool is_held = false;  // its calls wait for the next agent
    Gop gop = Gop::unbegun;
    Position last_taken;
    uint64_t sent_through = 0;  // as `greatest_pts`, but without the frames that are held

    bool note_sent(uint64_t tag, FrameTiming timing);  // whether the agent will take it
  };

  // Taken on this link, and not yet saved. It can outlive its Source.
  struct InFlight {
    std::string camera;
    uint64_t frames = 0;
  };

  struct Restart {
    MachineTime began;
    std::vector<std::function<void()>> held_calls;
    size_t held_bytes = 0;
  };

  Publisher(PublisherOptions options, std::unique_ptr<RealHost> host);
  Result<Source*> find(Slot slot);
  void forget_closed_sources();
  void take_over_gop(Source& source);
  void connect();
  void announce(Source& source);
  void set_aside(Source& source);
  void open_run(Source& source, const OpenCamera& setup);
  bool deliver(Source& source, uint64_t tag, FrameTiming timing, Bytes payload, MachineTime kept_since = {});
  template <class Call>
  void now_or_after_restart(Source& source, Call call);
  void hold_if_restarting(Source& source, FrameTiming next);
  void end_restart();
  void push();
  std::set<std::string> unconfirmed_cameras() const;

  void on_message(Message& message) override;
  void on_closed(const std::string& reason) override;
  void on(const Welcome& welcome);
  void on(const Goodbye& goodbye);
  void on(const Heartbeat& /*heartbeat*/) {}
  void on(const HandOver& request);
  void on(const CameraState& state);
  void on(const FrameTaken& taken);
  void on(const FramesSaved& saved);
  void on(const HouseTime& house) { house_time_ = house; }

  PublisherOptions options_;
  std::unique_ptr<RealHost> host_;
  std::unique_ptr<Timer> retry_;
  std::unique_ptr<Link> link_;
  uint64_t connections_ = 0;
  MachineTime next_connection_at_;
  std::map<Slot, Source> sources_;
  std::map<std::string, GopEnd> gop_ends_;        // of forgotten sources
  std::optional<Restart> restart_;                // of the agent
  std::map<std::string, ExpectFrames> expected_;  // by camera
  Slot next_slot_ = 0;
  PublisherCounts counts_;
  HouseTime house_time_;
  bool agent_tells_house_time_ = false;
  std::map<Slot, InFlight> in_flight_;
  bool closings_are_planned_ = true;
  bool frames_lost_ =
      false;  // there was no agent, or one dropped frames, or went away with some that it had not confirmed
  std::string problem_;
};

}  // namespace framealign
