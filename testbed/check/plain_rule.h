#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <vector>

#include "testbed/check/findings.h"
#include "testbed/check/rows.h"
#include "testbed/check/spans.h"

namespace framealign {

// Once faults have healed, each recording has every acknowledged frame exactly once, and none that was not captured.
// It was called safe only when that was so. The only excuses are two lost disks and a full one.
//
// It knows a frame by its payload, and shares no rule with the checker of outputs. It remembers every frame.
class PlainRule {
 public:
  struct Kept {
    uint32_t camera = 0;
    uint64_t hash = 0;  // of the bytes in the recording
  };
  struct Recording {
    std::vector<uint32_t> cameras;
    checking::Span period;  // it owes the frames that were captured in this
    std::vector<Kept> frames;
    bool has_healed = true;                // otherwise it may lack frames, but may not then be called safe
    std::vector<checking::Spans> periods;  // if there are any: by camera, in place of `period`
  };
  // What the disks have of a frame once the run is over.
  using IsOnADisk = std::function<bool(uint32_t camera, Position position)>;

  PlainRule(size_t cameras, size_t recordings, TrueTime start, Duration history)
      : cameras_(cameras), start_(start), history_(history), claims_(recordings) {}

  void take(const CaptureBatch& batch);
  void note_lost_disk(uint32_t node, TrueTime when) { last_loss_[node] = when; }
  void note_all_disks_lost(TrueTime when) { all_lost_ = when; }  // each at or after this
  void note_standby(uint32_t camera, uint32_t standby) { cameras_.at(camera).standby = standby; }
  void note_agent_died(uint32_t camera, TrueTime when) { cameras_.at(camera).agent_deaths.insert(when); }
  void note_machine_is_gone(uint32_t camera) { cameras_.at(camera).machine_is_gone = true; }
  void note_full_disk(TrueTime when) { last_full_ = when; }
  // Somebody asked, and was told that this recording had all that the agents had been handed by then.
  void note_called_safe(uint32_t recording, TrueTime asked, TrueTime told, const std::vector<Kept>& frames);

  void judge(const std::vector<Recording>& recordings, const IsOnADisk& is_on_a_disk, Verdict& verdict) const;

 private:
  struct Frame {
    Position position;
    TrueTime captured{};
    TrueTime handed{};
    std::optional<TrueTime> acknowledged;
  };
  struct Camera {
    std::map<Position, uint64_t> hashes;
    std::unordered_map<uint64_t, Frame> frames;  // by hash
    std::set<TrueTime> agent_deaths;
    bool machine_is_gone = false;  // for good, and its agent's note with it
    std::optional<uint32_t> standby;
  };
  struct Claims {
    std::map<TrueTime, TrueTime> told;                 // by when it was asked
    std::unordered_map<uint64_t, TrueTime> first_had;  // by hash: the first answer at which it had the frame
  };
  class Report;

  void judge_frame(uint32_t number, const Recording& recording, uint32_t camera, uint64_t hash, bool is_in_it,
                   const IsOnADisk& is_on_a_disk, Report& report) const;
  bool has_lost_its_disks(const Frame& frame) const;
  bool has_left_no_trace(uint32_t camera, const Frame& frame, const IsOnADisk& is_on_a_disk) const;
  bool is_excused(uint32_t camera, const Frame& frame, const IsOnADisk& is_on_a_disk) const;

  std::vector<Camera> cameras_;
  TrueTime start_;
  Duration history_;
  std::map<uint32_t, TrueTime> last_loss_;  // by node
  TrueTime all_lost_ = TrueTime::min();
  TrueTime last_full_ = TrueTime::min();
  std::vector<Claims> claims_;  // by recording
};

}  // namespace framealign
