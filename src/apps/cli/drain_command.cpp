// An admin's orders to one node: drain and promote.
#include <algorithm>

#include "apps/cli/founding.h"
#include "apps/status/monitor.h"
#include "apps/status/survey/control_link.h"
#include "apps/status/survey/order.h"
#include "apps/status/survey/printable.h"

namespace framealign::cli {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr Duration kReportInterval = 1s;
constexpr Duration kElectionWithin = 15s;

struct OrderArguments {
  ClusterOptions cluster;
  std::string node;
  bool force = false;
};

const NodeStatus* find_running(const Overview& overview, const std::string& name) {
  const auto found = std::ranges::find(overview.nodes, name, &NodeStatus::name);
  return found != overview.nodes.end() && found->state != NodeState::down ? &*found : nullptr;
}

// For a moment after the others die, a node still counts on them, and refuses.
Result<> insist_on_promotion(RealHost& host, const Address& node) {
  const MachineTime deadline = host.now() + kOrderIsAnsweredWithin;
  Result<> accepted = give_order(host, node, CommandKind::promote);
  while (!accepted && host.now() < deadline) {
    host.run_until(host.now() + kRetryInterval);
    accepted = give_order(host, node, CommandKind::promote);
  }
  return accepted;
}

// The node cannot tell whether the others are off or only cut off from it, but from here they may be in sight.
Result<> check_needs_promotion(const Overview& overview, const std::string& name) {
  constexpr std::string_view kAdvice = "a promotion would cut the show in two; mend the network, or give --force";
  if (overview.conductor == name) return {};
  if (!overview.conductor.empty()) return failure("node {} is conducting, so {}", overview.conductor, kAdvice);
  if (overview.majority_can_vote() && !overview.awaits_founding())
    return failure("a majority of the seats answers, so {}", kAdvice);
  return {};
}

// One that the node is catching up with.
std::optional<std::string> absent_witness(const Overview& overview, const std::string& name) {
  const NodeStatus* node = find_running(overview, name);
  if (node == nullptr) return std::nullopt;
  for (const std::string& awaited : node->store.catching_up_with) {
    if (find_running(overview, awaited) == nullptr) return awaited;
  }
  return std::nullopt;
}

// Its seat passes to a node that has none, and otherwise still counts.
bool leaves_a_majority(const Overview& overview, const std::string& name) {
  size_t votes = 0;
  size_t heirs = 0;
  size_t leaving = 1;
  for (const NodeStatus& node : overview.nodes) {
    if (node.name == name && !node.seat) return true;
    leaving += node.name != name && node.seat && node.state == NodeState::draining ? 1 : 0;
    if (node.name == name || node.state == NodeState::down || node.state == NodeState::draining) continue;
    ++(node.seat ? votes : heirs);
  }
  return 2 * (votes + std::min(heirs, leaving)) > overview.seats();
}

// Draining could never end, for want of a place for the second copies.
Result<> check_can_leave(const Overview& overview, const std::string& name) {
  if (const auto absent = absent_witness(overview, name))
    return failure("node {} is down, and may hold the only copies of some frames; start it first", *absent);
  const auto others = std::ranges::count_if(
      overview.nodes, [&](const NodeStatus& node) { return node.name != name && node.takes_frames(); });
  if (others >= 2) return {};
  return failure("two other nodes must be up to take over its copies; to stop it for a while, send it SIGTERM");
}

Result<> check_may_drain(const Overview& overview, const std::string& name) {
  return check_can_leave(overview, name).and_then([&]() -> Result<> {
    if (leaves_a_majority(overview, name)) return {};
    return failure("no majority of the seats would be left, and the show would go dark; add a node to take its seat");
  });
}

// Off the member list, it still counts its copies once more, and only then exits.
void await_exit(RealHost& host, const Address& node) {
  bool answers = true;
  ControlLink link(host, node, {.closed = [&](const std::string& /*reason*/) { answers = false; }});
  const Ticker asking(host, kRetryInterval, [&] { link.send(Heartbeat{}); });
  host.run_until([&] { return !answers; });
}

std::string_view awaited_by(const Overview& overview, const std::string& name) {
  if (absent_witness(overview, name)) return "the nodes that it waits for are";
  return check_can_leave(overview, name) ? "enough other nodes for a majority are" : "two other nodes are";
}

// What the draining node says of itself.
class DrainWatch {
 public:
  DrainWatch(RealHost& host, const Address& node)
      : link_(host, node,
              {.report = [this](NodeReport& report) { note(report); }, .closed = [](const std::string& /*reason*/) {}}),
        asking_(host, kReportInterval, [this] { link_.send(StatusRequest{}); }) {}

  bool was_called_off() const { return was_called_off_; }
  std::optional<std::string> hold_in_the_way() const {
    return raw_now() - had_room_at_ > kElectionWithin ? hold_ : std::nullopt;
  }

 private:
  void note(NodeReport& report) {
    make_printable(report);
    was_called_off_ = !report.draining;
    const auto hold = std::ranges::find_if(report.holds, &HoldStanding::lacks_room_for_copies);
    hold_ = hold != report.holds.end() ? std::optional(hold->name) : std::nullopt;
    if (!hold_) had_room_at_ = raw_now();
  }

  bool was_called_off_ = false;
  std::optional<std::string> hold_;
  Duration had_room_at_ = raw_now();
  ControlLink link_;
  Ticker asking_;
};

int await_departure(RealHost& host, Monitor& monitor, const NodeStatus& node) {
  const std::string& name = node.name;
  fmt::print(stderr, "{} is handing over its work and its history\n", name);
  Duration last_seen = raw_now();
  Duration could_leave_at = raw_now();
  DrainWatch watch(host, node.address);  // NOLINT(misc-const-correctness): its link changes it
  while (raw_now() - last_seen < kElectionWithin) {
    const Overview overview = monitor.look();
    if (std::ranges::count(overview.nodes, name, &NodeStatus::name) == 0) {
      await_exit(host, node.address_to_call());
      fmt::print("{} has left\n", name);
      return kSuccess;
    }
    if (watch.was_called_off()) {
      fmt::print("{} has restarted, which called off its drain; keep its disk, and run `drain` again\n", name);
      return kFailure;
    }
    if (const auto hold = watch.hold_in_the_way()) {
      fmt::print(
          "{0} cannot leave, and is still draining: what recording {1} lacks leaves the other nodes no room for its "
          "copies. "
          "Keep its disk, and run that recorder, add a node with room, or give it up with `finish --without {1}`\n",
          name, *hold);
      return kFailure;
    }
    if (find_running(overview, name) != nullptr) last_seen = raw_now();
    if (check_may_drain(overview, name)) could_leave_at = raw_now();
    if (raw_now() - could_leave_at > kElectionWithin) {
      fmt::print(
          "{} cannot leave until {} up, and is still draining; keep its disk, and start another node, or restart it "
          "to call this off\n",
          name, awaited_by(overview, name));
      return kFailure;
    }
  }
  fmt::print("{} went silent before it had left; keep its disk, and see `framealign status`\n", name);
  return kFailure;
}

int await_promotion(Monitor& monitor, const std::string& name) {
  const Duration deadline = raw_now() + kElectionWithin;
  bool leads = false;
  while (!leads && raw_now() < deadline) leads = monitor.look().conductor == name;
  fmt::print("{} {}\n", name, leads ? "is the conductor" : "has not become the conductor; see its log");
  return leads ? kSuccess : kFailure;
}

Result<int> run_order(const OrderArguments& arguments, CommandKind kind) {
  const auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  Monitor monitor(**host, setup->nodes);
  const Overview overview = monitor.look();
  note_whether_begun(*setup, overview);
  if (overview.nodes_answering() == 0) return failure("no node answers: {}", overview.nodes.front().error);
  const NodeStatus* node = find_running(overview, arguments.node);
  if (node == nullptr) return failure("no running node is named {}; `framealign status` lists them", arguments.node);

  const bool drains = kind == CommandKind::drain;
  const auto order_drain = [&] { return give_order(**host, node->address_to_call(), CommandKind::drain); };
  const auto order_promotion = [&] { return insist_on_promotion(**host, node->address_to_call()); };
  const Result<> advisable =
      drains ? check_may_drain(overview, node->name) : check_needs_promotion(overview, node->name);
  const Result<> allowed = arguments.force ? Result<>() : advisable;
  const Result<> accepted = drains ? allowed.and_then(order_drain) : allowed.and_then(order_promotion);
  if (!accepted) return failure("{}: {}", node->name, accepted.error());
  return drains ? await_departure(**host, monitor, *node) : await_promotion(monitor, node->name);
}

Run configure_order(CLI::App& app, CommandKind kind, const std::string& footer) {
  auto arguments = std::make_shared<OrderArguments>();
  app.add_option("node", arguments->node, "The node's name")->type_name("NAME")->required();
  if (kind == CommandKind::promote) {
    app.add_flag("--force", arguments->force, "Go ahead though a conductor or a majority of the seats answers");
  }
  arguments->cluster.add_to(app, Role::admin);
  app.footer(footer);
  return [arguments, kind] { return run_order(*arguments, kind); };
}

Run configure_drain(CLI::App& app) {
  return configure_order(app, CommandKind::drain, "To restart a node instead, send it SIGTERM, as systemctl does.");
}

const Subcommand kDrain("drain", "Retire a node for good, once its history has two copies elsewhere", configure_drain);

Run configure_promote(CLI::App& app) {
  return configure_order(app, CommandKind::promote, "First make sure that the other seats are off, not just cut off.");
}

const Subcommand kPromote("promote", "Make a survivor the conductor, when most seats are gone", configure_promote);

}  // namespace
}  // namespace framealign::cli
