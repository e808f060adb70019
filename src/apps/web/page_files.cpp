#include "apps/web/page_files.h"

namespace framealign {

std::optional<WebResponse> page_file_at(const PageFiles& files, std::string_view path) {
  if (path == "/") path = "/index.html";
  const auto found = files.find(path);
  if (found == files.end()) return std::nullopt;
  const std::string type = path.ends_with(".js") ? "javascript" : std::string(path.substr(path.rfind('.') + 1));
  return WebResponse{200, std::string(found->second), "text/" + type + "; charset=utf-8"};
}

}  // namespace framealign
