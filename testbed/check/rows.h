#pragma once

#include <functional>
#include <vector>

#include "base/wire/reports.h"

// What generators sent and viewers got. A batch can be handed over directly, or cross a pipe through wire::encode().
namespace framealign {

using TrueClock = std::function<TrueTime()>;

// A frame that an agent took. A camera's come in decode order.
struct TakenRow {
  uint32_t camera = 0;
  RunId run = 0;
  uint64_t seq = 0;
  uint64_t index = 0;
  TrueTime captured{};
  TrueTime handed{};
  uint64_t hash = 0;
  uint32_t bytes = 0;
  bool key = false;
  bool on_air = true;
  FRAMEALIGN_FIELDS(camera, run, seq, index, captured, handed, hash, bytes, key, on_air)
};

// The generator heard that decode indexes [first, end) are saved.
struct SavedRow {
  uint32_t camera = 0;
  RunId run = 0;
  uint64_t first = 0;
  uint64_t end = 0;
  TrueTime heard{};
  FRAMEALIGN_FIELDS(camera, run, first, end, heard)
};

struct CaptureBatch {
  uint32_t machine = 0;
  std::vector<TakenRow> taken;
  std::vector<SavedRow> saved;
  bool finished = false;             // capture is over, and no more frames will be taken
  std::vector<TakenRow> unanswered;  // handed to an agent that never named them; its spool may have them all the same
  FRAMEALIGN_FIELDS(machine, taken, saved, finished, unanswered)
};

// The last two are the application's own requests. They are checked, but are no part of the record.
enum class RowKind : uint8_t { frame, gap, late, add, drop, reference, asked_to_add, asked_to_drop };

struct OutputRow {
  static constexpr uint64_t kToEndOfRun = UINT64_MAX;
  static constexpr RunId kLaterRuns = 0;
  RowKind kind = RowKind::frame;
  GapReason reason = GapReason::late;
  uint32_t camera = 0;
  RunId run = 0;
  uint64_t seq = 0;
  uint64_t last_seq = 0;
  uint64_t hash = 0;
  Duration bound{};  // as the frame states it; no part of the record
  FRAMEALIGN_FIELDS(kind, reason, camera, run, seq, last_seq, hash, bound)

  bool has_payload() const { return kind == RowKind::frame || kind == RowKind::reference; }
};

// One whole group, or some requests. If a kill cuts a batch short, drop it and all that follow: the viewer then
// resumes from the last cursor that did arrive.
struct OutputBatch {
  uint32_t output = 0;
  bool is_group = true;
  uint64_t group = 0;
  ClusterTime instant{};
  ClusterTime due{};
  TrueTime received{};
  std::vector<OutputRow> rows;
  std::vector<std::byte> cursor;  // with each group, if OutputPlan::restarts
  bool finished = false;          // the output has closed
  WallTime time_of_day{};         // of a group with frames, if the output knows it
  FRAMEALIGN_FIELDS(output, is_group, group, instant, due, received, rows, cursor, finished, time_of_day)
};

class RowSink {
 public:
  virtual ~RowSink() = default;
  virtual void take(CaptureBatch batch) = 0;
  virtual void take(OutputBatch batch) = 0;
};

}  // namespace framealign
