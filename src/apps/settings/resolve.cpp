#include "apps/settings/resolve.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>

#include "apps/settings/memory.h"
#include "apps/settings/networks.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

constexpr auto kSharedSocketFolder = "/run/framealign";
constexpr uint16_t kStatusPortOffset = 1000;
constexpr unsigned kMegabyteBits = 20;

std::string node_name(const Settings& settings) {
  if (!settings.node.name.empty()) return settings.node.name;
  return settings.seats.size() == 1 ? settings.seats.front().name : machine_name();
}

Result<Address> advertised_address(const Settings& settings, const std::string& name) {
  if (settings.node.advertise) return *settings.node.advertise;
  const auto seat = std::ranges::find(settings.seats, name, &Seat::name);
  if (seat != settings.seats.end()) return seat->address;
  const std::optional<Address>& listen = settings.node.listen;
  if (!listen) {
    std::vector<std::string_view> seats(settings.seats.size());
    std::ranges::transform(settings.seats, seats.begin(), &Seat::name);
    return failure("{} has no seat. Choose one of {} with --name, or give --listen HOST:PORT to join without one", name,
                   fmt::join(seats, ", "));
  }
  if (listen->host == "0.0.0.0" || listen->host == "::") {
    return failure("others cannot reach {} at {}; give --advertise HOST:PORT", name, listen->text());
  }
  return *listen;
}

Result<std::optional<Address>> status_address(const NodeSettings& node, const Address& listen) {
  if (!node.serves_status) return std::nullopt;
  if (node.status) return node.status;
  if (listen.port > UINT16_MAX - kStatusPortOffset) {
    return failure("there is no port {} above {} for the status page; give --status HOST:PORT or --status off",
                   kStatusPortOffset, listen.port);
  }
  return Address{listen.host, static_cast<uint16_t>(listen.port + kStatusPortOffset)};
}

DiskSize ring_size(const Settings& settings, const NodeOptions& node) {
  const auto bytes_of_gb = [](double gb) { return static_cast<uint64_t>(gb * 1e9) >> kMegabyteBits << kMegabyteBits; };
  if (node.is_arbiter) return {kMinRingBytes};
  const std::optional<double> first_gb = settings.node.ring_gb;
  const std::optional<double> most_gb = settings.node.most_ring_gb;
  if (first_gb && !most_gb) return {bytes_of_gb(*first_gb)};
  const uint64_t most = most_gb ? bytes_of_gb(*most_gb) : UINT64_MAX;
  // Seats on this machine most likely use its disk too.
  const auto neighbours = std::ranges::count_if(settings.seats, [&](const Seat& seat) {
    return seat.name != node.name && seat.address.host == node.advertise.host;
  });
  return {first_gb ? bytes_of_gb(*first_gb) : std::min(kFirstRingBytes, most), most,
          static_cast<uint64_t>(neighbours) + 1};
}

BacklogLimit backlog_limit(const AgentSettings& agent) {
  if (!agent.backlog_mb) return {.most = usable_memory_bytes() / 2};
  const size_t bytes = *agent.backlog_mb << kMegabyteBits;
  return {bytes, bytes, bytes};
}

const fs::path& key_file(const KeySettings& keys, Role role) {
  std::error_code ignored;
  switch (role) {
    case Role::node:
      return keys.node;
    case Role::agent:
      return keys.agent;
    case Role::output:
      return keys.output;
    case Role::viewer:
      return fs::exists(keys.viewer, ignored) || !fs::exists(keys.admin, ignored) ? keys.viewer : keys.admin;
    default:
      return keys.admin;
  }
}

std::optional<BuildingLine> building_line_of(const ClockSettings& clock) {
  if (!clock.buildings_round_trip_ms || !clock.buildings_asymmetry_ms) return std::nullopt;
  return BuildingLine{from_ms(*clock.buildings_round_trip_ms), from_ms(*clock.buildings_asymmetry_ms)};
}

std::optional<ReferenceOptions> reference_of(const ClockSettings& clock) {
  if (!clock.reference && !clock.reference_error_ms) return std::nullopt;
  return ReferenceOptions{clock.reference, from_ms(clock.reference_error_ms.value_or(0))};
}

}  // namespace

std::string machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

fs::path state_folder() {
  if (const char* given_by_systemd = std::getenv("STATE_DIRECTORY")) return given_by_systemd;
  if (const char* state = std::getenv("XDG_STATE_HOME")) return fs::path(state) / "framealign";
  const char* home = std::getenv("HOME");
  return fs::path(home != nullptr ? home : ".") / ".local/state/framealign";
}

std::string folder_name_for(std::string_view name) {
  std::string folder;
  for (const unsigned char byte : name) {
    const bool plain = (byte != '/' && byte != '%') && (byte != '.' || !folder.empty());
    folder += plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return folder;
}

Result<NodeSetup> plan_node(const Settings& settings) {
  const NodeSettings& node = settings.node;
  NodeSetup plan;
  NodeOptions& options = plan.options;
  options.name = node_name(settings);
  const auto advertise = check_name(options.name).and_then([&] { return advertised_address(settings, options.name); });
  if (!advertise) return tl::unexpected(advertise.error());
  options.advertise = *advertise;
  options.listen = node.listen.value_or(*advertise);
  options.rack = node.rack;
  std::optional<Address> second = node.second_address;
  for (const Seat& seat : settings.seats) {
    options.seats.push_back({.name = seat.name,
                             .address = seat.address,
                             .rack = seat.rack,
                             .second_address = seat.second_address.value_or(Address{})});
    if (seat.name == options.name && node.rack.empty()) options.rack = seat.rack;
    if (seat.name == options.name && !second) second = seat.second_address;
  }
  if (auto used = second ? use_second_address(options, *second) : Result<>(); !used)
    return tl::unexpected(used.error());
  options.when_full = node.refuses_when_full ? WhenFull::refuse : WhenFull::overwrite;
  options.is_arbiter = node.is_arbiter;
  options.memory_bytes = node.memory_mb ? *node.memory_mb << kMegabyteBits : usable_memory_bytes() / 2;
  options.reference = reference_of(settings.clock);
  options.building_line = building_line_of(settings.clock);
  options.probe_dscp = settings.clock.probe_dscp;
  if (const auto declared = settings.clock.declared_asymmetry_ms) options.declared_asymmetry = from_ms(*declared);
  if (const auto idle = settings.clock.declared_round_trip_ms) options.declared_round_trip = from_ms(*idle);

  plan.folder = (node.data.empty() ? state_folder() : node.data) / folder_name_for(options.name);
  plan.ring = ring_size(settings, options);
  return status_address(node, options.listen).map([&](const std::optional<Address>& status) {
    plan.status = status;
    return plan;
  });
}

AgentOptions agent_options(const Settings& settings) {
  AgentOptions options{.name = settings.agent.name.empty() ? machine_name() : settings.agent.name,
                       .nodes = node_addresses(settings),
                       .encoders = agent_socket(settings),
                       .backlog = backlog_limit(settings.agent)};
  options.standby_for = settings.agent.standby_for;
  if (const auto declared = settings.clock.declared_asymmetry_ms) options.clock.declared_asymmetry = from_ms(*declared);
  if (const auto idle = settings.clock.declared_round_trip_ms) options.clock.declared_round_trip = from_ms(*idle);
  options.clock.reference = reference_of(settings.clock);
  options.clock.building_line = building_line_of(settings.clock);
  options.ntp = settings.agent.ntp;
  options.clock.probes = {.bind = {settings.clock.probe_from, 0}, .dscp = settings.clock.probe_dscp};
  return options;
}

// Agents that share a machine have sockets of their own, and may share a name.
fs::path agent_spool(const Settings& settings, const std::string& name) {
  const fs::path folder = settings.agent.data.empty() ? state_folder() : settings.agent.data;
  if (settings.agent.socket.empty()) return folder / (folder_name_for(name) + ".spool");
  const uint64_t socket = hash_of(bytes_of(fs::absolute(settings.agent.socket).lexically_normal().string()));
  return folder / fmt::format("{}.{:08x}.spool", folder_name_for(name), static_cast<uint32_t>(socket));
}

fs::path router_routes(const std::string& name, uint16_t port) {
  return state_folder() / fmt::format("{}.{}.routes", folder_name_for(name), port);
}

Address agent_socket(const Settings& settings) {
  if (!settings.agent.socket.empty()) return {settings.agent.socket.string()};
  const fs::path folder = access(kSharedSocketFolder, X_OK) == 0 ? kSharedSocketFolder : state_folder();
  return {(folder / "agent.sock").string()};
}

Address gateway_address(const Settings& settings) {
  return settings.gateway.listen.value_or(Address{fs::path(agent_socket({}).host).replace_filename("gateway.sock")});
}

std::vector<Address> node_addresses(const Settings& settings) {
  std::vector<Address> addresses;
  for (const Seat& seat : settings.seats) {
    addresses.push_back(seat.address);
    if (seat.second_address) addresses.push_back(*seat.second_address);
  }
  return addresses;
}

HostOptions host_options(const Settings& settings, Role role) {
  HostOptions options = HostOptions::tuned_for(role);
  options.key_file = key_file(settings.keys, role);
  options.revoked_folder = settings.keys.revoked;
  options.encrypt = settings.keys.encrypt;
  return options;
}

}  // namespace framealign
