#include "playout/copier/scope.h"

#include <algorithm>
#include <set>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"

namespace framealign {
namespace {

std::string as_pattern(const std::string& name_or_pattern) {
  if (is_pattern(name_or_pattern)) return name_or_pattern;
  std::string pattern;
  for (const char letter : name_or_pattern) {
    if (letter == '[' || letter == '\\') pattern += '\\';
    pattern += letter;
  }
  return pattern;
}

}  // namespace

Debts debts_of(const std::vector<Term>& terms) {
  Debts debts;
  for (const Term& term : terms) debts.push_back({term.cameras, term.since, term.until, term.machine});
  return debts;
}

void take_on(std::vector<Term>& terms, const Debts& debts, const View& view) {
  for (const Debt& debt : not_among(between(debts, ClusterTime(1ns)), debts_of(terms))) {
    auto term = std::ranges::find_if(terms, [&](const Term& each) {
      return each.cameras == debt.cameras && each.machine == debt.machine && each.since <= debt.until &&
             debt.since <= each.until;
    });
    if (term == terms.end())
      term = terms.insert(
          term, {.cameras = debt.cameras, .since = ClusterTime::max(), .until = debt.until, .machine = debt.machine});
    if (debt.since < term->since)
      std::tie(term->since, term->start) = std::pair(debt.since, occasion_at(view, debt.since));
    term->until = std::max(term->until, debt.until);
  }
}

void select_cameras(std::vector<Term>& terms, const std::vector<std::string>& cameras, ClusterTime now,
                    ClusterTime since, const Occasion& start) {
  for (Term& term : terms) {
    if (std::ranges::find(cameras, term.cameras) == cameras.end()) term.until = std::min(term.until, now);
  }
  for (const std::string& each : cameras) {
    const auto goes_on = [&](const Term& term) { return term.cameras == each && term.until == ClusterTime::max(); };
    if (std::ranges::none_of(terms, goes_on)) terms.push_back({each, since, ClusterTime::max(), start});
  }
}

Scope::Scope(std::vector<Term> terms, SoundNames sound, const std::vector<WrittenRange>& in_other_folders)
    : terms_(std::move(terms)), sound_(std::move(sound)) {
  for (const WrittenRange& written : in_other_folders) in_other_folders_.emplace(written.log, written);
}

void Scope::set_terms(std::vector<Term> terms) {
  terms_ = std::move(terms);
  cameras_of_logs_.clear();
  earlier_starts_.clear();
}

bool Scope::selects(const std::string& camera) const {
  return std::ranges::any_of(terms_, [&](const Term& term) { return framealign::selects(term.cameras, camera); });
}

const std::optional<std::string>& Scope::camera_of(const std::string& log) {
  const auto known = cameras_of_logs_.find(log);
  return (known != cameras_of_logs_.end() ? known : cameras_of_logs_.emplace(log, find_camera_of(log)).first)->second;
}

std::optional<std::string> Scope::find_camera_of(const std::string& log) const {
  for (const std::string& suffix : sound_.suffixes) {
    if (log.size() <= suffix.size() || !log.ends_with(suffix)) continue;
    std::string picture = log.substr(0, log.size() - suffix.size());
    if (!selects(picture)) break;
    if (sound_.is_wanted) return picture;
    if (std::ranges::find(terms_, log, &Term::cameras) == terms_.end()) return std::nullopt;
  }
  return selects(log) ? std::optional(log) : std::nullopt;
}

std::vector<std::string> Scope::logs_of(const std::string& camera) const {
  std::vector<std::string> logs{camera};
  for (const std::string& suffix : sound_.suffixes) logs.push_back(camera + suffix);
  return logs;
}

Period Scope::period_of(const std::string& camera) const {
  Period period{ClusterTime::max(), {}};
  std::vector<Term> own;
  std::ranges::copy_if(terms_, std::back_inserter(own),
                       [&](const Term& term) { return framealign::selects(term.cameras, camera); });
  for (Term& term : own) {
    if (term.machine == 0 || machines_of_cameras_.contains({camera, term.machine})) continue;
    term.since = term.until;
    term.start = {};
  }
  std::ranges::stable_sort(own, {}, [](const Term& term) { return std::pair(term.since, term.machine); });
  for (const Term& term : own) {
    if (term.since < period.since)
      std::tie(period.since, period.start, period.earlier_end) = std::tie(term.since, term.start, term.earlier_end);
    if (period.until != ClusterTime{} && period.until < term.since)
      period.breaks.push_back({period.until, {term.start.era, term.since}});
    period.until = std::max(period.until, std::min(term.until, end_));
  }
  for (const std::string& log : logs_of(camera)) {
    for (auto [each, end] = in_other_folders_.equal_range(log); each != end; ++each) {
      if (each->second.since <= period.since) period.in_other_folders[log].add(each->second.entries);
    }
  }
  if (period.until == end_) period.end = end_occasion_;
  if (const auto earlier = earlier_starts_.find(camera); earlier != earlier_starts_.end())
    period.since = std::min(period.since, earlier->second);
  return period;
}

bool Scope::reach_back(const Listing& listing) {
  const uint32_t first_era = first_term().start.era;
  const bool has_one_era = std::ranges::all_of(terms_, [&](const Term& term) { return term.start.era == first_era; });
  const auto is_usual = [&](const RunEra& era) {
    return has_one_era && era.era == first_era && era.doubt == 0ns && era.guesses.empty();
  };
  std::map<std::string, Period> periods;
  bool has_moved = false;
  for (const auto& [key, eras] : listing.eras_of_runs) {
    if (std::ranges::all_of(eras, is_usual)) continue;
    const std::optional<std::string>& camera = camera_of(key.camera);
    if (!camera) continue;
    if (!periods.contains(*camera)) periods[*camera] = period_of(*camera);
    Period& period = periods[*camera];
    if (const std::optional<ClusterTime> start = listing.eras.earliest_start(eras, period.start, period.since)) {
      earlier_starts_[*camera] = period.since = *start;
      has_moved = true;
    }
  }
  return has_moved;
}

bool Scope::note_machines(const Listing& listing) {
  std::set<uint64_t> named;
  for (const Term& term : terms_) {
    if (term.machine != 0) named.insert(term.machine);
  }
  if (named.empty()) return false;
  const size_t known = machines_of_cameras_.size();
  for (const auto& [key, origin] : listing.origins_of_runs) {
    if (!named.contains(origin.machine)) continue;
    if (const std::optional<std::string>& camera = camera_of(key.camera))
      machines_of_cameras_.emplace(*camera, origin.machine);
  }
  return machines_of_cameras_.size() > known;
}

void Scope::note_untraced_takes(const Listing& listing, ClusterTime seen_through) {
  if (listing.unlisted.empty()) return;
  for (Term& term : terms_) {
    const ClusterTime from = std::max(term.since, seen_through);
    if (term.untraced_from != ClusterTime{} || from >= std::min({term.until, end_, listing.horizon})) continue;
    const auto is_untraced = [&](const std::string& camera) {
      return framealign::selects(term.cameras, camera) && listing.untraceable_until(camera) > from;
    };
    if (listing.untraceable_until(term.cameras) > from || std::ranges::any_of(listing.known_cameras, is_untraced))
      term.untraced_from = from;
  }
}

std::optional<ClusterTime> Scope::earlier_start_of(const std::string& log) {
  if (earlier_starts_.empty()) return std::nullopt;
  const auto earlier = earlier_starts_.find(camera_of(log).value_or(""));
  return earlier == earlier_starts_.end() ? std::nullopt : std::optional(earlier->second);
}

const Term& Scope::first_term() const { return *std::ranges::min_element(terms_, {}, &Term::since); }

ClusterTime Scope::end() const { return std::min(end_, std::ranges::max_element(terms_, {}, &Term::until)->until); }

LedgerQuery Scope::query() const {
  LedgerQuery query{.from = start(), .to = end()};
  std::set<std::string_view> named;
  for (const Term& term : terms_) {
    if (!named.insert(term.cameras).second) continue;
    query.cameras.push_back(term.cameras);
    if (!sound_.is_wanted || sound_.suffixes.empty()) continue;
    const std::string sound = as_pattern(term.cameras) + sound_.suffixes.front() + '*';
    if (check_name(sound)) query.companions.push_back(sound);
  }
  return query;
}

}  // namespace framealign
