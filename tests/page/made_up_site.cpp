// Serves the status page of a made-up show with some of every trouble, until standard input ends.
#include <iostream>

#include "apps/status/render/site.h"
#include "status/made_up_show.h"

namespace framealign {
namespace {

constexpr std::string_view kLongName = "north-stand-upper-tier-player-close-up-";

void add_outputs(MadeUpShow& show) {
  for (uint64_t number = 0; number < show.agents.size() * 7 / 10; ++number) {
    const bool records = number % 7 == 0;
    OutputReport& output = show.add_output(fmt::format("{}-{}", records ? "recorder" : "operator", number));
    output.complete = records;
    if (number % 5 == 1) output.gaps = {{"stage-3", GapReason::late, 900 * number}};
  }
  show.outputs[0].holes = {{"stage-1", 360}};
  show.outputs[2].watched.push_back({"stage_5", Supply::unknown});
}

void add_standby_and_relays(MadeUpShow& show) {
  CameraReport& spare = show.agents[1].cameras.emplace_back(show.agents[0].cameras[0]);
  spare.is_standby = spare.stands_by = true;
  show.agents[1].standby_for = {spare.name};
  show.nodes[0].relays = {
      {.instance = 1, .address = "a:1", .partner = "b:1", .hears_partner = true, .pulls = true, .pulled = 5'000'000},
      {.instance = 2, .address = "b:1", .partner = "a:1", .hears_partner = true}};
}

void add_troubles(MadeUpShow& show) {
  for (size_t place = 0; place < show.nodes.size(); ++place) {
    show.nodes[place].page = fmt::format("http://127.0.0.1:{}/", 9001 + place);
  }
  show.agents[2].cameras[0].name = "<img src=x onerror=alert(1)>";
  show.agents[2].cameras[0].worst_age = show.agents[2].cameras[0].usual_age = 1330ms;
  show.agents[5].cameras[1].name += {'\xe2', '\x80', '\xae'};  // U+202E turns round the text after it
  show.agents[5].cameras[1].condition = CameraCondition::unanchored;
  show.agents[5].cameras[1].reason = "its timestamps are not the time of day";
  show.agents[7].clock = {.problem = "its round trip is 12 ms; declare the path's asymmetry"};
  for (CameraReport& camera : show.agents[7].cameras) camera.condition = CameraCondition::unsynced;
  for (size_t place = 0; place < MadeUpShow::kCamerasPerMachine; ++place) {
    show.agents[11].cameras[place].name = fmt::format("{}{}", kLongName, place);
  }
  for (LinkReport& link : show.agents[12].process.links) link = {link.node, 60ms, 140ms, 520ms, 12'000, link.carried};
  add_outputs(show);
  show.nodes[0].holds = {{1, "recorder-0", HoldState::recording, 120, {}, 2s, 3h, true}};
}

void run_for_two_minutes(MadeUpShow& show) {
  for (int second = 0; second < 120; ++second) {
    show.agents[0].cameras[3].worst_age = show.agents[0].cameras[3].usual_age = 430ms + 10ms * second;
    show.agents[3].cameras[2].worst_age = second % 40 == 20 ? 2s : 200ms;
    show.dead_node = second >= 30 && second < 42 ? "node2" : "";
    if (second == 31) show.miss(show.outputs[3], {"stage-1", GapReason::late, 42}, 700ms);
    if (second == 90) show.agents[9].silence = 1ms;
    if (second == 100) show.outputs[7].silence = 1ms;
    for (OutputReport& output : show.outputs) output.last_instant = show.cluster_now() - 400ms;
    show.step();
  }
}

}  // namespace
}  // namespace framealign

// A line on standard input freezes the show, as a node's page is when its look at the cluster is stuck.
int main(int /*argc*/, char** argv) {
  using namespace framealign;
  MadeUpShow show(std::strtoul(argv[1], nullptr, 10) / MadeUpShow::kCamerasPerMachine);
  add_troubles(show);
  add_standby_and_relays(show);
  run_for_two_minutes(show);
  Site site("node1", std::nullopt);
  std::mutex one_at_a_time;
  std::atomic<bool> frozen = false;
  const auto server = WebServer::start({"127.0.0.1", 0}, [&](const WebRequest& request) {
    if (const std::scoped_lock held(one_at_a_time); !frozen) {
      show.dismiss(site.take_dismissals());
      for (OutputReport& output : show.outputs) output.last_instant = show.cluster_now() - 400ms;
      site.show(show.step());
    }
    return site.answer(request);
  });
  invariant(server.has_value());
  std::cout << "http://127.0.0.1:" << (*server)->port() << "/\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) frozen = true;
}
