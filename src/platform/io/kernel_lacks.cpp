#include "platform/io/kernel_lacks.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <optional>

#include "base/files/descriptor.h"

namespace framealign::io {
namespace {

constexpr int64_t kLeastBufferLimit = 8 << 20;

// The last figure of a setting. A container may not show it.
std::optional<int64_t> setting(const std::string& name) {
  std::ifstream file("/proc/sys/net/" + name);
  std::optional<int64_t> last;
  for (int64_t figure = 0; file >> figure;) last = figure;
  return last;
}

bool allows_bbr() {
  constexpr std::string_view kName = "bbr";
  const Descriptor trial(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return !trial || setsockopt(trial.get(), IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size()) == 0;
}

}  // namespace

std::vector<KernelLack> find_kernel_lacks() {
  std::vector<KernelLack> lacks;
  if (!allows_bbr()) lacks.push_back(KernelLack::bbr);
  const auto is_small = [](const char* name) { return setting(name).value_or(kLeastBufferLimit) < kLeastBufferLimit; };
  if (std::ranges::any_of(
          std::initializer_list<const char*>{"core/rmem_max", "core/wmem_max", "ipv4/tcp_rmem", "ipv4/tcp_wmem"},
          is_small)) {
    lacks.push_back(KernelLack::socket_buffers);
  }
  if (setting("ipv4/tcp_slow_start_after_idle").value_or(0) != 0) lacks.push_back(KernelLack::warm_idle_links);
  return lacks;
}

}  // namespace framealign::io
