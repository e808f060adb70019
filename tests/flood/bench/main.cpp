// How many small frames a second one node carries: node_flood NODE_CORES tcp|lanes THOUSANDS_OF_FRAMES_IN...
// The node gets the first of this process's cores, and its peers the rest. Its ring is in $TMPDIR.
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "flood/parts/flood.h"
#include "node/server/node.h"

namespace framealign::flood {
namespace {

constexpr uint64_t kRingBytesPerCamera = 100'000;  // 2.5 s, so that it is being overwritten while it is measured

struct Cores {
  cpu_set_t of_node{};
  cpu_set_t of_peers{};
};

Cores deal_cores(int to_node) {
  Cores cores;
  sched_getaffinity(0, sizeof cores.of_peers, &cores.of_peers);
  for (int core = 0; core < CPU_SETSIZE && CPU_COUNT(&cores.of_node) < to_node; ++core) {
    if (!CPU_ISSET(core, &cores.of_peers)) continue;
    CPU_CLR(core, &cores.of_peers);
    CPU_SET(core, &cores.of_node);
  }
  if (CPU_COUNT(&cores.of_peers) == 0) throw std::runtime_error("the peers need cores too");
  return cores;
}

pid_t start(const LoneNode& node, const cpu_set_t& cores) {
  if (const pid_t child = fork(); child != 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sched_setaffinity(0, sizeof cores, &cores);
  node.serve_until({}, true);
  _exit(0);
}

double percent(uint64_t part, uint64_t whole) { return 100.0 * static_cast<double>(part) / static_cast<double>(whole); }

void measure(const Cores& cores, bool has_lanes, uint32_t thousands) {
  const Flood flood{thousands * 10, static_cast<uint32_t>(CPU_COUNT(&cores.of_peers)), 2s, 3s, 1s};
  const LoneNode node(std::max(flood.cameras * kRingBytesPerCamera, kMinRingBytes), has_lanes);
  const pid_t process = start(node, cores.of_node);
  NodeReport before;
  NodeReport after;
  const Tally tally = run(node, flood, [&](RealHost& host, MachineTime warm_at) {
    host.run_until(warm_at);
    before = await_report(host, node);
    host.run_until(warm_at + flood.span - 100ms);
    after = await_report(host, node);
  });
  kill(process, SIGKILL);
  waitpid(process, nullptr, 0);
  const double seconds = to_seconds(after.now - before.now);
  const bool is_carried = tally.on_time == tally.watched && tally.saved == tally.sent &&
                          tally.recorded == tally.to_record && tally.wrong == 0;
  fmt::print(
      "{}k in: {}; {:.2f}% on time (worst {:.0f} ms), {:.2f}% saved, {:.2f}% recorded, {} wrong; "
      "logic {:.3f} cores, node {:.3f}\n",
      thousands, is_carried ? "carried" : "FAILED", percent(tally.on_time, tally.watched), to_ms(tally.worst_age),
      percent(tally.saved, tally.sent), percent(tally.recorded, tally.to_record), tally.wrong,
      to_seconds(after.store.loop_time - before.store.loop_time) / seconds,
      to_seconds(after.store.cpu_time - before.store.cpu_time) / seconds);
  std::fflush(stdout);
}

}  // namespace
}  // namespace framealign::flood

int main(int count, char** arguments) try {
  using namespace framealign::flood;
  if (count < 4) {
    std::fputs("usage: node_flood NODE_CORES tcp|lanes THOUSANDS_OF_FRAMES_IN...\n", stderr);
    return 2;
  }
  const Cores cores = deal_cores(std::stoi(arguments[1]));
  sched_setaffinity(0, sizeof cores.of_peers, &cores.of_peers);
  for (int place = 3; place < count; ++place)
    measure(cores, std::string_view(arguments[2]) == "lanes", static_cast<uint32_t>(std::stoul(arguments[place])));
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
