#include "fuzz/small_show.h"

// What encoders send to their agent.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  show.agent.add_sample(Tap::Side::accepted, CloseCamera{});
  show.play(input, [&] { show.agent.forge_message(Tap::Side::accepted, input); });
  return 0;
}
