#include <csignal>

#include "apps/cli/cluster_options.h"
#include "apps/settings/networks.h"
#include "apps/show/node_source.h"
#include "apps/show/show_option.h"
#include "apps/status/model/capacity.h"
#include "apps/status/status_server.h"
#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/access/founding_permit.h"
#include "platform/access/keys.h"
#include "platform/io/heap_warmer.h"

namespace framealign::cli {
namespace {

struct NodeArguments {
  ClusterOptions cluster;
  std::string name;
  std::string rack;
  std::string show;
  std::string listen;
  std::string advertise;
  std::string second_address;
  std::string data;
  std::string status;
  double ring_gb = 0;
  bool adopt_ring = false;
  bool arbiter = false;

  Result<NodeSetup> apply_to(Settings settings) const {
    NodeSettings& node = settings.node;
    if (!name.empty()) node.name = name;
    if (!rack.empty()) node.rack = rack;
    if (!data.empty()) node.data = data;
    node.is_arbiter |= arbiter;
    if (ring_gb > 0) node.ring_gb = ring_gb;
    const auto set = [](std::optional<Address>& address, const std::string& text) -> Result<> {
      if (text.empty()) return {};
      return parse_network_address(text).map([&](const Address& parsed) { address = parsed; });
    };
    return set(node.listen, listen)
        .and_then([&] { return set(node.advertise, advertise); })
        .and_then([&] { return set(node.second_address, second_address); })
        .and_then([&] { return status.empty() ? Result<>() : set_status_address(node, status); })
        .and_then([&] { return plan_node(settings); });
  }
};

// Either card may have to carry everything.
uint64_t slower_link_speed(const NodeOptions& node) {
  const uint64_t first = link_speed(node.advertise);
  return node.second_address.host.empty() ? first : std::min(first, link_speed(node.second_address));
}

Capacity capacity_of(const NodeSettings& settings, const NodeSetup& plan) {
  const auto link = static_cast<uint64_t>(settings.link_mbps * 1e6 / 8);
  const auto disk = static_cast<uint64_t>(settings.disk_mb_per_s * 1e6);
  return {link > 0 ? link : slower_link_speed(plan.options), disk > 0 ? disk : disk_speed(plan.folder)};
}

// A cluster's keys name it, which outlasts any change of nodes. Without keys, it has only its seats to be known by.
Result<uint64_t> cluster_identity(const HostOptions& host, const std::vector<Member>& seats) {
  if (host.key_file.empty()) {
    uint64_t sum = 0;
    for (const Member& seat : seats) sum += hash_of(wire::encode(seat));
    return sum;
  }
  return Key::load(host.key_file).and_then([&](const Key& key) -> Result<uint64_t> {
    if (!key.is_node()) return failure("{} is not a node's key", host.key_file.string());
    return hash_of(key.cluster);
  });
}

// Null without keys, where nothing outlasts the data folder, or if it cannot be opened.
std::unique_ptr<Disk> open_keepsake(RealHost& host, const KeySettings& keys, const std::filesystem::path& key_file,
                                    const std::string& node) {
  if (keys.keepsakes.empty() && key_file.empty()) return nullptr;
  const std::filesystem::path folder = keys.keepsakes.empty() ? key_file.parent_path() / "keepsakes" : keys.keepsakes;
  auto disk = make_private_folder(folder).and_then([&] {
    return host.open_disk(folder / (folder_name_for(node) + ".node"), {.at_first = Disk::kBlockBytes, .readers = 1});
  });
  if (disk) return std::move(*disk);
  host.log(Severity::warning, fmt::format("this node has no keepsake: {}. Let this user write there, or set "
                                          "keys.keepsakes",
                                          disk.error()));
  return nullptr;
}

// Without keys, nothing outlasts the data folders.
bool may_found(const NodeSettings& settings, const std::filesystem::path& key_file) {
  return settings.may_found.value_or(key_file.empty() ||
                                     has_founding_permit(key_file, std::chrono::system_clock::now()));
}

// The settings come first.
show::NodeBlock place_of(RealHost& host, const NodeArguments& arguments, const NodeSetup& plan) {
  const NodeOptions& node = plan.options;
  const std::filesystem::path usual = show::usual_show_file(arguments.cluster.settings_file());
  show::NodeBlock place =
      show::NodeSource{node.name, arguments.show.empty() ? usual : arguments.show.c_str(), plan.folder}.read(host);
  if (!node.rack.empty()) place.rack = node.rack;
  if (!node.second_address.host.empty()) place.second_address = node.second_address.text();
  return place;
}

Result<> take_place(NodeOptions& node, const show::NodeBlock& place) {
  node.rack = place.rack;
  if (place.second_address.empty() || !node.second_address.host.empty()) return {};
  return parse_network_address(place.second_address).and_then([&](const Address& second) {
    return use_second_address(node, second);
  });
}

void reload_rack(RealHost& host, const NodeArguments& arguments, const NodeOptions& running, Node& node) {
  const auto plan =
      arguments.cluster.resolve().and_then([&](const auto& setup) { return arguments.apply_to(setup.settings); });
  if (!plan) return host.log(Severity::warning, fmt::format("{}; this node's rack stays as it was", plan.error()));
  const auto [rack, second_address] = place_of(host, arguments, *plan);
  if (Address::parse(second_address).value_or(Address{}) != running.second_address)
    host.log(Severity::warning, "this node's second_address changes only when it is restarted");
  host.log(Severity::info, rack.empty() ? "this node has no rack" : "this node is in rack " + rack);
  node.move_to_rack(rack);
}

Result<int> serve(RealHost& host, const NodeArguments& arguments, const HostOptions& host_options, Disk& ring,
                  const NodeSetup& plan) {
  std::optional<Result<>> outcome;
  const auto node = Node::start(host, ring, plan.options, [&](const Result<>& result) { outcome = result; });
  if (!node) return tl::unexpected(node.error());
  const auto page = StatusServer::start(host, host_options, plan.options, plan.status, plan.folder);
  if (!page) return tl::unexpected(page.error());
  host.log(Severity::info,
           fmt::format("node {} listens on {} and keeps its files in {}; its status page is {}", plan.options.name,
                       plan.options.listen.text(), plan.folder.string(), (*page)->description()));

  bool draining = false;
  const auto signals = host.watch_signals({SIGTERM, SIGINT, SIGHUP}, [&](int signal) {
    if (signal == SIGHUP) return reload_rack(host, arguments, plan.options, **node);
    if (std::exchange(draining, true)) return void(outcome = failure("stopped before the drain was over"));
    (*node)->drain(Departure::restart);
  });
  // A node has the time only once the cluster has begun. Its key may well be read-only, and the keepsake must then do.
  host.run_until([&] { return outcome || (*node)->cluster_now(); });
  if ((*node)->cluster_now()) std::ignore = withdraw_founding_permit(host_options.key_file);
  host.run_until([&] { return outcome.has_value(); });
  if (!*outcome) host.log(Severity::error, outcome->error());
  return *outcome ? kSuccess : kFailure;
}

Result<int> run_node(const NodeArguments& arguments) {
  auto setup = arguments.cluster.resolve();
  if (!setup) return tl::unexpected(setup.error());
  Result<NodeSetup> plan = arguments.apply_to(setup->settings);
  if (!plan) return tl::unexpected(plan.error());
  if (auto made = make_private_folder(plan->folder); !made) return tl::unexpected(made.error());

  setup->host.revoked_file = plan->folder / "revoked";
  const auto host = RealHost::create(setup->host);
  if (!host) return tl::unexpected(host.error());
  if (auto placed = take_place(plan->options, place_of(**host, arguments, *plan)); !placed)
    return tl::unexpected(placed.error());
  const Result<uint64_t> cluster = cluster_identity(setup->host, plan->options.seats);
  if (!cluster) return tl::unexpected(cluster.error());
  plan->options.ring_owner = {*cluster, arguments.adopt_ring};
  if (setup->host.key_file.empty()) plan->options.ring_owner.known_by_seats = plan->options.seats;
  io::warm_heap_for_ring(plan->ring.at_first);
  const auto ring = (*host)->open_disk(plan->folder / "ring", plan->ring);
  if (!ring) return tl::unexpected(ring.error());
  const auto keepsake = open_keepsake(**host, setup->settings.keys, setup->host.key_file, plan->options.name);
  plan->options.keepsake = keepsake.get();
  plan->options.may_found = may_found(setup->settings.node, setup->host.key_file);
  plan->options.capacity = capacity_of(setup->settings.node, *plan);
  return serve(**host, arguments, setup->host, **ring, *plan);
}

Run configure_node(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  app.add_option("--name", arguments->name, "This node's seat, or a new name to join without one")->type_name("NAME");
  app.add_option("--rack", arguments->rack, "The rack that it stands in. Default: from the settings, or the show file")
      ->type_name("NAME");
  app.add_option("--show", arguments->show, "The show file. Default: show.toml beside the settings")
      ->type_name("FILE")
      ->check(CLI::Validator(CLI::ExistingFile).description(""));
  // A reload that comes before the node has started needs nothing, since the files are yet to be read.
  app.preparse_callback([](size_t /*words*/) { std::signal(SIGHUP, SIG_IGN); });
  app.add_option("--listen", arguments->listen, "Default: its seat's address")->type_name("HOST:PORT");
  app.add_option("--advertise", arguments->advertise, "Where others reach it, if that differs")->type_name("HOST:PORT");
  app.add_option("--second-address", arguments->second_address,
                 "Its address on a second network. Default: from the settings, or the show file")
      ->type_name("HOST:PORT");
  app.add_option("--data", arguments->data, "Where to keep its files, in a subfolder with its name")
      ->type_name("FOLDER");
  app.add_option("--ring-gb", arguments->ring_gb,
                 "The size of its history on disk. Default: it grows to hold 2 minutes")
      ->check(CLI::Range(kMinRingGb, kMaxRingGb).description(""));
  app.add_flag("--adopt-ring", arguments->adopt_ring,
               "Keep a ring that was written with other keys, after a new `init`");
  app.add_flag("--arbiter", arguments->arbiter, "Vote, but store no frames, as at a third place beside two buildings");
  app.add_option("--status", arguments->status, "Where to serve the status page. Default: 1000 ports above --listen")
      ->type_name("HOST:PORT|off");
  arguments->cluster.add_to(app, Role::node);
  app.footer(
      "With no settings it is a cluster of one, on 127.0.0.1:7400. SIGTERM or Ctrl-C hands its work over first; a "
      "second stops it at once. SIGHUP reads its rack again.");
  return [arguments] { return run_node(*arguments); };
}

const Subcommand kNode("node", "Run one node of the cluster: it stores frames and serves them", configure_node);

}  // namespace
}  // namespace framealign::cli
