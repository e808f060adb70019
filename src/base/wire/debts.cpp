#include "base/wire/debts.h"

#include <algorithm>
#include <set>

#include "base/core/camera_choice.h"
#include "base/core/track_name.h"

namespace framealign {
namespace {

bool includes(const std::string& wider, const std::string& cameras) {
  return is_pattern(cameras) ? is_pattern(wider) && key_covers({wider}, {cameras}) : selects(wider, cameras);
}

bool includes_with_sound(const std::string& wider, const std::string& cameras) {
  return includes(wider, cameras) || includes(wider, std::string(camera_of(cameras)));
}

bool may_overlap(const std::string& one, const std::string& other) {
  static constexpr std::string_view kSpecial = "*?[]\\";
  const auto head = [](std::string_view pattern) { return pattern.substr(0, pattern.find_first_of(kSpecial)); };
  const auto tail = [](std::string_view pattern) { return pattern.substr(pattern.find_last_of(kSpecial) + 1); };
  return is_pattern(one) && is_pattern(other) &&
         (head(one).starts_with(head(other)) || head(other).starts_with(head(one))) &&
         (tail(one).ends_with(tail(other)) || tail(other).ends_with(tail(one)));
}

}  // namespace

bool has_sound(const Hold& hold) {
  return std::ranges::any_of(hold.cameras, [](const std::string& each) { return each.ends_with(kAnySound); });
}

Debts debts_of(const Hold& hold) {
  if (!hold.debts.empty()) return between(hold.debts, hold.from, hold.to);
  const std::set<std::string_view> all(hold.cameras.begin(), hold.cameras.end());
  Debts debts;
  for (const std::string_view cameras : all) {
    if (!cameras.ends_with(kAnySound) || !all.contains(cameras.substr(0, cameras.size() - kAnySound.size())))
      debts.push_back({std::string(cameras), hold.from, hold.to});
  }
  return debts;
}

Debts debts_left_by(const Hold& hold, const std::vector<std::string>& cameras) {
  if (!hold.is_honoured()) return {};
  Debts all = between(hold.is_reminder() ? share_of(debts_of(hold), cameras) : debts_of(hold), hold.written_through);
  if (hold.behind.empty()) return all;
  Debts left = between(all, hold.heard_through);
  for (const Debt& lack : hold.behind) {
    for (Debt debt : share_of(between(all, lack.since, hold.heard_through), {lack.cameras})) {
      if (debt.machine == 0) debt.machine = lack.machine;
      if (lack.machine == 0 || debt.machine == lack.machine) left.push_back(std::move(debt));
    }
  }
  return left;
}

Hold hold_for(const Debts& debts, bool with_sound, HoldState state) {
  Hold hold{.from = ClusterTime::max(), .state = state, .debts = debts};
  std::set<std::string> named;
  for (const Debt& debt : debts) {
    hold.from = std::min(hold.from, debt.since);
    if (!named.insert(debt.cameras).second) continue;
    hold.cameras.push_back(debt.cameras);
    if (with_sound) hold.cameras.push_back(debt.cameras + std::string(kAnySound));
  }
  return hold;
}

Debts between(Debts debts, ClusterTime since, ClusterTime until) {
  for (Debt& debt : debts) {
    debt.since = std::max(debt.since, since);
    debt.until = std::min(debt.until, until);
  }
  std::erase_if(debts, [](const Debt& debt) { return debt.since >= debt.until; });
  return debts;
}

Debts share_of(const Debts& debts, const std::vector<std::string>& cameras) {
  Debts share;
  for (const Debt& debt : debts) {
    if (std::ranges::any_of(cameras,
                            [&](const std::string& each) { return includes_with_sound(each, debt.cameras); })) {
      share.push_back(debt);
      continue;
    }
    for (const std::string& each : cameras) {
      if (includes_with_sound(debt.cameras, each) || may_overlap(debt.cameras, each))
        share.push_back({each, debt.since, debt.until, debt.machine});
    }
  }
  return share;
}

Debts without(const Debts& debts, Debts others) {
  std::ranges::sort(others, {}, &Debt::since);
  Debts left;
  for (Debt rest : debts) {
    for (const Debt& other : others) {
      if (rest.since >= rest.until || other.since >= rest.until) break;
      if (other.until <= rest.since || (other.machine != 0 && other.machine != rest.machine) ||
          !includes(other.cameras, rest.cameras))
        continue;
      if (rest.since < other.since) left.push_back({rest.cameras, rest.since, other.since, rest.machine});
      rest.since = other.until;
    }
    if (rest.since < rest.until) left.push_back(std::move(rest));
  }
  return left;
}

Debts not_among(Debts debts, const Debts& others) {
  std::erase_if(debts, [&](const Debt& debt) { return without({debt}, others).empty(); });
  return debts;
}

std::vector<WrittenRange> joined(std::vector<WrittenRange> written, const std::vector<WrittenRange>& more) {
  written.insert(written.end(), more.begin(), more.end());
  const auto start_of = [](const WrittenRange& each) {
    return std::tie(each.log, each.entries.run, each.entries.first, each.since);
  };
  std::ranges::sort(written, [&](const WrittenRange& one, const WrittenRange& other) {
    return std::pair(start_of(one), other.entries.end) < std::pair(start_of(other), one.entries.end);
  });
  written.erase(std::ranges::unique(written, {}, start_of).begin(), written.end());
  return written;
}

}  // namespace framealign
