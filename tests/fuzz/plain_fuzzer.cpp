#include "base/wire/group_messages.h"
#include "fuzz/small_show.h"

// What a plain client and its node send each other, with frames ahead of their groups.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  invariant(
      show.add_output({.cameras = {SmallShow::kCamera}, .delay = 300ms, .decode_order = true, .through_node = true})
          .has_value());
  show.world.run_for(600ms);
  Tap& node = show.nodes.front();
  node.add_sample(Tap::Side::accepted, Rest{});
  node.add_sample(Tap::Side::accepted, Watch{.cameras = {SmallShow::kCamera},
                                             .delay = 300ms,
                                             .early_room = {64},
                                             .held = {{{SmallShow::kCamera, {1, 0, 100}}}}});
  show.play(input, [&] {
    if (input.below(2) == 0) {
      node.forge_message(Tap::Side::accepted, input);
    } else {
      show.outputs.forge_message(Tap::Side::dialed, input);
    }
  });
  return 0;
}
