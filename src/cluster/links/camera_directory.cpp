#include "cluster/links/camera_directory.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {
constexpr Duration kTimeToConnect = 2s;
constexpr Duration kLongestSilence = 365 * 24h;
}  // namespace

void CameraDirectory::Source::ask(ClusterTime since, MachineTime now) {
  if (!up() || asked_at_ || (names_asked_at && now - *names_asked_at < kAskInterval)) return;
  asked_at_ = now;
  send(ListCameras{since});
}

Result<> CameraDirectory::Source::handle(Message& message) {
  return wire::dispatch<CameraList>(message, [this](CameraList& list) -> Result<> {
    if (!asked_at_) return failure("it sent a list of cameras unasked");
    names = std::move(list.names);
    silent = std::move(list.silent);
    long_silent = std::move(list.long_silent.items);
    heard = std::move(list.heard);
    if (silent.empty() && list.unheard_ns.value > 0) silent = {{.silent_for = Duration(list.unheard_ns.value)}};
    names_asked_at = std::exchange(asked_at_, std::nullopt);
    return {};
  });
}

CameraDirectory::CameraDirectory(Host& host, std::string name)
    : host_(host),
      hello_{.purpose = Purpose::control, .name = std::move(name), .instance = host.random()},
      sources_([this](const Address& address) { return std::make_unique<Source>(host_, address, hello_); }) {}

void CameraDirectory::maintain(const View& view, ClusterTime since) {
  const MachineTime now = host_.now();
  sources_.follow(view);
  sources_.maintain(now);
  for (const Member& member : view.members) sources_.to(member).ask(since, now);
}

std::set<std::string> CameraDirectory::names() const {
  std::set<std::string> names;
  for (const auto& [member, source] : sources_) {
    if (source->up()) names.insert(source->names.begin(), source->names.end());
  }
  return names;
}

std::optional<MachineTime> CameraDirectory::complete_at() const {
  std::optional<MachineTime> oldest;
  for (const auto& [member, source] : sources_) {
    const bool is_new = source->connection() == 0 && host_.now() - source->changed_at() < kTimeToConnect;
    if (!source->up() && !is_new) continue;
    if (!source->names_asked_at) return std::nullopt;
    oldest = std::min(oldest.value_or(MachineTime::max()), *source->names_asked_at);
  }
  return oldest;
}

std::map<uint64_t, MachineTime> CameraDirectory::unheard_machines(bool however_long) const {
  std::map<uint64_t, MachineTime> last_heard;
  for (const auto& [member, source] : sources_) {
    if (!source->up() || !source->names_asked_at) continue;
    std::vector<MachineSilence> silent = source->silent;
    if (however_long) silent.insert(silent.end(), source->long_silent.begin(), source->long_silent.end());
    for (const auto& [machine, silent_for] : silent) {
      const MachineTime since = *source->names_asked_at - std::clamp(silent_for, 0ns, kLongestSilence);
      MachineTime& earliest = last_heard.try_emplace(machine, since).first->second;
      earliest = std::min(earliest, since);
    }
  }
  for (const auto& [member, source] : sources_) {
    if (!source->up()) continue;
    for (const uint64_t machine : source->heard) last_heard.erase(machine);
  }
  return last_heard;
}

std::optional<MachineTime> CameraDirectory::silent_since() const {
  const std::map<uint64_t, MachineTime> last_heard = unheard_machines(false);
  if (last_heard.empty()) return std::nullopt;
  return std::ranges::min(last_heard | std::views::values);
}

std::optional<MachineTime> CameraDirectory::last_lost_machine_at() const {
  const std::map<uint64_t, MachineTime> last_heard = unheard_machines(true);
  if (last_heard.empty()) return std::nullopt;
  return std::ranges::max(last_heard | std::views::values);
}

bool CameraDirectory::may_have_missed_cameras() const {
  const auto is_unheard = [this](const Member& member) {
    const Source* source = sources_.find(member.name);
    return source == nullptr || !source->names_asked_at;
  };
  return std::cmp_greater_equal(std::ranges::count_if(sources_.members(), is_unheard), kCopies);
}

}  // namespace framealign
