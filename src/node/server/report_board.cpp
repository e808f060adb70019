#include "node/server/report_board.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxBytesOfAKind = kMaxBodyBytes / 3;  // so that a NodeReport always fits one message
constexpr Duration kNewDismissal = 1min;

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

void ReportBoard::post(AgentReport report) { put(agents_, std::move(report), host_.now()); }

void ReportBoard::post(OutputReport report) { put(outputs_, std::move(report), host_.now()); }

void ReportBoard::dismiss(const std::vector<std::string>& names, WallTime time_of_day) {
  for (const std::string& name : names) dismissals_.push_back({{name, time_of_day}, host_.now()});
  while (dismissals_.size() > kMaxDismissals) dismissals_.pop_front();
}

void ReportBoard::forget_old() {
  trim(agents_, kRememberAgents, host_.now());
  trim(outputs_, kRememberOffline, host_.now());
}

void ReportBoard::add_to(NodeReport& report) const {
  copy_out(agents_, report.agents, host_.now());
  copy_out(outputs_, report.outputs, host_.now());
  report.page = kept_.page;
  for (const auto& dismissal : dismissals_) {
    if (host_.now() - dismissal.at < kNewDismissal) report.dismissals.push_back(dismissal.report);
  }
}

void ReportBoard::add_logbook_to(NodeReport& report) const {
  report.logbook = kept_.logbook;
  report.dismissals.clear();
  for (const auto& dismissal : dismissals_) report.dismissals.push_back(dismissal.report);
}

}  // namespace framealign
