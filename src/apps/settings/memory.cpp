#include "apps/settings/memory.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace framealign {
namespace {

namespace fs = std::filesystem;

fs::path own_control_group() {
  constexpr std::string_view kUnified = "0::";
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (line.starts_with(kUnified)) return fs::path(line.substr(kUnified.size())).relative_path();
  }
  return {};
}

}  // namespace

uint64_t usable_memory_bytes() {
  auto bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (fs::path group = own_control_group();; group = group.parent_path()) {
    // With no limit, the file says "max".
    if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup" / group / "memory.max") >> limit) {
      bytes = std::min(bytes, limit);
    }
    if (group.empty()) return bytes;
  }
}

}  // namespace framealign
