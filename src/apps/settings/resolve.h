#pragma once

#include "agent/uplink/agent.h"
#include "apps/settings/settings.h"
#include "node/server/node.h"
#include "platform/io/real_host.h"

// From settings, where much is left empty, to the options of the things that run.
namespace framealign {

struct NodeSetup {
  NodeOptions options;
  std::filesystem::path folder;  // this node's own
  DiskSize ring;
  std::optional<Address> status;
};

std::string machine_name();
std::filesystem::path state_folder();  // for data that the settings give no place

Result<NodeSetup> plan_node(const Settings& settings);
AgentOptions agent_options(const Settings& settings);
std::filesystem::path agent_spool(const Settings& settings, const std::string& name);
std::filesystem::path router_routes(const std::string& name, uint16_t port);
std::string folder_name_for(std::string_view name);  // a name is the user's text, and must not lead out of its folder
Address agent_socket(const Settings& settings);
Address gateway_address(const Settings& settings);
std::vector<Address> node_addresses(const Settings& settings);

// With the key for this role, if there is one. The logger is left empty.
HostOptions host_options(const Settings& settings, Role role);

}  // namespace framealign
