#include "apps/cli/cluster_options.h"
#include "client/router_call.h"

namespace framealign::cli {
namespace {

struct RouteArguments {
  ClusterOptions cluster;
  std::vector<std::string> at{kDefaultRouterAddress};
  Route route;
};

Result<int> run_route(const RouteArguments& arguments) {
  std::vector<Address> routers;
  for (const std::string& text : arguments.at) {
    const Result<Address> router = parse_network_address(text);
    if (!router) return failure("--at: {}", router.error());
    routers.push_back(*router);
  }
  const auto host = arguments.cluster.resolve().and_then([](ClusterOptions::Resolved cluster) {
    cluster.host.coalesce = {};
    return RealHost::create(cluster.host);
  });
  if (!host) return tl::unexpected(host.error());
  const Address& router = routers.at(find_working_router(**host, routers, 0));
  const RouterCall<RouteAnswer> call(**host, router, RouteRequest{arguments.route});
  if (!call.answer()) {
    fmt::print(stderr, "{}: {}\n", router.text(), call.answer().error());
    return kFailure;
  }
  auto [routes, rough_ms, replaying] = *call.answer();
  rough_ms.resize(routes.size());
  replaying.resize(routes.size());
  for (size_t each = 0; each < routes.size(); ++each) {
    const std::string mark = rough_ms[each] == 0 ? "" : fmt::format(" (rough: it may be {} ms off)", rough_ms[each]);
    fmt::print("{} shows {}{}{}\n", routes[each].destination, replaying[each] != 0 ? "a replay, and then " : "",
               routes[each].camera, mark);
  }
  return kSuccess;
}

const Subcommand kRoute("route", "Point a router's destination at another camera", [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<RouteArguments>();
  auto* destination =
      app.add_option("destination", arguments->route.destination, "With none, it lists the routes")->type_name("NAME");
  destination->needs(app.add_option("camera", arguments->route.camera, "Its new camera")->type_name("NAME"));
  app.add_option("--at", arguments->at, "The router; repeat it for a pair")
      ->type_name("HOST:PORT")
      ->allow_extra_args(false)
      ->capture_default_str();
  arguments->cluster.add_to(app, Role::output);
  app.footer(
      "It needs an output's key that covers both names, or an admin's. It returns once the cut is made and saved.");
  return [arguments] { return run_route(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
