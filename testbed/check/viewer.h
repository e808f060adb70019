#pragma once

#include <memory>
#include <vector>

#include "testbed/check/rows.h"
#include "testbed/scenario/plan.h"

namespace framealign {

struct ViewerOptions {
  uint32_t output = 0;
  OutputOptions subscription;  // from output_options()
  TrueClock true_now;
  TrueTime capture_start{};
  std::vector<std::byte> cursor;  // after a kill: Audit::cursor_of(output)
};

// An output's application. Start it as soon as the start of capture is fixed: it waits for its own `start_s`, or
// subscribes at once if that is zero.
class Viewer {
 public:
  // All references outlive the viewer.
  static std::unique_ptr<Viewer> start(Host& host, const Plan& plan, ViewerOptions options, RowSink& rows);
  virtual ~Viewer() = default;

  // Once the run has drained. It gives its last batch, marked `finished`, before it returns.
  virtual void close() = 0;
};

}  // namespace framealign
