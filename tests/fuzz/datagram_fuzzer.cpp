#include "fuzz/small_show.h"

// Clock probes, their replies, and the nodes' beacons.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  const std::array taps{&show.nodes.front(), &show.nodes.back(), &show.agent, &show.outputs};
  show.play(input, [&] {
    Tap& tap = *taps.at(input.below(taps.size()));
    tap.holds_datagrams = input.below(2) == 0;
    tap.forge_datagram(input);
  });
  return 0;
}
