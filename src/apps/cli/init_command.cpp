#include <algorithm>
#include <array>

#include "apps/cli/subcommand.h"
#include "apps/settings/resolve.h"
#include "apps/show/starter.h"
#include "base/toml_reader/table_reader.h"
#include "platform/access/files.h"
#include "platform/access/key_folder.h"

namespace framealign::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::array kRoles{Role::node, Role::agent, Role::output, Role::viewer, Role::admin};
constexpr auto kKeyFolder = "keys";

struct InitOptions {
  std::string folder = ".";
  std::vector<std::string> seats{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"};
  std::vector<std::string> agents;
  std::vector<std::string> outputs;
  bool unencrypted_media = false;
};

Result<std::vector<Seat>> parse_seats(const std::vector<std::string>& texts) {
  if (texts.size() != 1 && texts.size() != 3 && texts.size() != 5) return failure("give 1, 3 or 5 nodes");
  std::vector<Seat> seats;
  for (const std::string& text : texts) {
    const size_t equals = text.rfind('=');
    const std::string name =
        equals == std::string::npos ? fmt::format("node{}", seats.size() + 1) : text.substr(0, equals);
    const std::string addresses = text.substr(equals + 1);
    const size_t plus = addresses.find('+');
    const auto address = check_name(name).and_then([&] { return parse_network_address(addresses.substr(0, plus)); });
    if (!address) return tl::unexpected(address.error());
    if (std::ranges::any_of(seats, [&](const Seat& seat) { return seat.name == name || seat.address == *address; })) {
      return failure("\"{}\" repeats another node's name or address", text);
    }
    Seat seat{name, *address};
    if (plus != std::string::npos) {
      const Result<Address> second = parse_network_address(addresses.substr(plus + 1));
      if (!second) return tl::unexpected(second.error());
      seat.second_address = *second;
    }
    if (const Result<> apart = check_second_address(seat, seats); !apart) return tl::unexpected(apart.error());
    seats.push_back(std::move(seat));
  }
  return seats;
}

std::string settings_text(const std::vector<Seat>& seats, bool encrypt) {
  std::string text = "# Copy this file to every machine of the show, each with only the keys that it needs.\n";
  for (const Seat& seat : seats) {
    text +=
        fmt::format("\n[[seats]]\nname = {}\naddress = {}\n", toml_string(seat.name), toml_string(seat.address.text()));
    if (seat.second_address) text += fmt::format("second_address = {}\n", toml_string(seat.second_address->text()));
  }
  text += "\n# Each machine keeps a key of its own under its role's name here.\n[keys]\n";
  for (const Role role : kRoles) text += fmt::format("{0} = \"{1}/{0}.key\"\n", name_of(role), kKeyFolder);
  return text + fmt::format("encrypt = {}\n", encrypt);
}

struct MachineKey {
  std::string machine;
  Role role;

  std::string name() const { return fmt::format("{}-{}", name_of(role), machine); }
  fs::path file_in(const fs::path& folder) const {
    std::string stem;
    for (const char letter : name()) {
      stem += letter == '/' || letter == '%' ? fmt::format("%{:02X}", int{letter}) : std::string(1, letter);
    }
    return folder / (stem + ".key");
  }
};

Result<std::vector<MachineKey>> plan_keys(const std::vector<Seat>& seats, const InitOptions& options) {
  std::vector<MachineKey> keys;
  keys.reserve(seats.size() + options.agents.size() + options.outputs.size());
  for (const Seat& seat : seats) keys.push_back({seat.name, Role::node});
  for (const std::string& machine : options.agents) keys.push_back({machine, Role::agent});
  for (const std::string& machine : options.outputs) keys.push_back({machine, Role::output});
  for (const MachineKey& key : keys) {
    if (auto valid = check_name(key.machine).and_then([&] { return check_name(key.name()); }); !valid) {
      return failure("cannot name a key \"{}\": {}", key.name(), valid.error());
    }
    if (std::ranges::count(keys, key.name(), &MachineKey::name) > 1) return failure("{} is given twice", key.machine);
  }
  return keys;
}

// The keys that are named after the roles are for the machine that this runs on.
Result<> make_keys(const fs::path& folder, const std::vector<MachineKey>& machines) {
  return KeyFolder::create(folder).and_then([&](const KeyFolder& keys) -> Result<> {
    for (const Role role : kRoles) {
      if (const auto file = keys.issue({std::string(name_of(role)), role}); !file) return tl::unexpected(file.error());
    }
    for (const MachineKey& key : machines) {
      if (const auto file = keys.issue({key.name(), key.role}, key.file_in(folder)); !file) {
        return tl::unexpected(file.error());
      }
    }
    return {};
  });
}

Result<> write_public_file(const fs::path& file, std::string_view text) {
  return write_private_file(file, text, IfExists::fail).map([&] {
    std::error_code stays_private;
    fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add, stays_private);
  });
}

Result<> write_show_file(const InitOptions& options) {
  const fs::path file = fs::path(options.folder) / kShowFileName;
  if (std::error_code error; fs::exists(file, error)) return {};  // a show may outlast its cluster
  const auto first_of = [](const std::vector<std::string>& names) { return names.empty() ? machine_name() : names[0]; };
  return write_public_file(file, show::starter_file(first_of(options.agents), first_of(options.outputs)));
}

void explain(const fs::path& settings, const fs::path& keys, const std::vector<MachineKey>& machines) {
  fmt::print("Wrote {}, and keys in {}. This machine can run every command with them.\n", settings.string(),
             keys.string());
  fmt::print("Put the cameras and outputs in {}.\n\n", fs::path(settings).replace_filename(kShowFileName).string());
  fmt::print(
      "Give every other machine the settings and a key of its own. A shared key cannot be revoked for one\n"
      "machine, and lets each forge the others' clock replies. cluster.secret stays here.\n\n");
  for (const MachineKey& key : machines) {
    fmt::print("  {} goes to {}, as {}/{}.key\n", key.file_in(keys).string(), key.machine, kKeyFolder,
               name_of(key.role));
  }
  fmt::print("\nFor each further capture or output machine:\n\n");
  fmt::print("  framealign key issue NAME --role agent|output --settings {}\n\nThen start the nodes:\n\n",
             settings.string());
  for (const MachineKey& key : machines) {
    if (key.role == Role::node)
      fmt::print("  framealign node --settings {} --name {}\n", settings.string(), key.machine);
  }
}

Result<int> init(const InitOptions& options) {
  const auto seats = parse_seats(options.seats);
  if (!seats) return failure("--nodes: {}", seats.error());
  const auto machines = plan_keys(*seats, options);
  if (!machines) return tl::unexpected(machines.error());
  const fs::path file = fs::path(options.folder) / "framealign.toml";
  const fs::path keys = fs::path(options.folder) / kKeyFolder;
  std::error_code error;
  if (fs::exists(file, error))
    return failure("{} already exists; choose another folder, or move it away", file.string());
  const Result<> written =
      make_keys(keys, *machines)
          .and_then([&] { return write_public_file(file, settings_text(*seats, !options.unencrypted_media)); })
          .and_then([&] { return write_show_file(options); });
  if (!written) return tl::unexpected(written.error());
  explain(file, keys, *machines);
  return kSuccess;
}

const Subcommand kInit("init", "Write a new cluster's settings, keys and show file", [](CLI::App& app) -> Run {
  const auto options = std::make_shared<InitOptions>();
  app.add_option("folder", options->folder, "Where to write them. Default: here")->type_name("FOLDER");
  add_list(app, "--nodes", options->seats,
           "The 1, 3 or 5 nodes that vote. An address on a second network follows a +. Default: three on this machine")
      ->type_name("[NAME=]HOST:PORT[+HOST:PORT],...");
  const auto add_machines = [&](const char* option, std::vector<std::string>& names, const char* help) {
    add_list(app, option, names, help)->type_name("NAME,...");
  };
  add_machines("--agents", options->agents, "The capture machines, which each get a key");
  add_machines("--outputs", options->outputs, "The machines that watch or record, which each get a key");
  app.add_flag("--unencrypted-media", options->unencrypted_media,
               "For a closed network: peers prove who they are, and then talk in the clear");
  return [options] { return init(*options); };
});

}  // namespace
}  // namespace framealign::cli
