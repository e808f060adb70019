#include "testbed/drill/console.h"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <utility>

#include "platform/io/real_host.h"

namespace framealign::drill {
namespace {

constexpr Duration kTerminalInterval = 250ms;
constexpr Duration kFileInterval = 5s;
constexpr size_t kDefaultColumns = 80;

size_t columns() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : kDefaultColumns;
}

// Unlike fmt::print, it does not throw when the reader has gone.
void put(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

}  // namespace

Console::Console()
    : terminal_(isatty(STDERR_FILENO) != 0), next_progress_(raw_now() + (terminal_ ? 0s : kFileInterval)) {}

void Console::say(std::string_view text) {
  erase_progress();
  put(fmt::format("{}\n", text));
}

bool Console::wants_progress() const { return raw_now() >= next_progress_; }

void Console::show_progress(std::string_view text) {
  next_progress_ = raw_now() + (terminal_ ? kTerminalInterval : kFileInterval);
  if (!terminal_) {
    say(text);
    return;
  }
  put(fmt::format("\r{}\033[K", text.substr(0, columns() - 1)));
  progress_shown_ = true;
}

void Console::erase_progress() {
  if (std::exchange(progress_shown_, false)) put("\r\033[K");
}

}  // namespace framealign::drill
