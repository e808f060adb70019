#include "playout/output/output.h"

#include "base/wire/fair_play.h"

namespace framealign {

Result<> check_options(const OutputOptions& options) {
  if (options.nodes.empty()) return failure("an output needs the address of at least one node");
  if (auto valid = check_name(options.name); !valid) return failure("the output's name: {}", valid.error());
  if (options.delay < kMinDelay || options.delay > kMaxDelay) {
    return failure("the delay must be from {:.0f} to {:.0f} ms", to_ms(kMinDelay), to_ms(kMaxDelay));
  }
  if (options.rewind < Duration{} || options.rewind > 24h * 365 ||
      !plausible_time(options.start.value_or(ClusterTime{}))) {
    return failure("the starting point is out of range");
  }
  if (options.mode == OutputMode::live && (options.rewind > Duration{} || options.start)) {
    return failure("only a complete output can start in the past");
  }
  if (options.behind == 0ns) return {};
  if (options.mode == OutputMode::live || options.rewind > 0ns || options.start)
    return failure("only a complete output with no other start can play behind");
  if (options.behind < kFairPlayLead || options.behind > kLongestFairPlayDelay)
    return failure("it can play from {} to {} s behind", kFairPlayLead / 1s, kLongestFairPlayDelay / 1s);
  return {};
}

}  // namespace framealign
