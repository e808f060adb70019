// The subcommands that look at a running show: status, dismiss and check.
#include <algorithm>
#include <set>

#include "apps/cli/founding.h"
#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/revocation_check.h"
#include "apps/status/monitor.h"
#include "apps/status/render/render.h"
#include "apps/web/password.h"

namespace framealign::cli {
namespace {

constexpr Duration kGlance = 500ms;  // two looks, which is enough for rates
constexpr Duration kCloseLook = 3s;

Result<int> with_monitor(const ClusterOptions& cluster, const std::function<int(Monitor&, const Overview&)>& use) {
  const auto setup = cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  return RealHost::create(setup->host).map([&](const std::unique_ptr<RealHost>& host) {
    Monitor monitor(*host, setup->nodes);
    const Overview overview = monitor.look_for(kGlance);
    note_whether_begun(*setup, overview);
    return use(monitor, overview);
  });
}

struct StatusArguments {
  ClusterOptions cluster;
  bool json = false;
  bool all = false;
  bool history = false;
  bool password = false;
};

Result<int> print_password(const ClusterOptions::Resolved& setup) {
  if (setup.host.key_file.empty()) return failure("there is no key, so the page is on loopback and needs no password");
  return Key::load(setup.host.key_file).and_then([](const Key& key) -> Result<int> {
    if (!key.grant.identity.may(Action::view_status)) return failure("that takes a viewer's or an admin's key");
    fmt::print("{}\n", page_password(key));
    return kSuccess;
  });
}

Result<int> run_status(const StatusArguments& arguments) {
  if (arguments.password) return arguments.cluster.resolve().and_then(print_password);
  return with_monitor(arguments.cluster, [&](Monitor& /*monitor*/, const Overview& overview) {
    if (arguments.json) {
      fmt::print("{}\n", render_json(overview));
    } else if (arguments.history && overview.nodes_answering() > 0) {
      fmt::print("{}", render_history(overview, SIZE_MAX));
    } else {
      fmt::print("{}", render_text(overview, arguments.all));
    }
    return overview.nodes_answering() > 0 ? kSuccess : kFailure;
  });
}

Run configure_status(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  app.add_flag("--json", arguments->json, "Print everything, as JSON");
  app.add_flag("--all", arguments->all, "List every row, not only the worst of each table");
  app.add_flag("--history", arguments->history,
               "List only what has happened: when, for how long, and to which outputs");
  app.add_flag("--password", arguments->password, "Print this key's password for the status page and metrics");
  arguments->cluster.add_to(app, Role::viewer);
  app.footer("It exits 1 if no node answers.");
  return [arguments] { return run_status(*arguments); };
}

const Subcommand kStatus("status", "Show cameras, clocks, nodes and outputs, and what is wrong", configure_status);

// Naming a machine dismisses its cameras too.
std::set<std::string> to_dismiss(const Overview& overview, const std::string& name) {
  std::set<std::string> names;
  for (const Problem& problem : overview.problems) {
    if (name.empty()) names.insert(problem.dismiss.begin(), problem.dismiss.end());
    if (std::ranges::count(problem.dismiss, name) > 0) names.insert(name);
  }
  const auto is_missing = [&](const MachineStatus& machine) { return machine.vanished && machine.name == name; };
  if (std::ranges::none_of(overview.machines, is_missing)) return names;
  for (const CameraStatus& camera : overview.cameras) {
    if (camera.machine == name && camera.closed) names.insert(camera.name);
  }
  return names;
}

int dismiss(Monitor& monitor, const Overview& before, const std::vector<std::string>& asked) {
  if (before.nodes_answering() == 0) {
    fmt::print("{}", render_text(before, false));
    return kFailure;
  }
  std::set<std::string> names = asked.empty() ? to_dismiss(before, {}) : std::set<std::string>();
  for (const std::string& name : asked) {
    std::set<std::string> found = to_dismiss(before, name);
    if (found.empty()) {
      fmt::print("There is no problem with {} that can be dismissed, so nothing was.\n", name);
      return kFailure;
    }
    names.merge(found);
  }
  monitor.dismiss({names.begin(), names.end()});
  const Overview after = monitor.look();
  const auto is_done = [&](const std::string& name) {
    return after.is_dismissed(name, after.time_of_day - before.time_of_day + 1s);
  };
  if (!std::ranges::all_of(names, is_done)) {
    fmt::print("No node took the dismissal. It needs an admin's key.\n");
    return kFailure;
  }
  fmt::print("Dismissed: {}.\n", names.empty() ? "nothing" : some_of({names.begin(), names.end()}));
  return kSuccess;
}

Run configure_dismiss(CLI::App& app) {
  auto cluster = std::make_shared<ClusterOptions>();
  auto names = std::make_shared<std::vector<std::string>>();
  auto* which = app.add_option_group("Which");
  which->require_option(1);
  add_names(*which, "names", *names, "Machines, cameras or outputs");
  which->add_flag("--all")->description("Everything that is missing now");
  cluster->add_to(app, Role::admin);
  app.footer("The list of events still has it. One that comes back and goes missing again is a new problem.");
  return [cluster, names] {
    return with_monitor(*cluster,
                        [&](Monitor& monitor, const Overview& before) { return dismiss(monitor, before, *names); });
  };
}

const Subcommand kDismiss("dismiss", "Accept that a machine, camera or output is missing", configure_dismiss);

struct CheckArguments {
  ClusterOptions cluster;
  size_t cameras = PreshowOptions().cameras;
  double minutes = to_seconds(PreshowOptions().history) / 60;
};

Result<int> check(const ClusterOptions::Resolved& setup, const CheckArguments& arguments) {
  const auto host = RealHost::create(setup.host);
  if (!host) return tl::unexpected(host.error());
  const Overview overview = Monitor(**host, setup.nodes).look_for(kCloseLook);
  note_whether_begun(setup, overview);
  std::vector<Finding> findings = check_preshow(overview, {from_seconds(arguments.minutes * 60), arguments.cameras});
  if (!setup.host.key_file.empty() && overview.nodes_answering() > 0) {
    findings.push_back(check_revocations(**host, overview, setup.settings.keys.admin.parent_path()));
  }
  bool fit = true;
  for (const Finding& finding : findings) {
    const std::string_view passed = finding.warnings.empty() ? "ok" : "warn";
    fmt::print("{:6}{:17}{}\n", finding.reasons.empty() ? passed : "FAIL", finding.topic, finding.summary);
    for (const std::string& reason : finding.reasons) fmt::print("        {}\n", reason);
    for (const std::string& warning : finding.warnings) fmt::print("        {}\n", warning);
    fit = fit && finding.reasons.empty();
  }
  fmt::print("\n{}\n", fit ? "Ready for the show." : "Not ready for the show.");
  return fit ? kSuccess : kFailure;
}

Run configure_check(CLI::App& app) {
  auto arguments = std::make_shared<CheckArguments>();
  app.add_option("--cameras", arguments->cameras, "How many cameras should be on air")->type_name("N");
  app.add_option("--history", arguments->minutes, "How much history the show needs with one node down")
      ->type_name("MINUTES")
      ->capture_default_str()
      ->check(CLI::Range(0.0, kLongestSeconds / 60).description(""));
  arguments->cluster.add_to(app, Role::viewer);
  app.footer("Run it with every encoder and output connected. It exits 1, with the reasons, if anything is unfit.");
  return [arguments] {
    return arguments->cluster.resolve().and_then([&](const auto& setup) { return check(setup, *arguments); });
  };
}

const Subcommand kCheck("check",
                        "Test before a show: clocks, anchors, paths, headroom, history, racks, and one node down",
                        configure_check);

}  // namespace
}  // namespace framealign::cli
