#include "playout/copier/scope.h"

#include <algorithm>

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

void Scope::set_terms(std::vector<Term> terms) {
  terms_ = std::move(terms);
  cameras_of_logs_.clear();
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

Period Scope::period_of(const std::string& camera) const {
  Period period{ClusterTime::max(), {}};
  for (const Term& term : terms_) {
    if (framealign::selects(term.cameras, camera))
      period = {std::min(period.since, term.since), std::max(period.until, std::min(term.until, end_))};
  }
  return period;
}

ClusterTime Scope::start() const { return std::ranges::min_element(terms_, {}, &Term::since)->since; }

ClusterTime Scope::end() const { return std::min(end_, std::ranges::max_element(terms_, {}, &Term::until)->until); }

LedgerQuery Scope::query() const {
  LedgerQuery query{.from = start(), .to = end()};
  for (const Term& term : terms_) {
    query.cameras.push_back(term.cameras);
    if (!sound_.is_wanted || sound_.suffixes.empty() || term.cameras.ends_with('*')) continue;
    const std::string sound = as_pattern(term.cameras) + sound_.suffixes.front() + '*';
    if (check_name(sound)) query.companions.push_back(sound);
  }
  return query;
}

}  // namespace framealign
