#include "apps/cli/reload.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/wire/codec.h"
#include "platform/io/real_host.h"

namespace framealign::cli {
namespace {

constexpr auto kReloadableGroup = "Options that a reload of the show file changes in place";
constexpr Duration kLookInterval = 50ms;

struct Supervision {
  bool active = false;
  bool retired = false;
  Duration next_look{};
};

Supervision& supervision() {
  static Supervision state;
  return state;
}

std::optional<std::vector<std::string>> receive(int flags) {
  const ssize_t size = ::recv(STDIN_FILENO, nullptr, 0, flags | MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return std::nullopt;
  std::vector<std::byte> message(static_cast<size_t>(size));
  if (::recv(STDIN_FILENO, message.data(), message.size(), 0) != size) return std::nullopt;
  auto words = wire::decode<std::vector<std::string>>(message);
  if (!words) return std::nullopt;
  std::ranges::reverse(*words);
  supervision().retired = !words->empty() && words->back() == kRetiredWord;
  if (supervision().retired) words->pop_back();
  return words;
}

// The kernel's signal of a parent's death would also come when an agent restarts in place.
void die_with_supervisor() {
  std::thread([] {
    sigset_t all{};
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    pollfd hang_up{STDIN_FILENO, POLLRDHUP, 0};
    while (::poll(&hang_up, 1, -1) <= 0) {
    }
    ::raise(SIGKILL);
  }).detach();
}

// Its supervisor may have died as it started. A hang-up would tell of that too late.
bool is_orphan() {
  ucred supervisor{};
  socklen_t size = sizeof supervisor;
  ::getsockopt(STDIN_FILENO, SOL_SOCKET, SO_PEERCRED, &supervisor, &size);
  return supervisor.pid != ::getppid();
}

}  // namespace

CLI::Option* reloadable(CLI::Option* option) { return option->group(kReloadableGroup); }

bool is_reloadable(const CLI::Option& option) { return option.get_group() == kReloadableGroup; }

bool is_supervised() { return supervision().active; }

bool is_retired() { return supervision().retired; }

void report_begun() {
  if (is_supervised()) ::send(STDIN_FILENO, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::vector<std::string> become_supervised() {
  supervision().active = true;
  std::optional<std::vector<std::string>> words = receive(0);
  if (!words || is_orphan()) throw CLI::ValidationError(std::string(kSupervisedFlag), "no agent or gateway runs this");
  die_with_supervisor();
  return *words;
}

std::optional<std::vector<std::string>> take_new_words() {
  if (!is_supervised() || raw_now() < supervision().next_look) return std::nullopt;
  supervision().next_look = raw_now() + kLookInterval;
  return receive(MSG_DONTWAIT);
}

}  // namespace framealign::cli
