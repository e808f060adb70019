#include <algorithm>

#include "apps/cli/subcommand.h"
#include "apps/settings/settings.h"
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
  bool unencrypted_media = false;
};

Result<std::vector<Seat>> parse_seats(const std::vector<std::string>& texts) {
  if (texts.size() != 1 && texts.size() != 3 && texts.size() != 5) return failure("give 1, 3 or 5 nodes");
  std::vector<Seat> seats;
  for (const std::string& text : texts) {
    const size_t equals = text.rfind('=');
    const std::string name =
        equals == std::string::npos ? fmt::format("node{}", seats.size() + 1) : text.substr(0, equals);
    const auto address = check_name(name).and_then([&] { return parse_network_address(text.substr(equals + 1)); });
    if (!address) return tl::unexpected(address.error());
    if (std::ranges::any_of(seats, [&](const Seat& seat) { return seat.name == name || seat.address == *address; })) {
      return failure("\"{}\" repeats another node's name or address", text);
    }
    seats.push_back({name, *address});
  }
  return seats;
}

std::string settings_text(const std::vector<Seat>& seats, bool encrypt) {
  std::string text = "# Copy this file to every machine of the show, each with only the keys that it needs.\n";
  for (const Seat& seat : seats) {
    text +=
        fmt::format("\n[[seats]]\nname = {}\naddress = {}\n", toml_string(seat.name), toml_string(seat.address.text()));
  }
  text += "\n[keys]\n";
  for (const Role role : kRoles) text += fmt::format("{0} = \"{1}/{0}.key\"\n", name_of(role), kKeyFolder);
  return text + fmt::format("encrypt = {}\n", encrypt);
}

Result<> make_keys(const fs::path& folder) {
  return KeyFolder::create(folder).and_then([](const KeyFolder& keys) -> Result<> {
    for (const Role role : kRoles) {
      if (const auto file = keys.issue({std::string(name_of(role)), role}); !file) return tl::unexpected(file.error());
    }
    return {};
  });
}

Result<int> init(const InitOptions& options) {
  const auto seats = parse_seats(options.seats);
  if (!seats) return failure("--nodes: {}", seats.error());
  const fs::path file = fs::path(options.folder) / "framealign.toml";
  const fs::path keys = fs::path(options.folder) / kKeyFolder;
  std::error_code error;
  if (fs::exists(file, error))
    return failure("{} already exists; choose another folder, or move it away", file.string());
  const Result<> written = make_keys(keys).and_then(
      [&] { return write_private_file(file, settings_text(*seats, !options.unencrypted_media), IfExists::fail); });
  if (!written) return tl::unexpected(written.error());
  fs::permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add, error);

  fmt::print("Wrote {}, and one key for each role in {}.\n", file.string(), keys.string());
  fmt::print("Copy the settings to each machine with only the key that it needs; cluster.secret stays here. Then:\n\n");
  for (const Seat& seat : *seats) fmt::print("  framealign node --settings {} --name {}\n", file.string(), seat.name);
  fmt::print("\n`framealign key issue` makes keys that are limited to some cameras.\n");
  return kSuccess;
}

const Subcommand kInit("init", "Write a new cluster's settings and keys", [](CLI::App& app) -> Run {
  const auto options = std::make_shared<InitOptions>();
  app.add_option("folder", options->folder, "Where to write them. Default: here")->type_name("FOLDER");
  app.add_option("--nodes", options->seats, "The 1, 3 or 5 nodes that vote. Default: three on this machine")
      ->type_name("[NAME=]HOST:PORT,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("--unencrypted-media", options->unencrypted_media,
               "For a closed network: peers prove who they are, and then talk in the clear");
  return [options] { return init(*options); };
});

}  // namespace
}  // namespace framealign::cli
