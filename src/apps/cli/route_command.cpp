#include "apps/cli/cluster_options.h"
#include "base/wire/route_messages.h"

namespace framealign::cli {
namespace {

struct RouteArguments {
  ClusterOptions cluster;
  std::string at = kDefaultRouterAddress;
  Route route;
};

class Request final : Link::Handler {
 public:
  Request(Host& host, const Address& router, const Route& route) : link_(host.connect(router, *this)) {
    wire::send(*link_, Hello{.name = "route", .instance = host.random()});
    wire::send(*link_, RouteRequest{route});
  }

  bool over() const { return !link_; }
  const Result<RouteAnswer>& answer() const { return answer_; }

 private:
  void on_message(Message& message) override {
    const Result<> read = wire::dispatch<RouteAnswer, Goodbye>(message, [this]<class T>(const T& answer) -> Result<> {
      if constexpr (std::is_same_v<T, Goodbye>) {
        answer_ = tl::unexpected(answer.reason);
      } else {
        answer_ = answer;
      }
      return {};
    });
    if (!read) answer_ = failure("that is not a router");
    link_.reset();
  }

  void on_closed(const std::string& reason) override {
    answer_ = failure("no router answers: {}", reason);
    link_.reset();
  }

  std::unique_ptr<Link> link_;
  Result<RouteAnswer> answer_ = failure("the router does not answer");
};

Result<int> run_route(const RouteArguments& arguments) {
  const Result<Address> router = parse_network_address(arguments.at);
  if (!router) return failure("--at: {}", router.error());
  const auto host = arguments.cluster.resolve().and_then([](ClusterOptions::Resolved cluster) {
    cluster.host.coalesce = {};
    return RealHost::create(cluster.host);
  });
  if (!host) return tl::unexpected(host.error());
  const Request request(**host, *router, arguments.route);
  (*host)->run_until([&] { return request.over(); }, (*host)->now() + kRouteWithin);
  if (!request.answer()) {
    fmt::print(stderr, "{}: {}\n", router->text(), request.answer().error());
    return kFailure;
  }
  for (const auto& [destination, camera] : request.answer()->routes) fmt::print("{} shows {}\n", destination, camera);
  return kSuccess;
}

const Subcommand kRoute("route", "Point a router's destination at another camera", [](CLI::App& app) -> Run {
  const auto arguments = std::make_shared<RouteArguments>();
  auto* destination =
      app.add_option("destination", arguments->route.destination, "With none, it lists the routes")->type_name("NAME");
  destination->needs(app.add_option("camera", arguments->route.camera, "Its new camera")->type_name("NAME"));
  app.add_option("--at", arguments->at, "The router")->type_name("HOST:PORT")->capture_default_str();
  arguments->cluster.add_to(app, Role::output);
  app.footer(
      "It needs an output's key that covers both names, or an admin's. It returns once the cut is made and saved.");
  return [arguments] { return run_route(*arguments); };
});

}  // namespace
}  // namespace framealign::cli
