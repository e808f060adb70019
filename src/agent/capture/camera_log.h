#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "agent/capture/timeline.h"
#include "base/wire/range_set.h"

namespace framealign {

// While it is `refused`, another agent has the name, and frames are saved off air. While `forbidden`, none is kept.
// `standing_by` is as `refused`, but on purpose: the camera has two sources, and the other is on air.
enum class ClaimState : uint8_t { pending, granted, refused, forbidden, standing_by };

// A standby's keyframe, with which it could go on air.
struct Readiness {
  MachineTime captured;
  bool is_flowing = false;  // it has had frames for a while, so the other's silence is not one that they share
};

struct RunPlan {
  RunId reserved = 0;
  Position follows;
  bool may_be_on_air = true;          // live outputs could decode it from its first frame
  std::optional<MachineTime> opened;  // its take, at the earliest, unless it goes on from another run
  bool skips_a_number = false;        // on air, so that live outputs see that they lack the run before it
};

struct BegunRun {
  RunId id = 0;
  bool on_air = true;  // live outputs follow it
};

// Where a camera's finished entries go. It keeps trying for the name while it lives. After it is destroyed, what was
// appended is still saved, and then the name is given up.
class CameraLog {
 public:
  struct Observer {
    virtual ~Observer() = default;
    // A grant can turn into a refusal, when a spare took the name during a cut. That ends the open run.
    virtual void on_claim(ClaimState state, const std::string& reason) = 0;
    virtual void on_saved(RunId run, uint64_t first, uint64_t end) = 0;
    // The cluster took this agent to be gone for good, so outputs may have named all the rest of the open run in a gap.
    virtual void on_run_called_ended() = 0;
    // When the oldest frame arrived that is whole and has yet to be appended, or a take opened that has no run yet.
    virtual std::optional<MachineTime> waiting_since() const = 0;
  };

  virtual ~CameraLog() = default;
  // While granted or refused; it needs no network. Call it as soon as a timeline opens, so that recorders wait for it,
  // and close each run with an `end` entry, even one with no frames.
  virtual BegunRun begin_run(const RunPlan& plan) = 0;
  // While standing by, just before a keyframe. If the other source has stopped, this takes the name at once.
  virtual bool try_to_take_over(const Readiness& /*keyframe*/) { return false; }
  virtual RunId last_run() const = 0;  // in the camera's log, by any agent, as far as the stores have said
  // To the open run, in `index` order, a whole bundle in one turn. `arrived`: from the encoder.
  virtual void append(Entry entry, MachineTime arrived, bool was_draft) = 0;
  // Before its bundle is appended. If the machine is cut off, the frame may be stamped again before it leaves.
  virtual void note_unplaced(const EntryHeader& /*header*/, const CaptureTime& /*capture*/) {}
  virtual ClusterTime restamped_until() const { return {}; }  // later entries must not come before this

  // A frame that has to wait for the name or for its time is given here first, so that it survives the agent. It has
  // its place in the open run or a reserved one, but no times yet. Each is then appended or dropped, oldest first, and
  // reserved runs begin in the order of their ids.
  virtual RunId reserve_run() = 0;
  virtual void add_draft(Entry draft, MachineTime arrived) = 0;
  enum class Cause : uint8_t { no_room, forbidden };
  virtual bool note_dropped(RunId run, Cause cause) = 0;  // true if it will still be saved, from the spool

  // These numbers of the open run are those of frames that there was no room for.
  virtual void note_overflow(Range frames) = 0;
  virtual bool has_yet_to_save(Range frames) const = 0;  // any of them
};

using FramesExpected = std::map<std::string, ExpectFrames>;  // by camera

class CameraLogs {
 public:
  virtual ~CameraLogs() = default;
  // Fails if the name is bad or already open here, or there are too many. The observer is never called from inside.
  virtual Result<std::unique_ptr<CameraLog>> open(const std::string& name, CameraLog::Observer& observer) = 0;
  virtual void expect(const FramesExpected& /*all*/) {}
};

}  // namespace framealign
