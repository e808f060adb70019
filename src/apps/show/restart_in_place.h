#pragma once

#include <CLI/CLI.hpp>

#include "apps/show/supervisor.h"

namespace framealign::show {

// An agent becomes the program that is installed now, in the same process, so its cameras' inputs and encoders go on.
class RestartInPlace {
 public:
  void add_to(CLI::App& app);
  Result<KeptShow> take_kept() const;  // by this process's last program, if it had one

  static Result<> check_program();
  static Result<int> restart(const KeptShow& kept);  // returns only if it fails

 private:
  int descriptor_ = -1;
};

}  // namespace framealign::show
