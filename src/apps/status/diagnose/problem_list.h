#pragma once

#include <string>
#include <vector>

#include "apps/status/model/overview.h"

namespace framealign {

inline constexpr size_t kFoldFrom = 3;  // problems that are alike

std::string problem_key(std::string_view cause, Subject subject, std::string_view name);
Problem fold(std::vector<Problem> alike);  // into one, with the words of the first

// Collects problems, and makes one line of those that are alike.
class ProblemList {
 public:
  void about(Subject subject, std::string name);  // those that follow
  // The problem may be changed until the next is added.
  Problem& add(Severity severity, std::string cause, std::string what, const std::string& advice);
  // The same, for one that joins others of its cause and `group`, once there are a few.
  Problem& add_alike(const std::string& group, Severity severity, std::string cause, std::string what,
                     const std::string& advice);
  void leave_out(std::string_view cause, Subject subject, std::string_view name);  // since another line says more
  std::vector<Problem> take();                                                     // errors first

 private:
  struct Added {
    Problem problem;
    std::string advice;
  };

  Subject subject_ = Subject::cluster;
  std::string name_;
  std::vector<Added> added_;
  std::set<std::string> left_out_;  // keys
};

}  // namespace framealign
