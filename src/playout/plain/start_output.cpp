#include "playout/plain/start_output.h"

#include "playout/barrier/barrier.h"
#include "playout/plain/plain_client.h"

namespace framealign {

Result<std::unique_ptr<Output>> start_output(Host& host, const OutputOptions& options, std::function<void()> on_ready) {
  return check_options(options).and_then(
      [&] { return (options.through_node ? start_plain_client : start_barrier)(host, options, std::move(on_ready)); });
}

}  // namespace framealign
