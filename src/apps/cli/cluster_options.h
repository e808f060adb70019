#pragma once

#include "apps/cli/subcommand.h"
#include "apps/settings/resolve.h"

namespace framealign::cli {

// The options of every subcommand that takes part in a cluster: --settings, --key and, for clients, --nodes.
class ClusterOptions {
 public:
  struct Resolved {
    Settings settings;
    HostOptions host;  // with the role's key, and a logger
    std::vector<Address> nodes;
    std::vector<RelayAddress> relays;  // none with --nodes, which may name another cluster
  };

  void add_to(CLI::App& app, Role role);
  Result<Resolved> resolve() const;
  // For a server, since only a node's key can check other keys. --key still comes first.
  void prefer_node_key(Resolved& resolved) const;
  void prefer_admin_key(Resolved& resolved) const;  // if this machine has one; --key still comes first
  // For a child process, which may run in another folder.
  std::filesystem::path settings_file() const;
  std::vector<std::string> key_and_nodes() const;

 private:
  Role role_ = Role::anyone;
  std::string settings_;
  std::string key_;
  std::vector<std::string> nodes_;
};

}  // namespace framealign::cli
