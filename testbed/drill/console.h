#pragma once

#include <string>
#include <string_view>

#include "base/core/time.h"

namespace framealign::drill {

// A drill's progress, on stderr. A terminal gets one line that is redrawn; a file gets a line every few seconds.
class Console {
 public:
  Console();
  Console(const Console&) = delete;
  Console& operator=(const Console&) = delete;
  ~Console() { erase_progress(); }

  void say(std::string_view text);
  bool wants_progress() const;
  void show_progress(std::string_view text);

 private:
  void erase_progress();

  bool terminal_;
  bool progress_shown_ = false;
  Duration next_progress_;
};

}  // namespace framealign::drill
