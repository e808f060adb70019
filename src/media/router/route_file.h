#pragma once

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <functional>

#include "media/router/doorkeeper.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Keeps routes across restarts: a line for each, with a tab between the destination and its camera.
class RouteFile {
 public:
  RouteFile(std::filesystem::path path, RealHost& host) : path_(std::move(path)), host_(host) {}
  ~RouteFile() { saver_.join(); }
  RouteFile(const RouteFile&) = delete;
  RouteFile& operator=(const RouteFile&) = delete;

  Result<> open();  // fails unless it could also write there
  const Routes& routes() const { return routes_; }
  // Syncing can take longer than a frame may wait, so another thread does it. `done` runs in the host's loop.
  void save(const std::string& destination, const std::string& camera, std::function<void(Result<>)> done);

 private:
  std::filesystem::path path_;
  RealHost& host_;
  Routes routes_;
  asio::thread_pool saver_{1};
};

}  // namespace framealign::media
