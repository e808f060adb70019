#include "apps/cli/cluster_options.h"

#include <unistd.h>

#include "apps/settings/logging.h"

namespace framealign::cli {

void ClusterOptions::add_to(CLI::App& app, Role role) {
  role_ = role;
  app.add_option("--settings", settings_,
                 "The settings file. Default: $FRAMEALIGN_SETTINGS, or /etc/framealign/framealign.toml if it exists")
      ->type_name("FILE");
  app.add_option("--key", key_, "A key file, in place of the one in the settings")->type_name("FILE");
  if (role == Role::node) return;
  add_list(app, "--nodes", nodes_, "Any of the cluster's nodes, in place of the seats in the settings")
      ->type_name("HOST:PORT,...");
}

Result<ClusterOptions::Resolved> ClusterOptions::resolve() const {
  const Result<Settings> settings = find_settings(settings_);
  if (!settings) return tl::unexpected(settings.error());
  Resolved resolved{*settings, host_options(*settings, role_)};
  if (!key_.empty()) resolved.host.key_file = key_;
  resolved.host.logger = make_logger(settings->log_level);
  if (nodes_.empty()) resolved.nodes = node_addresses(*settings);
  if (nodes_.empty()) resolved.relays = settings->site.relays;
  for (const std::string& text : nodes_) {
    const Result<Address> address = parse_network_address(text);
    if (!address) return failure("--nodes: {}", address.error());
    resolved.nodes.push_back(*address);
  }
  return resolved;
}

std::filesystem::path ClusterOptions::settings_file() const {
  const std::filesystem::path file = framealign::settings_file(settings_);
  return file.empty() ? file : std::filesystem::absolute(file);
}

std::vector<std::string> ClusterOptions::key_and_nodes() const {
  std::vector<std::string> words;
  words.reserve(nodes_.size() + 1);
  for (const std::string& node : nodes_) words.push_back("--nodes=" + node);
  if (!key_.empty()) words.push_back("--key=" + std::filesystem::absolute(key_).string());
  return words;
}

void ClusterOptions::prefer_node_key(Resolved& resolved) const {
  if (key_.empty() && !resolved.settings.keys.node.empty()) resolved.host.key_file = resolved.settings.keys.node;
}

void ClusterOptions::prefer_admin_key(Resolved& resolved) const {
  const std::filesystem::path& admin = resolved.settings.keys.admin;
  if (key_.empty() && ::access(admin.c_str(), R_OK) == 0) resolved.host.key_file = admin;
}

}  // namespace framealign::cli
