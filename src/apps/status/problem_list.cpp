#include "apps/status/problem_list.h"

#include <algorithm>
#include <map>

namespace framealign {
namespace {
constexpr size_t kFoldFrom = 3;

std::string key_of(std::string_view cause, Subject subject, std::string_view name) {
  return fmt::format("{} {} {}", cause, name_of(subject), name);
}

}  // namespace

void ProblemList::about(Subject subject, std::string name) {
  subject_ = subject;
  name_ = std::move(name);
}

Problem& ProblemList::add(Severity severity, std::string cause, std::string what, const std::string& advice) {
  std::string key = key_of(cause, subject_, name_);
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
  added_.back().shared_key = fmt::format("{} {}s {}", problem.cause, name_of(subject_), group);
  return problem;
}

void ProblemList::leave_out(std::string_view cause, Subject subject, std::string_view name) {
  left_out_.insert(key_of(cause, subject, name));
}

void ProblemList::fold(Added& first, const std::vector<Added*>& others) {
  Problem& joint = first.problem;
  std::vector<std::string> names;
  for (Added* other : others) {
    Problem& problem = other->problem;
    names.push_back(problem.name);
    joint.concerns.merge(problem.concerns);
    joint.off_air.merge(problem.off_air);
    joint.dismiss.insert(joint.dismiss.end(), problem.dismiss.begin(), problem.dismiss.end());
    joint.began_ago = std::min(joint.began_ago, problem.began_ago);
    joint.ended_ago = std::min(joint.ended_ago, problem.ended_ago);
    problem.cause.clear();
  }
  joint.what += fmt::format(", and likewise {}", some_of(names));
  joint.key = first.shared_key;
}

std::vector<Problem> ProblemList::take() {
  std::erase_if(added_, [this](const Added& added) { return left_out_.contains(added.problem.key); });
  std::ranges::stable_sort(added_, std::greater(), [](const Added& added) { return added.problem.severity; });
  std::map<std::string, std::vector<Added*>> alike;
  for (Added& added : added_) {
    if (!added.shared_key.empty()) alike[added.shared_key].push_back(&added);
  }
  for (const auto& [key, group] : alike) {
    if (group.size() >= kFoldFrom) fold(*group.front(), {group.begin() + 1, group.end()});
  }
  std::vector<Problem> problems;
  for (auto& [problem, advice, shared_key] : added_) {
    if (problem.cause.empty()) continue;
    problem.text = advice.empty() ? problem.what : fmt::format("{}; {}", problem.what, advice);
    problems.push_back(std::move(problem));
  }
  return problems;
}

}  // namespace framealign
