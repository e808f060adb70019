#pragma once

#include <filesystem>
#include <functional>

#include "media/common/endpoint.h"
#include "media/out/selection.h"
#include "media/router/doorkeeper.h"

namespace framealign::media {

struct RouterOptions {
  Endpoint at;  // SRT on its UDP port, and `framealign route` on its TCP port
  Duration delay = kDefaultDelay;
  Routes destinations;  // with the camera that each shows until it is first routed
  std::filesystem::path routes_file;
  std::string pair;  // unless empty: it shares its routes and channels with every router that gives this name
  std::function<std::optional<Routes>()> changed_destinations;  // asked often, if it is set
};

// Serves SRT readers until it is stopped. The selection's cameras are patterns, and its key must be a node's.
Result<> run_router(const Selection& selection, const RouterOptions& options);

}  // namespace framealign::media
