#include "playout/plain/start_output.h"

#include "playout/barrier/barrier.h"

namespace framealign {

Result<std::unique_ptr<Output>> start_output(Host& host, const OutputOptions& options, std::function<void()> on_ready) {
  return start_barrier(host, options, std::move(on_ready));
}

}  // namespace framealign
