#include "media/router/route_file.h"

#include <asio/post.hpp>
#include <sstream>
#include <utility>

#include "platform/access/files.h"

namespace framealign::media {
namespace {

Result<> write_routes(const std::filesystem::path& path, const Routes& routes) {
  std::string text;
  for (const auto& [destination, camera] : routes) text += fmt::format("{}\t{}\n", destination, camera);
  return write_private_file(path, text, IfExists::replace);
}

}  // namespace

Result<> RouteFile::open() {
  std::error_code reported_by_writing;
  const Result<std::string> text = std::filesystem::exists(path_, reported_by_writing) ? read_file(path_) : "";
  if (!text) return tl::unexpected(text.error());
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    const size_t tab = line.find('\t');
    if (tab == std::string::npos || !check_name(line.substr(0, tab)) || !check_name(line.substr(tab + 1)))
      return failure("{} is not a file of routes; remove it, or give another with --routes", path_.string());
    routes_[line.substr(0, tab)] = line.substr(tab + 1);
  }
  return make_folder(path_.parent_path()).and_then([this] { return write_routes(path_, routes_); });
}

void RouteFile::save(const std::string& destination, const std::string& camera, std::function<void(Result<>)> done) {
  routes_[destination] = camera;
  asio::post(saver_, [this, routes = routes_, done = std::move(done)] {
    host_.post([done, saved = write_routes(path_, routes)] { done(saved); });
  });
}

}  // namespace framealign::media
