#include "fuzz/small_show.h"

// What nodes send to an agent.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  show.play(input, [&] { show.agent.forge_message(Tap::Side::dialed, input); });
  return 0;
}
