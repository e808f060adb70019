#include "apps/status/model/capacity.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <memory>
#include <vector>

#include "platform/access/crypto.h"
#include "platform/access/files.h"
#include "platform/io/real_host.h"

namespace framealign {
namespace {

constexpr uint64_t kBytesPerMegabit = 1'000'000 / 8;
constexpr uint64_t kLoopbackMbps = 100'000;
constexpr size_t kTrialWriteBytes = size_t{8} << 20;
constexpr size_t kTrialBytes = size_t{128} << 20;
constexpr Duration kLongestTrial = 500ms;

std::string numeric_host(const sockaddr* address) {
  std::array<char, NI_MAXHOST> text{};
  if (address == nullptr) return {};
  const socklen_t size = address->sa_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
  getnameinfo(address, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

std::string resolved(const std::string& host) {
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, nullptr, &found) != 0) return host;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  return numeric_host(found->ai_addr);
}

uint64_t number_in(const std::filesystem::path& file) {
  int64_t number = 0;
  std::ifstream(file) >> number;
  return static_cast<uint64_t>(std::max<int64_t>(number, 0));
}

uint64_t time_writes(const std::filesystem::path& scratch) {
  const Descriptor file(open(scratch.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_DSYNC | O_CLOEXEC, 0600));
  if (!file) return 0;
  unlink(scratch.c_str());
  std::vector<std::byte> noise(kTrialWriteBytes);  // as hard to compress as video
  fill_with_random(noise);
  const Duration start = raw_now();
  size_t written = 0;
  while (written < kTrialBytes && raw_now() - start < kLongestTrial &&
         write(file.get(), noise.data(), noise.size()) == std::ssize(noise)) {
    written += noise.size();
  }
  return static_cast<uint64_t>(static_cast<double>(written) / to_seconds(raw_now() - start));
}

}  // namespace

uint64_t link_speed(const Address& local) {
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return 0;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(interfaces, freeifaddrs);
  const std::string wanted = resolved(local.host);
  for (const ifaddrs* interface = interfaces; interface != nullptr; interface = interface->ifa_next) {
    if (numeric_host(interface->ifa_addr) != wanted) continue;
    if ((interface->ifa_flags & IFF_LOOPBACK) != 0) return kLoopbackMbps * kBytesPerMegabit;
    return number_in(fmt::format("/sys/class/net/{}/speed", interface->ifa_name)) * kBytesPerMegabit;
  }
  return 0;
}

uint64_t disk_speed(const std::filesystem::path& folder) {
  const std::filesystem::path kept = folder / "disk-speed";
  if (const uint64_t known = number_in(kept); known > 0) return known;
  const uint64_t speed = time_writes(folder / "disk-trial");
  std::ofstream(kept) << speed << '\n';
  return speed;
}

}  // namespace framealign
