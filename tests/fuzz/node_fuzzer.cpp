#include "base/wire/ledger_messages.h"
#include "base/wire/store_messages.h"
#include "fuzz/small_show.h"

// What clients and other nodes send to a node.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  for (const Purpose purpose : {Purpose::read, Purpose::repair, Purpose::watch}) show.open_link_to_node(purpose);
  Tap& first = show.nodes.front();
  first.add_sample(Tap::Side::accepted, Lookup{.camera = SmallShow::kCamera});
  first.add_sample(Tap::Side::accepted, Survey{{SmallShow::kCamera}});
  first.add_sample(Tap::Side::accepted, Dropped{});
  first.add_sample(Tap::Side::accepted, Fetch{});
  first.add_sample(Tap::Side::accepted, CancelFetch{});
  first.add_sample(Tap::Side::accepted, StatusRequest{});
  first.add_sample(Tap::Side::accepted, Command{});
  first.add_sample(Tap::Side::accepted, ListCameras{});
  first.add_sample(Tap::Side::accepted, ShowReport{.tasks = {{}}});
  show.play(input, [&] {
    Tap& node = input.below(4) == 0 ? show.nodes.back() : first;
    node.forge_message(input.below(4) == 0 ? Tap::Side::dialed : Tap::Side::accepted, input);
  });
  return 0;
}
