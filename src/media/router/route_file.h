#pragma once

#include <asio/thread_pool.hpp>
#include <filesystem>
#include <functional>

#include "media/router/doorkeeper.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Keeps routes across restarts: a line for each, with tabs between the destination, its camera and its first camera.
class RouteFile {
 public:
  struct Entry {
    std::string camera;
    std::string first_camera;  // that the options named when it was routed; older files do not say
  };

  RouteFile(std::filesystem::path path, RealHost& host) : path_(std::move(path)), host_(host) {}
  ~RouteFile() { saver_.join(); }
  RouteFile(const RouteFile&) = delete;
  RouteFile& operator=(const RouteFile&) = delete;

  Result<> open();  // fails unless it could also write there
  // The later word counts: a route, or a change of the destination's first camera.
  std::string camera_of(const std::string& destination, const std::string& first_camera) const;
  bool has_another_first_camera(const std::string& destination, const std::string& first_camera) const;
  // Syncing can take longer than a frame may wait, so another thread does it. `done` runs in the host's loop.
  void save(const std::string& destination, const Entry& entry, std::function<void(Result<>)> done);

 private:
  std::filesystem::path path_;
  RealHost& host_;
  std::map<std::string, Entry> routes_;
  asio::thread_pool saver_{1};
};

}  // namespace framealign::media
