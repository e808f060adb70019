#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/wire/entry.h"

namespace framealign {

enum class ClaimState : uint8_t { pending, granted, refused };

// Where a camera's finished entries go. It keeps trying for the name while it lives. After it is destroyed, what was
// appended is still saved, and then the name is given up.
class CameraLog {
 public:
  struct Observer {
    virtual ~Observer() = default;
    // A grant can turn into a refusal, when a spare took the name during a cut. That ends the open run.
    virtual void on_claim(ClaimState state, const std::string& reason) = 0;
    virtual void on_saved(RunId run, uint64_t first, uint64_t end) = 0;
  };

  virtual ~CameraLog() = default;
  // Only while granted; it needs no network. Call it as soon as a timeline opens, so that recorders wait for it, and
  // close each run with an `end` entry, even one with no frames.
  virtual RunId begin_run() = 0;
  virtual void append(Entry entry) = 0;  // in `index` order, a whole bundle in one turn
};

class CameraLogs {
 public:
  virtual ~CameraLogs() = default;
  // Fails if the name is bad or already open here, or there are too many. The observer is never called from inside.
  virtual Result<std::unique_ptr<CameraLog>> open(const std::string& name, CameraLog::Observer& observer) = 0;
};

}  // namespace framealign
