#include "node/server/report_board.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/core/camera_choice.h"
#include "base/core/limits.h"
#include "base/wire/show_rolls.h"

namespace framealign {
namespace {

// So that a NodeReport always fits one message.
constexpr size_t kMaxBytesOfAKind = kMaxBodyBytes / 3;
constexpr size_t kMaxBytesOfShows = kMaxBodyBytes / 8;
constexpr size_t kMaxBytesOfRolls = kMaxBodyBytes / 16;
constexpr size_t kMaxBytesOfRelays = kMaxBodyBytes / 32;
constexpr Duration kRollLasts = 3s;  // reports come once a second
constexpr Duration kNewDismissal = 1min;

// Past the limit, the longest silent go first.
template <class Posts>
void trim(Posts& posts, Duration kept_for, size_t most_bytes, MachineTime now) {
  std::erase_if(posts, [&](const auto& post) { return now - post.second.at > kept_for; });
  size_t bytes = 0;
  for (const auto& [instance, post] : posts) bytes += post.bytes;
  if (bytes <= most_bytes) return;
  std::multimap<MachineTime, typename Posts::key_type> by_age;
  for (const auto& [instance, post] : posts) by_age.emplace(post.at, instance);
  for (auto oldest = by_age.begin(); bytes > most_bytes; ++oldest) {
    bytes -= posts.extract(oldest->second).mapped().bytes;
  }
}

// Reports that waited in a socket, as through a cut, come late and then together. Their sender may have died since,
// so they are dated by its own uptime.
template <class Posted>
MachineTime date_after(const Posted& last, Duration uptime, MachineTime now) {
  const auto plausible = [](Duration span) { return std::clamp<Duration>(span, 0ns, 24h * 3650); };
  const Duration sent_apart = plausible(uptime) - plausible(last.report.process.uptime);
  const Duration came_apart = now - last.came;
  const bool came_as_sent = std::chrono::abs(came_apart - sent_apart) < sent_apart / 2;
  return sent_apart <= 0ns || came_as_sent ? now : std::min(now, last.at + sent_apart);
}

template <class Posts, class Report>
void put(Posts& posts, Report report, MachineTime now) {
  const uint64_t instance = report.instance;
  const auto last = posts.find(instance);
  if (last != posts.end() && report.number < last->second.report.number) return;
  const MachineTime at = last != posts.end() ? date_after(last->second, report.process.uptime, now) : now;
  const size_t bytes = wire::nested_size(report);
  posts[instance] = {std::move(report), at, bytes, now};
}

template <class Posts, class Report>
void copy_out(const Posts& posts, std::vector<Report>& reports, MachineTime now) {
  for (const auto& [instance, post] : posts) reports.emplace_back(post.report).silence = now - post.at;
}

}  // namespace

// The roll outlasts its show, for `finish`, until an agent begins one that has no file.
void ReportBoard::post(AgentReport report) {
  const MachineTime now = host_.now();
  const auto has_lapsed = [&](const auto& each) {
    return now - each.second.at > std::max(kRollLasts, report.process.uptime);
  };
  if (std::ranges::all_of(rolls_, has_lapsed)) rolls_.clear();
  put(agents_, std::move(report), now);
}

void ReportBoard::post(OutputReport report) { put(outputs_, std::move(report), host_.now()); }

void ReportBoard::post(RelayReport report) { put(relays_, std::move(report), host_.now()); }

void ReportBoard::post(ShowReport report) {
  const MachineTime now = host_.now();
  ShowRoll roll = std::exchange(report.roll, {});
  const ShowPart sender{report.name, report.runner};
  for (Roll& each : rolls_ | std::views::values) {
    if (each.sender == sender) each.was_put_down = report.process.goodbye;
  }
  if (!report.process.goodbye) note(std::move(roll), sender);
  put(shows_, std::move(report), now);
}

// A file that nobody reports any more gives way to one whose key covers its own, or to a later edition of itself.
void ReportBoard::note(ShowRoll roll, const ShowPart& sender) {
  const MachineTime now = host_.now();
  const auto is_reported = [&](const Roll& each) { return now - each.at <= kRollLasts; };
  Roll& own = rolls_[roll.key_cameras];
  // A machine that is stopped after the show still has the newest file.
  const auto outranks_it = [&, modified = roll.modified](const Roll& each) {
    return modified < each.report.modified && (is_reported(each) || each.was_put_down);
  };
  if (outranks_it(own)) return;
  if (roll.parts != own.report.parts) {
    for (Roll& other : rolls_ | std::views::values)
      other.is_outdated |= !roll.parts.empty() && other.report.parts == own.report.parts;
    own.is_outdated = false;
  }
  own.bytes = wire::nested_size(roll);
  own.report = std::move(roll);
  own.at = now;
  own.sender = sender;
  own.was_put_down = false;
  std::erase_if(rolls_, [&](const auto& each) {
    return !is_reported(each.second) && !outranks_it(each.second) &&
           (each.second.is_outdated || key_covers(own.report.key_cameras, each.first));
  });
}

void ReportBoard::dismiss(const std::vector<std::string>& names, WallTime time_of_day) {
  for (const std::string& name : names) dismissals_.push_back({{name, time_of_day}, host_.now()});
  while (dismissals_.size() > kMaxDismissals) dismissals_.pop_front();
}

void ReportBoard::forget_old() {
  trim(agents_, kRememberAgents, kMaxBytesOfAKind, host_.now());
  trim(outputs_, kRememberOffline, kMaxBytesOfAKind, host_.now());
  trim(rolls_, kRememberAgents, kMaxBytesOfRolls, host_.now());
  trim(relays_, kRememberOffline, kMaxBytesOfRelays, host_.now());
  trim(shows_, kRememberAgents, kMaxBytesOfShows, host_.now());
}

void ReportBoard::add_to(NodeReport& report) const {
  copy_out(agents_, report.agents, host_.now());
  copy_out(outputs_, report.outputs, host_.now());
  copy_out(relays_, report.relays, host_.now());
  copy_out(shows_, report.shows, host_.now());
  for (const Roll& roll : rolls_ | std::views::values) add_roll(report.rolls, roll.report);
  report.roll = roll_of_all(report.rolls);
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
