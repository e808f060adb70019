#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "apps/web/web_server.h"

namespace framealign {

// A folder `page`, as CMake's framealign_page() compiles it in: each file's content, by its path in a request.
using PageFiles = std::map<std::string_view, std::string_view>;

std::optional<WebResponse> page_file_at(const PageFiles& files, std::string_view path);

}  // namespace framealign
