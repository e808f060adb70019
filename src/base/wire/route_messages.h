#pragma once

#include <string>
#include <vector>

#include "base/wire/session.h"

// `framealign route` and a router, over TCP at the router's port.
namespace framealign {

inline constexpr auto kDefaultRouterAddress = "127.0.0.1:9000";
// A router answers within this long, since it waits for the camera's keyframe.
inline constexpr Duration kRouteWithin = 20s;

struct Route {
  std::string destination;
  std::string camera;
  FRAMEALIGN_FIELDS(destination, camera)
};

struct RouteRequest {
  static constexpr auto kType = MessageType::route_request;
  Route route;  // an empty one only asks
  FRAMEALIGN_FIELDS(route)
};

// Once the destination shows the camera, and that is on the router's disk. A refusal is a Goodbye.
struct RouteAnswer {
  static constexpr auto kType = MessageType::route_answer;
  std::vector<Route> routes;
  std::vector<uint32_t> rough_ms;  // for each: the bound of its camera's time if that is rough, or else 0
  std::vector<uint8_t> replaying;  // for each: 1 while a replay is on air in that camera's place
  FRAMEALIGN_FIELDS(routes, wire::kMayEnd, rough_ms, wire::kMayEnd, replaying)
};

// For the SRT readers of the key that opened this link.
struct PassphraseRequest {
  static constexpr auto kType = MessageType::passphrase_request;
  FRAMEALIGN_FIELDS()
};

struct PassphraseAnswer {
  static constexpr auto kType = MessageType::passphrase_answer;
  std::string passphrase;
  FRAMEALIGN_FIELDS(passphrase)
};

}  // namespace framealign
