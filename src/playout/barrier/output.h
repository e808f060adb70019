#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/core/limits.h"
#include "playout/barrier/group.h"
#include "playout/barrier/timing.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

enum class OutputMode : uint8_t {
  live = 0,      // the deadline wins
  complete = 1,  // waits for every saved frame
};

struct OutputOptions {
  std::string name = "output";
  std::vector<Address> nodes;  // any of them leads to the rest
  std::vector<std::string> cameras;
  OutputMode mode = OutputMode::live;
  Duration delay = kDefaultDelay;
  bool auto_delay = false;               // `delay` is then the most that it may be
  Duration rewind{};                     // complete: start this long before now
  std::optional<ClusterTime> start;      // complete: or start here
  Duration patience = kDefaultPatience;  // complete: how long to wait for a machine or node that makes no progress
  Duration join_time = 150ms;            // live: for a new camera's first frames to get here
  bool decode_order = false;
  bool instant_picture = false;  // implies decode_order
  bool keep_unaligned = false;   // a live output keeps only those of doubtful time that come when due
  // Both holders always send every frame, so a failure takes no round trip to hide. It is off because nodes then send
  // 70% more for the same freeze, and Doubling does so by itself where a path needs it. Turn it on if links have
  // that room and the delay leaves no time for a fetch. See journal/hiding-a-dead-node.md.
  bool both_holders = false;
  int8_t priority = 0;                    // live: where a node's link is too small for all outputs, the higher go first
  std::map<std::string, int> importance;  // of its first cameras, as for Output::set_importance()
  bool listed = true;                     // in the status
  // From Output::cursor(). It replaces `cameras`, `delay` and the starting point.
  std::vector<std::byte> cursor;
  ClockOptions clock{.coarse = true};
  Duration stream_latency{};   // that its owner adds after `delay`; status quotes the sum, which is what the user set
  bool knows_its_end = false;  // complete: it is closed once past all that it wants, however far behind it is then
};

// A subscription to some cameras: the barrier and its cursor.
class Output {
 public:
  virtual ~Output() = default;

  // The hand-over. Call it until it gives null, or come back later: a live group that is left too long turns into gaps.
  // The group is valid until the next call, and its payloads can be kept.
  virtual const Group* next() = 0;
  // Ends the subscription with one last group, which drops every camera and names what is still unaccounted for.
  virtual const Group* close() = 0;
  // Tells status that it is ending on purpose, as close() does. One that ends without either is missed.
  virtual void say_goodbye() {}
  virtual std::optional<OutputReport> report() { return {}; }  // what it would now tell status, if anything
  virtual std::vector<std::byte> cursor() const = 0;           // the place just after the last group given

  virtual Result<> add_camera(const std::string& name) = 0;
  // For a recorder that finds a camera late. Its frames from `since` that the output has passed come in gaps.
  virtual Result<> add_camera_since(const std::string& name, ClusterTime /*since*/) { return add_camera(name); }
  virtual void drop_camera(const std::string& name) = 0;
  // Where its links are too small, a live output sheds its least important cameras. Among equals, the later go first.
  virtual Result<> set_importance(const std::string& /*camera*/, int /*importance*/) { return {}; }
  virtual void set_priority(int8_t /*priority*/) {}
  virtual void set_join_time(Duration /*time*/) {}  // for cameras that have yet to start
  // One saved frame of a subscribed camera, by number, whatever its kind.
  virtual void fetch(const std::string& camera, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) = 0;

  // For a recorder: its file has no picture for so many periods. The cluster cannot know of frames that were never
  // made.
  virtual void note_hole(const std::string& /*camera*/, uint64_t /*frames*/) {}
  // Every group so far is in its files. From the first call on, status is told only how far it has written.
  virtual void note_written() {}

  // With `keep_unaligned`, groups go on past a hole that a backlog may fill. Saved frames wait behind it, so an output
  // that is to end at `time` must go on while this holds.
  virtual bool owes_frames_before(ClusterTime /*time*/) { return false; }

  // For a recorder that is about to end. It goes on to a spare's frames, and names what the machine before may have.
  // With `keep_unaligned`, it also passes a silent machine, whose frames its cursor can still get.
  virtual void stop_waiting_for_machines() {}
  virtual void stop_waiting_for_machine_of(const std::string& /*camera*/) {}  // one that it is about to drop
  // For that reason, a camera that it still has may lack frames from before `time`.
  virtual bool has_passed_silent_machine(ClusterTime /*time*/) const { return false; }

  virtual std::optional<ClockReading> now() const = 0;
  virtual const View& view() const = 0;
  virtual std::string problem() const = 0;           // empty, or why no node can be used, such as a refused key
  virtual bool is_refused() const { return false; }  // for good, so no group will come; problem() says why
};

}  // namespace framealign
