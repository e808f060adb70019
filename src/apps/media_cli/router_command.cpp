#include "apps/cli/media_subcommands.h"
#include "apps/cli/reload.h"
#include "apps/media_cli/options.h"
#include "base/wire/route_messages.h"
#include "media/out/ts/serve.h"
#include "media/router/router.h"

namespace framealign::cli {
namespace {

struct Arguments {
  SelectionOptions selection;
  StreamOptions stream;
  std::string listen = kDefaultRouterAddress;
  std::vector<std::string> destinations;
  std::string routes_file;
  std::string pair;
  double srt_latency_ms = to_ms(media::Endpoint::Srt().latency);
};

Result<media::Routes> destinations_of(const Arguments& arguments) {
  media::Routes routes;
  for (const std::string& text : arguments.destinations) {
    const size_t equals = text.find('=');
    const std::string name = text.substr(0, equals);
    const std::string camera = text.substr(equals + 1);
    if (equals == std::string::npos || !check_name(name) || !check_name(camera))
      return failure("write a destination's name, = and its first camera");
    if (!media::any_selects(arguments.selection.cameras(), camera))
      return failure("{} is not among this router's cameras", camera);
    if (!routes.emplace(name, camera).second) return failure("{} is named twice", name);
  }
  return routes;
}

void declare(CLI::App& app, Arguments& arguments) {
  arguments.selection.add_patterns_to(app);
  app.add_option("--listen", arguments.listen, "For SRT readers (UDP), and for `route` (TCP)")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  reloadable(app.add_option("--destination", arguments.destinations,
                            "A name that `route` can point, and its camera until then"))
      ->type_name("NAME=CAMERA")
      ->allow_extra_args(false);
  app.add_option("--routes", arguments.routes_file, "Where it keeps the routes. Default: in its user's state folder")
      ->type_name("FILE");
  app.add_option("--pair", arguments.pair, "Share routes and replays with the other router that gives this name")
      ->type_name("NAME");
  arguments.stream.add_to(app);
  add_srt_latency_option(app, arguments.srt_latency_ms);
  app.callback([&arguments] {
    require_valid("--listen", media::Endpoint::outline("udp://" + arguments.listen, {}));
    require_valid("--destination", destinations_of(arguments));
    if (!arguments.pair.empty()) require_valid("--pair", check_name(arguments.pair));
    const media::Endpoint at{.kind = media::Endpoint::Kind::srt, .srt = {.latency = from_ms(arguments.srt_latency_ms)}};
    require_valid("--delay-ms", live_stream_options({}, at, arguments.stream.delay()));
  });
  app.footer("It needs a node's key, to check its readers' keys. `framealign srt-url` gives each reader its address.");
}

// Routers that are started by hand may share a name, so their ports tell them apart. Those of a show file cannot.
std::filesystem::path usual_routes_file(const std::string& name, uint16_t port) {
  std::filesystem::path of_its_port = router_routes(name, port);
  if (!is_supervised()) return of_its_port;
  std::filesystem::path of_any_port = router_routes(name, 0);
  std::error_code error;
  if (!std::filesystem::exists(of_any_port, error)) std::filesystem::rename(of_its_port, of_any_port, error);
  return of_any_port;
}

Result<int> run(const Arguments& arguments) {
  Result<media::Endpoint> at = media::Endpoint::parse("udp://" + arguments.listen, {});
  if (!at) return tl::unexpected(at.error());
  at->kind = media::Endpoint::Kind::srt;
  at->srt.latency = from_ms(arguments.srt_latency_ms);
  Result<media::Selection> selection = arguments.selection.resolve(SelectionOptions::KeyOf::node);
  if (!selection) return tl::unexpected(selection.error());
  arguments.stream.rank_into(*selection);
  media::RouterOptions options{*at, arguments.stream.delay(), *destinations_of(arguments), arguments.routes_file,
                               arguments.pair};
  if (options.routes_file.empty()) options.routes_file = usual_routes_file(selection->output.name, at->address.port);
  options.changed_destinations = []() -> std::optional<media::Routes> {
    const std::optional<Arguments> fresh = take_reload<Arguments>(declare);
    return fresh ? std::optional(*destinations_of(*fresh)) : std::nullopt;
  };
  return run_router(*selection, options).map([] { return kSuccess; });
}

const Subcommand kRouter(kRouterCommand.name, kRouterCommand.summary, [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<Arguments>();
  declare(app, *arguments);
  return [arguments] { return run(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
