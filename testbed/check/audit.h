#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "testbed/check/rows.h"
#include "testbed/check/verdict.h"
#include "testbed/scenario/plan.h"

namespace framealign {

// Capture starts kLeadIn after every generator whose machine `can_lock` is aligned, or after kLockLimit.
inline constexpr Duration kLockLimit = 30s;
inline constexpr Duration kLeadIn = 1s;

// A driver's one view of the checker and the record. In order:
//   1. Start nodes, agents and generators, and wait for the generators to be aligned.
//   2. Open the audit, call Generator::capture(), and start the viewers. No rows come before this.
//   3. Pass on every batch and event, and call advance() a few times a second, until drained().
//   4. Close the viewers, pass on their last batches, and call finish().
// Each emitter's batches must keep their order. Those of different emitters may be a few seconds apart.
class Audit : public RowSink {
 public:
  // `plan` outlives the audit. With `record`, it creates that folder and writes the record there.
  static Result<std::unique_ptr<Audit>> open(const Plan& plan, TrueTime capture_start,
                                             const std::optional<std::filesystem::path>& record);

  // As an event fires; `target` is its resolved number. It is taken to last for its `length`. Call event_ended()
  // with the returned id if it ends at another time, as a drain does when the node has left.
  virtual size_t event_began(const PlannedEvent& event, uint32_t target, TrueTime now) = 0;
  virtual void event_ended(size_t id, TrueTime now) = 0;
  virtual void fail(std::string what) = 0;  // fails the run for a reason of the driver's, such as a crash

  virtual void advance(TrueTime now) = 0;
  // Capture is over and every frame has met its fate, or there has been ample time for that.
  virtual bool drained() const = 0;
  virtual std::string progress() const = 0;                             // one short line
  virtual std::vector<std::byte> cursor_of(uint32_t output) const = 0;  // after its last recorded group, or empty

  // A record that could not be written is among the verdict's failures.
  virtual Verdict finish(TrueTime now, std::vector<ProcessUse> processes) = 0;
};

// Checks a record again, from its files alone. `reference_error` is the most that two of its true times can disagree
// by, when they were taken on separate machines.
Result<Verdict> verify_record(const std::filesystem::path& folder, Duration reference_error = {});

}  // namespace framealign
