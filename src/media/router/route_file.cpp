#include "media/router/route_file.h"

#include <asio/post.hpp>
#include <sstream>
#include <utility>

#include "platform/access/files.h"

namespace framealign::media {
namespace {

Result<> write_routes(const std::filesystem::path& path, const std::map<std::string, RouteFile::Entry>& routes) {
  std::string text;
  for (const auto& [destination, entry] : routes)
    text += fmt::format("{}\t{}\t{}\n", destination, entry.camera, entry.first_camera);
  return write_private_file(path, text, IfExists::replace);
}

}  // namespace

Result<> RouteFile::open() {
  std::error_code reported_by_writing;
  const Result<std::string> text = std::filesystem::exists(path_, reported_by_writing) ? read_file(path_) : "";
  if (!text) return tl::unexpected(text.error());
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string destination;
    Entry entry;
    for (std::string* field : {&destination, &entry.camera, &entry.first_camera}) std::getline(fields, *field, '\t');
    if (!check_name(destination) || !check_name(entry.camera))
      return failure("{} is not a file of routes; remove it, or give another with --routes", path_.string());
    routes_[destination] = entry;
  }
  return make_folder(path_.parent_path()).and_then([this] { return write_routes(path_, routes_); });
}

std::string RouteFile::camera_of(const std::string& destination, const std::string& first_camera) const {
  const auto found = routes_.find(destination);
  return found == routes_.end() || has_another_first_camera(destination, first_camera) ? first_camera
                                                                                       : found->second.camera;
}

bool RouteFile::has_another_first_camera(const std::string& destination, const std::string& first_camera) const {
  const auto found = routes_.find(destination);
  return found != routes_.end() && !found->second.first_camera.empty() && found->second.first_camera != first_camera;
}

void RouteFile::save(const std::string& destination, const Entry& entry, std::function<void(Result<>)> done) {
  routes_[destination] = entry;
  asio::post(saver_, [this, routes = routes_, done = std::move(done)] {
    host_.post([done, saved = write_routes(path_, routes)] { done(saved); });
  });
}

}  // namespace framealign::media
