#include "node/server/report_board.h"

#include <algorithm>
#include <set>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxBytesOfAKind = kMaxBodyBytes / 3;  // so that a NodeReport always fits one message

// Cameras that the earlier report had, open or closed, and that the later one does not have open.
std::vector<ClosedCamera> closed_between(const AgentReport& earlier, const AgentReport& later, Duration passed) {
  std::set<std::string_view> open;
  for (const CameraReport& camera : later.cameras) open.insert(camera.name);
  std::vector<ClosedCamera> closed;
  const auto keep = [&](const std::string& name, Duration since) {
    if (!open.contains(name) && since < kRememberOffline && closed.size() < kMaxCamerasPerAgent) {
      closed.push_back({name, since});
    }
  };
  for (const CameraReport& camera : earlier.cameras) keep(camera.name, passed);
  for (const ClosedCamera& camera : earlier.closed) keep(camera.name, camera.since + passed);
  return closed;
}

// Past the limit, the longest silent go first.
template <class Posts>
void trim(Posts& posts, Duration kept_for, MachineTime now) {
  std::erase_if(posts, [&](const auto& post) { return now - post.second.at > kept_for; });
  size_t bytes = 0;
  for (const auto& [instance, post] : posts) bytes += post.bytes;
  if (bytes <= kMaxBytesOfAKind) return;
  std::multimap<MachineTime, uint64_t> by_age;
  for (const auto& [instance, post] : posts) by_age.emplace(post.at, instance);
  for (auto oldest = by_age.begin(); bytes > kMaxBytesOfAKind; ++oldest) {
    bytes -= posts.extract(oldest->second).mapped().bytes;
  }
}

template <class Posts, class Report>
void put(Posts& posts, Report report, MachineTime now) {
  const uint64_t instance = report.instance;
  const size_t bytes = wire::encoded_size(report);
  posts[instance] = {std::move(report), now, bytes};
}

template <class Posts, class Report>
void copy_out(const Posts& posts, std::vector<Report>& reports, MachineTime now) {
  for (const auto& [instance, post] : posts) reports.emplace_back(post.report).silence = now - post.at;
}

}  // namespace

void ReportBoard::post(AgentReport report) {
  const MachineTime now = host_.now();
  report.closed.clear();
  if (const auto earlier = agents_.find(report.instance); earlier != agents_.end()) {
    report.closed = closed_between(earlier->second.report, report, now - earlier->second.at);
  }
  put(agents_, std::move(report), now);
}

void ReportBoard::post(OutputReport report) { put(outputs_, std::move(report), host_.now()); }

void ReportBoard::forget_old() {
  trim(agents_, kRememberAgents, host_.now());
  trim(outputs_, kRememberOffline, host_.now());
}

void ReportBoard::add_to(NodeReport& report) const {
  copy_out(agents_, report.agents, host_.now());
  copy_out(outputs_, report.outputs, host_.now());
}

}  // namespace framealign
