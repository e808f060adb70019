#include "base/wire/group_messages.h"
#include "fuzz/small_show.h"
#include "gateway/gateway.h"
#include "testbed/plain/plain_client.h"

// What plain clients and stores send to a gateway whose two clients share a camera.

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace framealign;
  using namespace framealign::fuzz;
  Input input(data, size);
  SmallShow show;
  sim::Computer& computer = show.world.add_computer("gateway");
  Tap tap(computer.start_process());
  const std::vector<Address> nodes{{"node1", sim::Computer::kDefaultPort}};
  const auto gateway = Gateway::start(tap, {computer.address(), nodes}).value();
  std::array<std::unique_ptr<Output>, 2> clients;
  for (std::unique_ptr<Output>& client : clients) {
    const OutputOptions options{.nodes = nodes, .cameras = {SmallShow::kCamera}, .delay = 300ms, .decode_order = true};
    client = start_plain_client(computer.start_process(), options, {computer.address()}, [&client] {
               while (client->next() != nullptr) {
               }
             }).value();
  }
  show.world.run_for(600ms);
  tap.add_sample(Tap::Side::accepted, Lookup{.camera = SmallShow::kCamera});
  tap.add_sample(Tap::Side::accepted, Watch{.delay = 300ms, .cursor = std::string(text_of(clients[0]->cursor()))});
  show.play(input, [&] { tap.forge_message(input.below(2) == 0 ? Tap::Side::accepted : Tap::Side::dialed, input); });
  return 0;
}
