#include <algorithm>

#include "apps/cli/cluster_options.h"
#include "apps/status/monitor.h"
#include "base/core/name_pattern.h"
#include "platform/access/keys.h"

namespace framealign::cli {
namespace {

constexpr Duration kGlance = 500ms;
constexpr Duration kLongestGop = 30s;

struct OnAirArguments {
  ClusterOptions cluster;
  std::string machine;
  std::vector<std::string> cameras;
};

// Those that have yet to move there.
Result<std::vector<std::string>> choose(const Overview& overview, const OnAirArguments& arguments) {
  if (overview.nodes_answering() == 0) return failure("no node answers");
  std::vector<std::string> chosen;
  for (const std::string& wanted : arguments.cameras.empty() ? std::vector<std::string>{"*"} : arguments.cameras) {
    bool is_known = false;
    for (const StandbyStatus& pair : overview.standbys) {
      if (!selects(wanted, pair.camera)) continue;
      is_known |= pair.on_air == arguments.machine || pair.spare == arguments.machine;
      if (pair.spare != arguments.machine) continue;
      if (!pair.problem.empty()) return failure("{} on {} {}", pair.camera, pair.spare, pair.problem);
      chosen.push_back(pair.camera);
    }
    if (!is_known)
      return failure("{} is not one of two sources of {}", arguments.machine, wanted == "*" ? "any camera" : wanted);
  }
  return chosen;
}

int put_on_air(RealHost& host, Monitor& monitor, const OnAirArguments& arguments) {
  Result<std::vector<std::string>> left = choose(monitor.look_for(kGlance), arguments);
  if (!left) {
    fmt::print("Nothing was changed: {}.\n", left.error());
    return kFailure;
  }
  for (const std::string& camera : *left) monitor.put_on_air({camera, arguments.machine});
  for (const MachineTime limit = host.now() + kLongestGop; !left->empty() && host.now() < limit;) {
    for (const StandbyStatus& pair : monitor.look_for(kGlance).standbys) {
      if (pair.on_air == arguments.machine) std::erase(*left, pair.camera);
    }
  }
  if (!left->empty()) {
    fmt::print("Not yet on air from {}: {}. Each moves at its next keyframe there.\n", arguments.machine,
               some_of(*left));
    return kFailure;
  }
  fmt::print("On air from {}.\n", arguments.machine);
  return kSuccess;
}

Result<int> run_on_air(const OnAirArguments& arguments) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  if (const auto key = Key::load(setup->host.key_file); key && !key->grant.identity.may(Action::administer))
    return failure("that takes an admin's key");
  return RealHost::create(setup->host).map([&](const std::unique_ptr<RealHost>& host) {
    Monitor monitor(*host, setup->nodes);
    return put_on_air(*host, monitor, arguments);
  });
}

Run configure_on_air(CLI::App& app) {
  auto arguments = std::make_shared<OnAirArguments>();
  app.add_option("machine", arguments->machine, "Whose encoders are to go on air")->required();
  add_names(app, "cameras", arguments->cameras, "Names or patterns. Default: all that stand by on that machine");
  arguments->cluster.add_to(app, Role::admin);
  app.footer("Each camera moves at that encoder's next keyframe, with no break. Its other source then stands by.");
  return [arguments] { return run_on_air(*arguments); };
}

const Subcommand kOnAir("on-air", "Choose which of a camera's two sources is on air", configure_on_air);

}  // namespace
}  // namespace framealign::cli
