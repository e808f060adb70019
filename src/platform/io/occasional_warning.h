#pragma once

#include <string_view>

#include "platform/io/loop.h"

namespace framealign::io {

// For trouble that repeats too often to log each time.
class OccasionalWarning {
 public:
  void log(Loop& loop, std::string_view text) {
    constexpr Duration kInterval = 10s;
    if (loop.now() < next_) return;
    next_ = loop.now() + kInterval;
    loop.log(Severity::warning, text);
  }

 private:
  MachineTime next_ = MachineTime::min();
};

}  // namespace framealign::io
