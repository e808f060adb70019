#include "apps/cli/media_subcommands.h"
#include "apps/media_cli/options.h"
#include "apps/web/loopback.h"
#include "client/router_call.h"
#include "media/router/doorkeeper.h"

namespace framealign::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::string name;
  std::string at = kDefaultRouterAddress;
  bool fields = false;
};

// A router on this machine takes the settings' node key, so its addresses can be printed before it starts.
Result<std::string> passphrase_of(const Address& router, const ClusterOptions::Resolved& cluster, const Key& reader) {
  const auto host = RealHost::create(cluster.host);
  if (!host) return tl::unexpected(host.error());
  const RouterCall<PassphraseAnswer> call(**host, router, PassphraseRequest{});
  if (call.answer()) return call.answer()->passphrase;
  const Result<Key> own = Key::load(cluster.settings.keys.node);
  if (call.was_heard() || !is_loopback_name(router.host) || !own)
    return failure("the passphrase comes from the router at {}: {}", router.text(), call.answer().error());
  fmt::print(stderr, "No router answers yet. This is for one that uses {}.\n", cluster.settings.keys.node.string());
  return media::srt_passphrase(own->secret, reader.grant.id());
}

Result<int> run(const Arguments& arguments) {
  const Result<Address> router = parse_network_address(arguments.at);
  if (!router) return failure("--at: {}", router.error());
  const auto cluster = check_name(arguments.name).and_then([&] { return arguments.cluster.resolve(); });
  if (!cluster) return tl::unexpected(cluster.error());
  if (cluster->host.key_file.empty()) return failure("give an output's key with --key");
  const Result<Key> key = Key::load(cluster->host.key_file);
  if (!key) return tl::unexpected(key.error());
  if (key->grant.identity.role != Role::output) return failure("give an output's key with --key");
  const Result<std::string> id = media::stream_id_of(key->grant, arguments.name);
  if (!id) return tl::unexpected(id.error());
  const Result<std::string> passphrase = passphrase_of(*router, *cluster, *key);
  if (!passphrase) return tl::unexpected(passphrase.error());
  const Duration latency = media::Endpoint::Srt().latency;
  if (arguments.fields) {
    fmt::print("host: {}\nport: {}\nlatency: {} ms\npassphrase: {}\nstream id: {}\n", router->host, router->port,
               latency / 1ms, *passphrase, *id);
  } else if (arguments.name.find_first_of("&+%#? ") != std::string::npos) {
    return failure("programs disagree on how to write that name in a URL; use --fields");
  } else {
    // ffmpeg reads this as microseconds, but SRT takes the router's latency where that is the greater.
    fmt::print("srt://{}?latency={}&passphrase={}&streamid={}\n", router->text(), latency / 1ms, *passphrase, *id);
  }
  return kSuccess;
}

const Subcommand kSrtUrl(kSrtUrlCommand.name, kSrtUrlCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("name", arguments->name, "A camera or a destination")->type_name("NAME")->required();
  app.add_option("--at", arguments->at, "The router")->type_name("HOST:PORT")->capture_default_str();
  app.add_flag("--fields", arguments->fields, "Print each part, for programs that take no URL");
  arguments->cluster.add_to(app, Role::output);
  app.footer("Keep it private: with another name at its end, it reads any camera that the key covers.");
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
