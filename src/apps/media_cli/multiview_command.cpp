#include "apps/cli/cluster_options.h"
#include "apps/cli/media_subcommands.h"
#include "apps/cli/rank_options.h"
#include "apps/media_cli/options.h"
#include "apps/multiview/multiview.h"
#include "apps/web/loopback.h"
#include "apps/web/password.h"
#include "base/wire/route_messages.h"
#include "platform/access/files.h"

namespace framealign::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  // Where a node's link is full, switchers come before operators.
  multiview::Options multiview{.output = {.name = "multiview", .priority = -1}};
  std::string listen = "127.0.0.1:8480";
  std::vector<std::string> routers{kDefaultRouterAddress};
  double delay_ms = to_ms(kDefaultDelay);
  bool password = false;
  std::string from;
};

Result<int> print_password(const ClusterOptions::Resolved& setup) {
  if (setup.host.key_file.empty()) return failure("there is no key, so the page is on loopback and needs no password");
  return Key::load(setup.host.key_file).and_then([](const Key& key) -> Result<int> {
    if (key.is_node() || key.grant.identity.role == Role::agent) return failure("that takes an output key");
    fmt::print("{}\n", page_password(key));
    return kSuccess;
  });
}

Result<int> run(const Arguments& arguments, ClusterOptions::Resolved setup) {
  prepare_libav(setup.settings.log_level);
  multiview::Options options = arguments.multiview;
  options.listen = parse_network_address(arguments.listen).value();
  for (const std::string& router : arguments.routers) options.routers.push_back(parse_network_address(router).value());
  if (options.clips.empty()) options.clips = state_folder() / "clips";
  options.certified_hosts = {machine_name(), options.listen.host};
  options.output.nodes = setup.nodes;
  options.output.relays = setup.relays;
  options.output.delay = from_ms(arguments.delay_ms);
  arguments.cluster.prefer_node_key(setup);
  options.host = setup.host;
  if (options.certificate.empty() && !is_loopback_name(options.listen.host)) {
    if (auto made = make_private_folder(state_folder()); !made) return tl::unexpected(made.error());
    options.certificate = state_folder() / "multiview.pem";
  }
  options.archive = arguments.from;
  if (options.reads_an_archive()) options.output.relays.clear();
  const auto archive = arguments.from.empty()
                           ? nullptr
                           : media::ServedArchive::in_place_of(arguments.from, options.host, options.output.nodes);
  return archive.and_then([&](const auto& /*served*/) { return multiview::run(options); }).map([] { return kSuccess; });
}

const Subcommand kMultiview(kMultiviewCommand.name, kMultiviewCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  multiview::Options& options = arguments->multiview;
  const auto is_an_address = [](const std::string& text) {
    const Result<Address> address = parse_network_address(text);
    return address ? std::string() : address.error();
  };
  add_names(app, "cameras", options.cameras, "The cameras to offer, such as 'stage-*'. Default: all")
      ->type_name("PATTERN");
  app.add_option("--listen", arguments->listen, "Where browsers connect. Beyond loopback, it serves HTTPS")
      ->type_name("HOST:PORT")
      ->check(is_an_address)
      ->capture_default_str();
  app.add_option("--router", arguments->routers,
                 "The router whose destinations are the replay channels; repeat it for a pair")
      ->allow_extra_args(false)
      ->type_name("HOST:PORT")
      ->check(is_an_address)
      ->capture_default_str();
  app.add_option("--clips", options.clips,
                 "Where it keeps the clips that operators cut. Default: clips, in the state folder")
      ->type_name("FOLDER");
  app.add_option("--certificate", options.certificate,
                 "A certificate and its key, as PEM; made if missing. Default: multiview.pem, in the state folder")
      ->type_name("FILE");
  app.add_option("--name", options.output.name, "This output's name on the status page")->capture_default_str();
  app.add_option("--delay-ms", arguments->delay_ms, "From capture until a frame leaves for the browser")
      ->check(CLI::Range(to_ms(kMinDelay), to_ms(kMaxDelay)))
      ->capture_default_str();
  add_from_option(app, arguments->from);
  add_priority_option(app, options.output);
  add_rough_option(app, options.output);
  app.add_flag("--password", arguments->password, "Only print the password that signs in with an output key");
  arguments->cluster.add_to(app, Role::output);
  app.footer("It runs with a node's key, so that it can check the operators' keys. Each sees its own key's cameras.");
  return [arguments] {
    return arguments->cluster.resolve().and_then(
        [&](const auto& setup) { return arguments->password ? print_password(setup) : run(*arguments, setup); });
  };
});

}  // namespace
}  // namespace framealign::cli
