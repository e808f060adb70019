#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "cluster/links/relay_address.h"
#include "time/clock/cluster_clock.h"

// packaging/framealign.toml explains each of these.
namespace framealign {

struct Seat {
  std::string name;
  Address address;
  std::string rack;
  std::optional<Address> second_address;
  bool operator==(const Seat&) const = default;
};

struct KeySettings {
  std::filesystem::path node;
  std::filesystem::path agent;
  std::filesystem::path output;
  std::filesystem::path viewer;
  std::filesystem::path admin;
  std::filesystem::path revoked;
  std::filesystem::path keepsakes;
  bool encrypt = true;
  bool operator==(const KeySettings&) const = default;
};

struct NodeSettings {
  std::string name;
  std::string rack;
  std::optional<Address> listen;
  std::optional<Address> advertise;
  std::optional<Address> second_address;
  std::filesystem::path data;
  std::optional<double> ring_gb;
  std::optional<double> most_ring_gb;
  bool refuses_when_full = false;
  std::optional<size_t> memory_mb;
  bool serves_status = true;
  std::optional<Address> status;
  double link_mbps = 0;
  double disk_mb_per_s = 0;
  std::optional<bool> may_found;
  bool is_arbiter = false;
  bool operator==(const NodeSettings&) const = default;
};

struct AgentSettings {
  std::string name;
  std::filesystem::path socket;
  std::filesystem::path data;
  std::optional<size_t> backlog_mb;
  std::optional<double> finish_s;
  std::vector<std::string> standby_for;
  std::optional<Address> ntp;
  bool operator==(const AgentSettings&) const = default;
};

struct GatewaySettings {
  std::string name;
  std::optional<Address> listen;
  bool operator==(const GatewaySettings&) const = default;
};

struct SiteSettings {
  std::vector<RelayAddress> relays;
  bool operator==(const SiteSettings&) const = default;
};

struct ClockSettings {
  std::optional<double> declared_asymmetry_ms;
  std::optional<double> declared_round_trip_ms;
  std::optional<double> buildings_round_trip_ms;
  std::optional<double> buildings_asymmetry_ms;
  uint8_t probe_dscp = kProbeDscp;
  std::string probe_from;
  std::optional<Address> reference;
  std::optional<double> reference_error_ms;
  bool operator==(const ClockSettings&) const = default;
};

struct Settings {
  Severity log_level = Severity::info;
  std::vector<Seat> seats{{"node1", {"127.0.0.1", 7400}}};  // in order of name
  KeySettings keys;
  NodeSettings node;
  AgentSettings agent;
  GatewaySettings gateway;
  SiteSettings site;
  ClockSettings clock;
  bool operator==(const Settings&) const = default;
};

inline constexpr std::string_view kShowFileName = "show.toml";
inline constexpr double kMinRingGb = 0.3;
inline constexpr double kMaxRingGb = 1e6;

Result<Settings> read_settings(const std::filesystem::path& file);
// With no file: the one that $FRAMEALIGN_SETTINGS names, or else the machine's own if it has one, or else none.
std::filesystem::path settings_file(const std::filesystem::path& file = {});
Result<Settings> find_settings(const std::filesystem::path& file = {});  // from that, or else the defaults

Result<Address> parse_network_address(std::string_view text);                      // HOST:PORT only
Result<> check_second_address(const Seat& seat, const std::vector<Seat>& others);  // by what is written alone
Result<> set_status_address(NodeSettings& node, std::string_view text);

}  // namespace framealign
