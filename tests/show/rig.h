#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "agent/uplink/agent.h"
#include "agent/uplink/note_file.h"
#include "node/server/node.h"
#include "playout/output/output.h"
#include "testbed/world/world.h"

// Three nodes in virtual time, for what scenario files cannot ask: rival agents, options and calls of the library.
namespace framealign::rig {

// A link that says Hello and remembers why it was closed.
class Caller : public Link::Handler {
 public:
  Caller(Host& host, const Address& to, const Hello& hello);
  void on_message(Message& message) override;
  void on_closed(const std::string& /*reason*/) override { closed = true; }

  std::unique_ptr<Link> link;
  std::string goodbye;
  bool closed = false;
};

// An agent with one camera: 50 fps, a keyframe every 25 frames, and 100 ms in the encoder.
class Machine : private Link::Handler {
 public:
  Machine(sim::World& world, const std::string& name, std::string camera, BacklogLimit backlog);
  void doubt(const std::string& reason) { wire::send(*link_, Doubt{0, reason}); }

  void add_camera(const std::string& camera);  // with the same frames; only the first camera's are noted here
  void kill_agent();
  sim::Process& agents_process() { return *process_; }
  void start_agent();  // again; the camera stays silent
  void start_encoder();
  void stop_encoder() {
    timer_->cancel();
    link_.reset();
  }
  uint64_t frames_handed() const { return frames_; }
  uint64_t hash_of_frame(uint64_t frame) const { return hash_of(payload_of(frame).view()); }

  sim::Computer& computer;
  std::string agent_name = computer.name();
  sim::Drive& spool;  // with no room, unless a test gives it some
  sim::Drive& note_file = computer.add_drive(NoteFile::kBytes);
  bool can_make_a_note = true;
  sim::Drive* stray_spool = nullptr;
  std::shared_ptr<SpoolSource> stray_source;
  ClockOptions clock;  // for its agent's next start
  FrameRate declared_rate{50, 1};
  size_t frame_bytes = 20'000;
  std::unique_ptr<Agent> agent;
  CameraState state;
  std::map<Position, uint64_t> taken;  // the hash of each that is on the air
  std::vector<Position> saved;         // of those
  std::set<RunId> off_air_runs;
  uint64_t saved_off_air = 0;

 private:
  void on_message(Message& message) override;
  void on_closed(const std::string& /*reason*/) override {}
  void note(const FrameTaken& frame);
  void note(const FramesSaved& frames);
  void hand_over();
  Bytes payload_of(uint64_t frame) const;

  std::string camera_;
  BacklogLimit backlog_;
  sim::Process* process_ = nullptr;
  Host& host_;
  std::unique_ptr<Link> link_;
  MachineTime start_;
  uint32_t cameras_ = 1;
  uint64_t frames_ = 0;
  std::unique_ptr<Timer> timer_;
};

class Viewer {
 public:
  Viewer(sim::World& world, const std::string& name, OutputOptions options);

  size_t frames() const;
  uint64_t gapped(GapReason reason) const;
  size_t late_marks() const;
  // How often it was given the frame or a gap for it.
  int mentions(Position frame) const;
  bool got(Position frame, uint64_t hash) const;

  sim::Computer& computer;
  std::unique_ptr<Output> output;
  std::vector<Group> groups;
};

class Rig {
 public:
  explicit Rig(uint64_t ring_bytes = kMinRingBytes, size_t networks = 1);
  void start_node(size_t index, const std::string& name = {});  // by default, its seat's
  size_t add_node(const std::string& name);                     // with no seat, at the end of `seats`
  void give_keepsakes();  // restarts the seats with them, and gives one to each node that is added
  Machine& add_machine(const std::string& camera = "camera", BacklogLimit backlog = {});
  Viewer& add_viewer(OutputOptions options);
  Caller& call_node(const Hello& hello, const std::optional<Address>& node = {});
  Machine& on_air(Machine& machine);  // waits until it is

  sim::World world;
  struct Seat {
    sim::Computer* computer = nullptr;
    sim::Drive* drive = nullptr;
    std::unique_ptr<Node> node;
    RingOwner ring_owner;  // these: for its next start
    WhenFull when_full = WhenFull::overwrite;
    std::string rack;
    std::function<Host&(Host& process)> disguise = std::identity();
    sim::Process* process = nullptr;
    sim::Drive* keepsake = nullptr;
    bool may_found = true;
    bool is_arbiter = false;
    std::string stopped_for;
  };
  std::vector<Seat> seats;

 private:
  std::deque<Machine> machines_;
  std::deque<Viewer> viewers_;
  std::deque<Caller> callers_;
};

}  // namespace framealign::rig
