#include "apps/status/diagnose/problem_list.h"

#include <algorithm>
#include <map>
#include <span>
#include <utility>

namespace framealign {

std::string problem_key(std::string_view cause, Subject subject, std::string_view name) {
  return fmt::format("{} {} {}", cause, name_of(subject), name);
}

Problem fold(std::vector<Problem> alike) {
  Problem joint = alike.front();
  if (alike.size() == 1) return joint;
  std::vector<std::string> names;
  for (const Problem& problem : std::span(alike).subspan(1)) {
    names.push_back(problem.name);
    joint.concerns.insert(problem.concerns.begin(), problem.concerns.end());
    joint.off_air.insert(problem.off_air.begin(), problem.off_air.end());
    joint.dismiss.insert(joint.dismiss.end(), problem.dismiss.begin(), problem.dismiss.end());
    joint.began_ago = std::min(joint.began_ago, problem.began_ago);
    joint.is_first_hand &= problem.is_first_hand;
    joint.ended_ago = std::min(joint.ended_ago, problem.ended_ago);
  }
  joint.what += fmt::format(", and likewise {}", some_of(names));
  joint.key = joint.shared_key;
  joint.parts = std::move(alike);
  return joint;
}

void ProblemList::about(Subject subject, std::string name) {
  subject_ = subject;
  name_ = std::move(name);
}

Problem& ProblemList::add(Severity severity, std::string cause, std::string what, const std::string& advice) {
  std::string key = problem_key(cause, subject_, name_);
  Problem problem{.severity = severity,
                  .subject = subject_,
                  .name = name_,
                  .cause = std::move(cause),
                  .what = std::move(what),
                  .key = std::move(key),
                  .concerns = {{subject_, name_}}};
  return added_.emplace_back(Added{std::move(problem), advice}).problem;
}

Problem& ProblemList::add_alike(const std::string& group, Severity severity, std::string cause, std::string what,
                                const std::string& advice) {
  Problem& problem = add(severity, std::move(cause), std::move(what), advice);
  problem.shared_key = fmt::format("{} {}s {}", problem.cause, name_of(subject_), group);
  return problem;
}

void ProblemList::leave_out(std::string_view cause, Subject subject, std::string_view name) {
  left_out_.insert(problem_key(cause, subject, name));
}

std::vector<Problem> ProblemList::take() {
  std::erase_if(added_, [this](const Added& added) { return left_out_.contains(added.problem.key); });
  std::ranges::stable_sort(added_, std::greater(), [](const Added& added) { return added.problem.severity; });
  std::map<std::string, std::vector<Added*>> alike;
  for (Added& added : added_) {
    if (!added.problem.shared_key.empty()) alike[added.problem.shared_key].push_back(&added);
  }
  for (const auto& [key, group] : alike) {
    if (group.size() < kFoldFrom) continue;
    std::vector<Problem> parts;
    for (Added* added : group) parts.push_back(std::exchange(added->problem, {}));
    group.front()->problem = fold(std::move(parts));
  }
  std::vector<Problem> problems;
  for (auto& [problem, advice] : added_) {
    if (problem.cause.empty()) continue;
    problem.text = advice.empty() ? problem.what : fmt::format("{}; {}", problem.what, advice);
    problems.push_back(std::move(problem));
  }
  return problems;
}

}  // namespace framealign
