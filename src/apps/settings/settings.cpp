#include "apps/settings/settings.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/toml_reader/table_reader.h"

namespace framealign {
namespace {

namespace fs = std::filesystem;

constexpr auto kMachineSettings = "/etc/framealign/framealign.toml";
constexpr std::array<std::string_view, 4> kLogLevels{"debug", "info", "warning", "error"};
constexpr int64_t kMaxMegabytes = int64_t{1} << 24;
constexpr double kMaxRate = 1e7;

Result<std::string> parse_name(const std::string& text) {
  return check_name(text).map([&] { return text; });
}

Result<std::string> parse_optional_name(const std::string& text) { return text.empty() ? text : parse_name(text); }

Result<std::optional<Address>> parse_optional_address(std::string_view text) {
  if (text.empty()) return std::nullopt;
  return parse_network_address(text);
}

Result<RelayAddress> parse_relay_address(std::string_view text) {
  const size_t plus = text.find('+');
  const Result<Address> first = parse_network_address(text.substr(0, plus));
  if (!first) return tl::unexpected(first.error());
  if (plus == std::string_view::npos) return RelayAddress{*first};
  const Result<Address> second = parse_network_address(text.substr(plus + 1));
  if (!second) return tl::unexpected(second.error());
  return check_second_address({.address = *first, .second_address = *second}, {}).map([&] {
    return RelayAddress{*first, *second};
  });
}

class SettingsReader {
 public:
  explicit SettingsReader(fs::path folder) : folder_(std::move(folder)) {}

  void read(TableReader& top, Settings& settings) const {
    top.read_choice("log_level", settings.log_level, kLogLevels);
    if (top.has("seats")) settings.seats = read_seats(top);
    top.table("keys", [&](TableReader& table) { read(table, settings.keys); });
    top.table("node", [&](TableReader& table) { read(table, settings.node); });
    top.table("agent", [&](TableReader& table) { read(table, settings.agent); });
    top.table("gateway", [&](TableReader& table) { read(table, settings.gateway); });
    top.table("site", [&](TableReader& table) { read(table, settings.site); });
    top.table("clock", [&](TableReader& table) {
      read(table, settings.clock);
      const auto has_two = [](const Seat& seat) { return seat.second_address.has_value(); };
      if (!settings.clock.probe_from.empty() && std::ranges::any_of(settings.seats, has_two))
        table.reject("probe_from", "would tie the clock to one network, and the seats have two; delete this line");
    });
  }

 private:
  static std::vector<Seat> read_seats(TableReader& top) {
    std::vector<Seat> seats;
    top.tables("seats", [&](TableReader& table) {
      Seat seat;
      table.require("name");
      table.require("address");
      table.read_parsed("name", seat.name, parse_name);
      table.read_parsed("address", seat.address, parse_network_address);
      table.read_parsed("rack", seat.rack, parse_optional_name);
      table.read_parsed("second_address", seat.second_address, parse_optional_address);
      if (const Result<> apart = check_second_address(seat, seats); !apart)
        table.reject(seat.second_address ? "second_address" : "address", apart.error());
      for (const Seat& other : seats) {
        if (other.name == seat.name) table.reject("name", "another seat has this name");
        if (other.address == seat.address) table.reject("address", "another seat has this address");
      }
      seats.push_back(std::move(seat));
    });
    if (seats.size() != 1 && seats.size() != 3 && seats.size() != 5) {
      top.reject("seats", fmt::format("a cluster has 1, 3 or 5 seats, not {}; more nodes need no seat", seats.size()));
    }
    std::ranges::sort(seats, {}, &Seat::name);
    return seats;
  }

  void read(TableReader& table, KeySettings& keys) const {
    read_path(table, "node", keys.node);
    read_path(table, "agent", keys.agent);
    read_path(table, "output", keys.output);
    read_path(table, "viewer", keys.viewer);
    read_path(table, "admin", keys.admin);
    read_path(table, "revoked", keys.revoked);
    read_path(table, "keepsakes", keys.keepsakes);
    table.read("encrypt", keys.encrypt);
  }

  void read(TableReader& table, NodeSettings& node) const {
    table.read_parsed("name", node.name, parse_optional_name);
    table.read_parsed("rack", node.rack, parse_optional_name);
    table.read_parsed("listen", node.listen, parse_optional_address);
    table.read_parsed("advertise", node.advertise, parse_optional_address);
    table.read_parsed("second_address", node.second_address, parse_optional_address);
    read_path(table, "data", node.data);
    table.read("ring_gb", node.ring_gb, kMinRingGb, kMaxRingGb);
    table.read_choice("when_full", node.refuses_when_full, std::array<std::string_view, 2>{"overwrite", "refuse"});
    table.read("most_ring_gb", node.most_ring_gb, node.ring_gb.value_or(kMinRingGb), kMaxRingGb);
    table.read("memory_mb", node.memory_mb, 64, kMaxMegabytes);
    std::string status;
    table.read("status", status);
    if (auto set = set_status_address(node, status); !set) table.reject("status", set.error());
    table.read("may_found", node.may_found);
    table.read("arbiter", node.is_arbiter);
    table.read("link_mbps", node.link_mbps, 0, kMaxRate);
    table.read("disk_mb_per_s", node.disk_mb_per_s, 0, kMaxRate);
  }

  void read(TableReader& table, AgentSettings& agent) const {
    table.read_parsed("name", agent.name, parse_optional_name);
    read_path(table, "socket", agent.socket);
    read_path(table, "data", agent.data);
    table.read("backlog_mb", agent.backlog_mb, 32, kMaxMegabytes);
    table.read("finish_s", agent.finish_s, 0, 86400);
    table.read_parsed("ntp", agent.ntp, parse_optional_address);
    table.read("standby_for", agent.standby_for);
    for (const std::string& camera : agent.standby_for) {
      if (auto valid = check_name(camera); !valid) table.reject("standby_for", valid.error());
    }
  }

  static void read(TableReader& table, SiteSettings& site) {
    std::vector<std::string> relays;
    table.read("relays", relays);
    for (const std::string& text : relays) {
      const Result<RelayAddress> address = parse_relay_address(text);
      if (!address) return table.reject("relays", address.error());
      site.relays.push_back(*address);
    }
    if (site.relays.size() > 2) table.reject("relays", "a site has one relay, or a pair");
    if (site.relays.size() != 2) return;
    const Member one = site.relays[0].as_member();
    const Member other = site.relays[1].as_member();
    if (one.is_at(other.address) || one.is_at(other.address_on(1)))
      table.reject("relays", "the two of a pair need different addresses");
  }

  static void read(TableReader& table, ClockSettings& clock) {
    table.read("declared_asymmetry_ms", clock.declared_asymmetry_ms, 0.0, 1000.0);
    table.read("declared_round_trip_ms", clock.declared_round_trip_ms, 0.0, 5000.0);
    table.retire("trust_quiet_paths", "is gone, since trusting a quiet path certified wrong times; delete this line");
    table.read("probe_dscp", clock.probe_dscp, 0, 63);
    table.read("probe_from", clock.probe_from);
    table.read_parsed("reference", clock.reference, parse_optional_address);
    table.read("reference_error_ms", clock.reference_error_ms, 0.0, 1000.0);
    table.read("buildings_round_trip_ms", clock.buildings_round_trip_ms, 0.0, 100.0);
    table.read("buildings_asymmetry_ms", clock.buildings_asymmetry_ms, 0.0, 100.0);
    if (clock.buildings_round_trip_ms.has_value() != clock.buildings_asymmetry_ms.has_value())
      table.reject(clock.buildings_round_trip_ms ? "buildings_round_trip_ms" : "buildings_asymmetry_ms",
                   "a line between buildings needs both its round trip and its asymmetry");
    if (clock.buildings_round_trip_ms && (clock.reference || clock.reference_error_ms))
      table.reject("buildings_round_trip_ms", "is of no use beside an outside reference; delete one of them");
    if (clock.declared_asymmetry_ms && (clock.reference || clock.reference_error_ms))
      table.reject("declared_asymmetry_ms", "an outside reference measures that, so leave out one or the other");
  }

  void read(TableReader& table, GatewaySettings& gateway) const {
    table.read_parsed("name", gateway.name, parse_optional_name);
    table.read_parsed("listen", gateway.listen, [this](const std::string& text) -> Result<std::optional<Address>> {
      if (text.empty()) return std::nullopt;
      return Address::parse(text).map([this](const Address& address) {
        return std::optional(address.is_local_socket() ? Address{(folder_ / address.host).string()} : address);
      });
    });
  }

  void read_path(TableReader& table, std::string_view key, fs::path& path) const {
    std::string text;
    table.read(key, text);
    if (text.starts_with('~')) table.reject(key, "\"~\" is not expanded here; write the whole path");
    if (!text.empty()) path = folder_ / text;
  }

  fs::path folder_;
};

}  // namespace

Result<Settings> read_settings(const fs::path& file) {
  Settings settings;
  const SettingsReader reader(file.parent_path());
  return read_toml_file(file, [&](TableReader& top) { reader.read(top, settings); }).map([&] { return settings; });
}

fs::path settings_file(const fs::path& file) {
  if (!file.empty()) return file;
  if (const char* named = std::getenv("FRAMEALIGN_SETTINGS"); named != nullptr && *named != '\0') return named;
  std::error_code error;
  return fs::exists(kMachineSettings, error) || error ? kMachineSettings : "";
}

Result<Settings> find_settings(const fs::path& file) {
  const fs::path found = settings_file(file);
  return found.empty() ? Settings{} : read_settings(found);
}

Result<Address> parse_network_address(std::string_view text) {
  if (text.find_first_of(",; \t") != std::string_view::npos)
    return failure("\"{}\" is not HOST:PORT; give just one address, with no spaces", text);
  Result<Address> address = Address::parse(text);
  if (address && !address->is_local_socket() && address->host.find('/') == std::string::npos) return address;
  return failure("\"{}\" is not HOST:PORT with a port from 1 to 65535", text);
}

Result<> check_second_address(const Seat& seat, const std::vector<Seat>& others) {
  const auto is_second_host_of = [](const Seat& first, const Seat& second) {
    return second.second_address && second.second_address->host == first.address.host;
  };
  if (is_second_host_of(seat, seat))
    return failure("{} and {} are on one network; a second address must be on another", seat.address.text(),
                   seat.second_address->text());
  for (const Seat& other : others) {
    if (seat.second_address && seat.second_address == other.second_address)
      return failure("another seat has this address");
    if (is_second_host_of(seat, other) || is_second_host_of(other, seat))
      return failure("one host is on the first network for one of {} and {}, and on the second for the other",
                     other.name, seat.name);
  }
  return {};
}

Result<> set_status_address(NodeSettings& node, std::string_view text) {
  node.serves_status = text != "off";
  if (!node.serves_status) return {};
  return parse_optional_address(text).map([&](const std::optional<Address>& address) { node.status = address; });
}

}  // namespace framealign
