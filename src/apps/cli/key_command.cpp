#include <fmt/ranges.h>

#include <algorithm>

#include "apps/cli/founding.h"
#include "apps/status/monitor.h"
#include "platform/access/key_folder.h"
#include "platform/io/revoker.h"

namespace framealign::cli {
namespace {

using Resolved = ClusterOptions::Resolved;
using Records = std::vector<KeyFolder::Record>;

struct KeyOptions {
  ClusterOptions cluster;
  std::string folder;
  std::string name;
  std::string role;
  std::vector<std::string> cameras;
  std::string output;
  std::optional<int> priority;
  unsigned least_delay_s = 0;
  bool again = false;
  bool force = false;
};

// Beside the records: the revocations that some node has yet to confirm.
RevocationStore unconfirmed_in(const KeyFolder& keys) { return {.folder = keys.path() / "unconfirmed"}; }

// The key is for a node that is added or replaced, unless the cluster has yet to start.
void look_whether_begun(const Resolved& cluster) {
  if (!has_founding_permit(cluster.host.key_file, std::chrono::system_clock::now())) return;
  if (const auto host = RealHost::create(cluster.host))
    note_whether_begun(cluster, Monitor(**host, cluster.nodes).look());
}

Result<int> issue(const KeyOptions& options, const KeyFolder& keys, const Resolved& cluster) {
  const Result<Role> role = parse_role(options.role);
  if (!role) return tl::unexpected(role.error());
  Identity identity{options.name, *role};
  if (!options.cameras.empty()) {
    if (*role != Role::agent && *role != Role::output) return failure("--cameras limits only agents and outputs");
    identity.cameras = options.cameras;
  }
  if (options.priority && *role != Role::output) return failure("--priority limits only outputs");
  if (*role == Role::output) identity.highest_priority = static_cast<int8_t>(options.priority.value_or(0));
  identity.least_delay = options.least_delay_s * 1s;
  if (*role == Role::node) look_whether_begun(cluster);
  return keys.issue(identity, options.output).map([](const std::filesystem::path& file) {
    fmt::print("{}\n", file.string());
    return kSuccess;
  });
}

Result<int> list(const KeyOptions& /*options*/, const KeyFolder& keys, const Resolved& /*cluster*/) {
  return keys.list().map([](const Records& records) {
    constexpr auto kRow = "{:<24} {:<7} {:<8} {:<8} {}\n";
    fmt::print(kRow, "NAME", "ROLE", "STATE", "PRIORITY", "CAMERAS");
    for (const auto& [grant, revoked] : records) {
      const Identity& identity = grant.identity;
      fmt::print(
          kRow, identity.key_name, name_of(identity.role), revoked ? "revoked" : "valid",
          identity.may(Action::watch_the_past) ? std::to_string(identity.highest_priority) : "-",
          fmt::format("{}{}", fmt::join(identity.cameras, " "),
                      identity.least_delay > 0ns ? fmt::format(" (after {} s)", identity.least_delay / 1s) : ""));
    }
    return kSuccess;
  });
}

Result<> check_safe_to_revoke(const Grant& grant, const Resolved& cluster) {
  const auto is_in = [&](const std::filesystem::path& file) {
    const Result<Key> key = Key::load(file);
    return key && key->grant.id() == grant.id();
  };
  if (is_in(cluster.host.key_file))
    return failure("that is the key in use; issue another admin's, and give it with --key");
  if (is_in(cluster.settings.keys.node)) {
    return failure("the settings give nodes that key, so the cluster would fall apart; move them to a new one first");
  }
  return {};
}

// Repeating a command that did not finish must not hit the key that has replaced the revoked one.
Result<> check_unambiguous(const std::string& name, const Records& records, const KeyFolder& keys) {
  return unconfirmed_in(keys).load().and_then([&](const RevokedKeys& unconfirmed) -> Result<> {
    bool unfinished = false;
    bool valid = false;
    for (const auto& [grant, revoked] : records) {
      if (grant.identity.key_name != name) continue;
      unfinished |= revoked && unconfirmed.contains(grant.id());
      valid |= !revoked;
    }
    if (!unfinished || !valid) return {};
    return failure(
        "\"{}\" has a new key, which is still valid. To finish revoking the old one, run `framealign key revoke "
        "--again`. To revoke the new one too, add --force",
        name);
  });
}

// Gives every key that was ever revoked, so that nodes also learn those that they missed.
Result<RevokedKeys> mark_revoked(const KeyOptions& options, const KeyFolder& keys, const Resolved& cluster) {
  const std::string& name = options.name;
  const Result<Records> records = keys.list();
  if (!records) return tl::unexpected(records.error());
  if (const Result<> clear = check_unambiguous(name, *records, keys); !clear && !options.force)
    return tl::unexpected(clear.error());
  RevokedKeys all;
  bool found = options.again;
  for (const auto& [grant, revoked] : *records) {
    const bool named = grant.identity.key_name == name;
    found = found || named;
    if (named || revoked) all.insert(grant.id());
    if (!named || revoked) continue;
    const Result<> marked = check_safe_to_revoke(grant, cluster)
                                .and_then([&] { return unconfirmed_in(keys).add({grant.id()}); })
                                .and_then([&] { return keys.mark_revoked(grant.id()); });
    if (!marked) return tl::unexpected(marked.error());
    if (grant.identity.role == Role::node && keys.issuer().was_shared_with_nodes()) {
      fmt::print(
          "This cluster's keys are from an earlier release, whose node keys can make other keys. If this one was "
          "stolen, run `framealign key upgrade` too.\n");
    }
  }
  if (!found) return failure("no key is named \"{}\"; see `framealign key list`", name);
  return RevocationStore{.folder = keys.path() / kRevokedFolder}.add(all).map([&] { return all; });
}

// The settings may name a seat that has left, and lack nodes that have joined. They count only if no node answers.
std::vector<Address> members_of(RealHost& host, const Resolved& cluster) {
  std::vector<Address> addresses;
  for (const NodeStatus& node : Monitor(host, cluster.nodes).look().nodes) addresses.push_back(node.address_to_call());
  return addresses;
}

Result<int> revoke(const KeyOptions& options, const KeyFolder& keys, const Resolved& cluster) {
  if (cluster.host.key_file.empty()) return failure("revoking needs an admin's key; give it with --key");
  const auto host = RealHost::create(cluster.host);
  if (!host) return tl::unexpected(host.error());
  const Result<RevokedKeys> revoked = mark_revoked(options, keys, cluster);
  if (!revoked) return tl::unexpected(revoked.error());

  if (const Result<> told = keys.tell_node_keys(*revoked); !told)
    fmt::print("A node that is installed afresh from its key file would not know of this: {}\n", told.error());

  const std::vector<Address> nodes = members_of(**host, cluster);
  const std::vector<RevokeOutcome> outcomes = revoke_at(**host, nodes, *revoked);
  size_t confirmed = 0;
  size_t shut_out = 0;
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const RevokeOutcome& outcome = outcomes[index];
    fmt::print("{}: {}\n", nodes[index].text(), outcome.kept ? "revoked" : outcome.kept.error());
    confirmed += outcome.kept ? 1 : 0;
    shut_out += outcome.shut_out ? 1 : 0;
  }
  if (confirmed > 0 && confirmed + shut_out == outcomes.size()) {
    std::error_code costs_only_a_refusal;
    std::filesystem::remove_all(unconfirmed_in(keys).folder, costs_only_a_refusal);
    return kSuccess;
  }
  fmt::print(
      "{}\n",
      confirmed == 0
          ? "No node has confirmed, so the key may still work. Run `framealign key revoke --again` once a node can."
          : "The others will learn it when they reach a node that knows. Run `framealign key revoke --again` to "
            "check.");
  return kFailure;
}

// The old folder is left whole, so the show can go on with it until every machine has its new key.
Result<int> rotate(const KeyOptions& options, const KeyFolder& keys, const Resolved& /*cluster*/) {
  const Result<Records> records = keys.list();
  if (!records) return tl::unexpected(records.error());
  const Result<KeyFolder> fresh = KeyFolder::create(options.output);
  if (!fresh) return tl::unexpected(fresh.error());
  for (const auto& [grant, revoked] : *records) {
    if (revoked) continue;
    const auto file = fresh->issue(grant.identity, fresh->unused_file_for(grant));
    if (!file) return tl::unexpected(file.error());
    fmt::print("{}\n", file->string());
  }
  fmt::print(
      "Stop every process, give each machine its new key, put {} in place of {}, and start them again. Nodes need "
      "--adopt-ring once, to keep their history.\n",
      options.output, keys.path().string());
  return kSuccess;
}

Result<int> upgrade(const KeyOptions& /*options*/, KeyFolder keys, const Resolved& /*cluster*/) {
  return keys.upgrade().map([](const std::vector<std::filesystem::path>& files) {
    for (const std::filesystem::path& file : files) fmt::print("{}\n", file.string());
    fmt::print(
        "Give each machine its new key, in place of the old one. Then print passwords and SRT addresses again.\n");
    return kSuccess;
  });
}

template <class Action>
Result<int> with_keys(const KeyOptions& options, Action action) {
  return options.cluster.resolve().and_then([&](const Resolved& cluster) -> Result<int> {
    if (options.folder.empty() && cluster.settings.keys.admin.empty()) {
      return failure("the settings name no keys; give --settings with the file that `framealign init` wrote");
    }
    return KeyFolder::open(options.folder.empty() ? cluster.settings.keys.admin.parent_path().string() : options.folder)
        .and_then([&](const KeyFolder& keys) { return action(options, keys, cluster); });
  });
}

const Subcommand kKey("key", "Issue, list, revoke, rotate and upgrade keys", [](CLI::App& app) -> Run {
  const auto options = std::make_shared<KeyOptions>();
  app.require_subcommand(1);
  CLI::App* issuing = app.add_subcommand("issue", "Make a key, and print its file's path");
  CLI::App* listing = app.add_subcommand("list", "Show every key that was issued");
  CLI::App* revoking = app.add_subcommand("revoke", "End a key's connections, and refuse it from now on");
  CLI::App* rotating = app.add_subcommand("rotate", "Make every valid key again, from a new cluster secret");
  CLI::App* upgrading = app.add_subcommand("upgrade", "Write the keys of an earlier release again, for this one");
  rotating->add_option("new", options->output, "Where to write them")->type_name("FOLDER")->required();
  issuing->add_option("name", options->name, "The key's name")->type_name("NAME")->required();
  auto* which = revoking->add_option_group("Which");
  which->require_option(1);
  which->add_option("name", options->name, "The key's name")->type_name("NAME");
  which->add_flag("--again", options->again, "No other key: only have every node confirm those that are revoked");
  revoking->add_flag("--force", options->force, "Even if this name's last revocation is not confirmed yet");
  for (CLI::App* each : {issuing, listing, revoking, rotating, upgrading}) {
    options->cluster.add_to(*each, Role::admin);
    each->add_option("--folder", options->folder, "The keys' folder. Default: that of the settings' admin key")
        ->type_name("FOLDER");
  }
  issuing->add_option("--role", options->role, "node, agent, output, viewer or admin")->type_name("ROLE")->required();
  add_list(*issuing, "--cameras", options->cameras, "Shell patterns of the cameras that it covers. Default: all")
      ->type_name("PATTERN,...");
  issuing->add_option("--priority", options->priority, "The highest that its outputs are given. Default: 0")
      ->type_name("N")
      ->check(CLI::Range(INT8_MIN, INT8_MAX));
  issuing
      ->add_option("--least-delay-s", options->least_delay_s,
                   "For fair play: its outputs get no frame younger than this")
      ->type_name("N");
  issuing->add_option("--output", options->output, "Where to write it. Default: the keys' folder")->type_name("FILE");
  return [options, issuing, listing, rotating, upgrading] {
    if (upgrading->parsed()) return with_keys(*options, upgrade);
    if (rotating->parsed()) return with_keys(*options, rotate);
    if (issuing->parsed()) return with_keys(*options, issue);
    return with_keys(*options, listing->parsed() ? list : revoke);
  };
});

}  // namespace
}  // namespace framealign::cli
