#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/core/limits.h"
#include "base/wire/hold.h"
#include "cluster/links/relay_address.h"
#include "playout/output/group.h"
#include "playout/output/timing.h"
#include "time/clock/cluster_clock.h"
#include "time/clock/era_map.h"

namespace framealign {

enum class OutputMode : uint8_t {
  live = 0,      // the deadline wins
  complete = 1,  // waits for every saved frame
};

// Whether another process may go on from a complete output's cursor.
enum class Resumes : uint8_t { never, unless_a_replay, always };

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
  bool decode_rough = false;     // live: `to_decode` has those too, with their references, unless their time is a guess
  // Live, with `decode_order`: a frame that misses its group by up to this much is a late reference, and no gap. So a
  // miss costs one picture, not the rest of a GOP. It is off because programs that do not know of late references
  // would lose count of frames. Turn it on if the program decodes. See journal/late-references.md.
  Duration late_reach{};
  // Both holders always send every frame, so a failure takes no round trip to hide. It is off because nodes then send
  // 70% more for the same freeze, and Doubling does so by itself where a path or a short delay needs it. Turn it on
  // if links have that room, but cannot show it. See journal/hiding-a-dead-node.md.
  bool both_holders = false;
  int8_t priority = 0;                    // live: where a node's link is too small for all outputs, the higher go first
  std::map<std::string, int> importance;  // of its first cameras, as for Output::set_importance()
  bool listed = true;                     // in the status
  // From Output::cursor(). It replaces `cameras`, `delay` and the starting point.
  std::vector<std::byte> cursor;
  ClockOptions clock{.coarse = true};
  Duration stream_latency{};  // that its owner adds after `delay`; status quotes the sum, which is what the user set
  std::vector<RelayAddress> relays;  // live: the one or two of its site, which it pulls from in place of the nodes
  Identity client;                   // for whom a gateway opens it
  AuthorPlace client_place;          // and where that runs
  // Complete: it hands each group over this long after its instant, and then waits for nothing that is not saved.
  Duration behind{};
};

Result<> check_options(const OutputOptions& options);

// A subscription to some cameras: the barrier and its cursor.
class Output {
 public:
  virtual ~Output() = default;

  // The hand-over. Call it until it gives null, or come back later: a live group that is left too long turns into gaps.
  // The group is valid until the next call, and its payloads can be kept.
  virtual const Group* next() = 0;
  // Ends the subscription with one last group, which drops every camera and names what is still unaccounted for.
  virtual const Group* close() = 0;
  // It has resumed inside a bundle, and close() could not yet give the references of the frames that have left.
  virtual bool awaits_references() const { return false; }
  // Tells status that it is ending on purpose, as close() does. One that ends without either is missed.
  virtual void say_goodbye() {}
  virtual bool is_saying_goodbye() const { return false; }  // its loop should run a moment longer, for its hold's sake
  virtual bool has_unstored_hold() const { return false; }  // the nodes have yet to confirm its latest word
  // The nodes keep frames for an output that resumes even after its process has ended, until close(). One that was
  // opened from a cursor resumes, and any other does not, until this says otherwise.
  virtual void set_resumes(Resumes /*resumes*/) {}
  virtual std::optional<OutputReport> report() { return {}; }  // what it would now tell status, if anything
  virtual std::vector<std::byte> cursor() const = 0;           // the place just after the last group given

  virtual Result<> add_camera(const std::string& name) = 0;
  // For a replay that finds a camera late. Its frames from `since` that the output has passed come in gaps.
  virtual Result<> add_camera_since(const std::string& name, ClusterTime /*since*/) { return add_camera(name); }
  virtual void drop_camera(const std::string& name) = 0;
  // Where its links are too small, a live output sheds its least important cameras. Among equals, the later go first.
  virtual Result<> set_importance(const std::string& /*camera*/, int /*importance*/) { return {}; }
  virtual void set_priority(int8_t /*priority*/) {}
  virtual void set_patience(Duration /*patience*/) {}
  virtual void set_join_time(Duration /*time*/) {}  // for cameras that have yet to start
  virtual void set_late_reach(Duration /*reach*/) {}
  // Live: a camera's frames that are in hand, in decode order. Most are not due yet, and any may still become a gap.
  virtual std::vector<EntryHeader> frames_in_hand(const std::string& /*camera*/) { return {}; }
  // One saved frame of a subscribed camera, by number, whatever its kind.
  virtual void fetch(const std::string& camera, RunId run, uint64_t seq, std::function<void(Result<Frame>)> done) = 0;

  virtual std::optional<ClockReading> now() const = 0;
  virtual const View& view() const = 0;
  virtual Calendar calendar() const { return view(); }
  virtual std::string problem() const = 0;           // empty, or why no node can be used, such as a refused key
  virtual bool is_refused() const { return false; }  // for good, so no group will come; problem() says why
};

}  // namespace framealign
