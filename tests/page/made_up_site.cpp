// Serves the status page of a made-up show with some of every trouble, until standard input ends.
#include <iostream>

#include "apps/status/site.h"
#include "status/made_up_show.h"

namespace framealign {
namespace {

void add_outputs(MadeUpShow& show) {
  for (uint64_t number = 0; number < show.agents.size() * 7 / 10; ++number) {
    const bool records = number % 7 == 0;
    OutputReport output{.name = fmt::format("{}-{}", records ? "recorder" : "operator", number),
                        .instance = number,
                        .complete = records,
                        .cameras = 16};
    if (number % 5 == 1) output.gaps = {{"stage-3", GapReason::late, 900 * number}};
    show.outputs.push_back(output);
  }
}

Overview troubled_show(size_t machines) {
  MadeUpShow show(machines);
  show.agents[2].cameras[0].name = "<img src=x onerror=alert(1)>";
  show.agents[2].cameras[0].worst_age = 1330ms;
  show.agents[5].cameras[1].condition = CameraCondition::unanchored;
  show.agents[5].cameras[1].reason = "its timestamps are not the time of day";
  show.agents[7].clock = {.problem = "its round trip is 12 ms; declare the path's asymmetry"};
  for (CameraReport& camera : show.agents[7].cameras) camera.condition = CameraCondition::unsynced;
  add_outputs(show);

  Overview overview;
  for (int second = 0; second < 120; ++second) {
    show.agents[0].cameras[3].worst_age = 430ms + 10ms * second;
    show.agents[3].cameras[2].worst_age = second % 40 == 20 ? 2s : 200ms;
    if (second == 90) show.agents[9].silence = 1ms;
    for (OutputReport& output : show.outputs) output.last_instant = show.cluster_now() - 400ms;
    overview = show.step();
  }
  return overview;
}

}  // namespace
}  // namespace framealign

int main(int /*argc*/, char** argv) {
  using namespace framealign;
  Site site("node1", std::nullopt);
  site.show(troubled_show(std::strtoul(argv[1], nullptr, 10) / MadeUpShow::kCamerasPerMachine));
  const auto server =
      WebServer::start({"127.0.0.1", 0}, [&](const WebRequest& request) { return site.answer(request); });
  invariant(server.has_value());
  std::cout << "http://127.0.0.1:" << (*server)->port() << "/\n" << std::flush;
  std::cin.ignore();
}
