#include "apps/show/child.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "base/wire/codec.h"

namespace framealign::show {
namespace {

constexpr size_t kLongestLine = 4096;
constexpr int kMostLastReads = 32;  // more than a pipe holds; whatever it started may still be writing

// Unlike fork(), this neither copies a large process nor runs our code in it.
Result<pid_t> spawn(const Child::Options& options, int input, int errors) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors, STDERR_FILENO);
  if (options.output >= 0) {
    posix_spawn_file_actions_adddup2(&actions, options.output, STDOUT_FILENO);
  } else {
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  if (!options.folder.empty()) posix_spawn_file_actions_addchdir_np(&actions, options.folder.c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<std::string> words = options.arguments;
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t id = 0;
  const int error = posix_spawn(&id, arguments.front(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return failure("cannot run {}: {}", words.front(), std::generic_category().message(error));
  return id;
}

class RealChild final : public Child {
 public:
  ~RealChild() override;

  bool tell(const std::vector<std::string>& words) const override;
  bool has_answered() const override;
  void signal(int number) const override;
  void drop_priority() const override;
  void let_go() override { id_ = 0; }
  Kept keep() override;
  bool group_has_gone() const override { return !watch_; }
  std::optional<Ending> ending() override;

 private:
  friend class Child;
  bool read_some();

  pid_t id_ = 0;
  Descriptor input_;
  Descriptor errors_;
  std::unique_ptr<WatchHandle> watch_;
  OnLine on_line_;
  std::string line_;
};

}  // namespace

int keep_open(const Descriptor& descriptor) {
  return descriptor ? ::fcntl(descriptor.get(), F_DUPFD, STDERR_FILENO + 1) : -1;
}

std::unique_ptr<Child> Child::adopt(RealHost& host, const Kept& kept, OnLine on_line) {
  siginfo_t state{};
  if (kept.id <= 0 || ::waitid(P_PID, static_cast<id_t>(kept.id), &state, WEXITED | WNOHANG | WNOWAIT) != 0)
    return nullptr;
  auto child = std::make_unique<RealChild>();
  child->id_ = kept.id;
  child->input_ = Descriptor(kept.input);
  child->errors_ = Descriptor(kept.errors);
  child->on_line_ = std::move(on_line);
  auto watch = host.watch_readable(kept.errors, [self = child.get()] { self->read_some(); });
  if (!watch) return nullptr;
  child->watch_ = std::move(*watch);
  return child;
}

Child::Kept RealChild::keep() { return {std::exchange(id_, 0), keep_open(input_), keep_open(errors_)}; }

Result<std::unique_ptr<Child>> Child::start(RealHost& host, const Options& options) {
  auto child = std::make_unique<RealChild>();
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return failure("{}", errno_text());
  child->input_ = Descriptor(ends[0]);
  const Descriptor its_input(ends[1]);
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return failure("{}", errno_text());
  child->errors_ = Descriptor(ends[0]);
  const Descriptor its_errors(ends[1]);
  child->on_line_ = options.on_line;
  return host.watch_readable(child->errors_.get(), [self = child.get()] { self->read_some(); })
      .and_then([&](std::unique_ptr<WatchHandle>&& watch) {
        child->watch_ = std::move(watch);
        return spawn(options, its_input.get(), its_errors.get());
      })
      .map([&](pid_t id) -> std::unique_ptr<Child> {
        child->id_ = id;
        return std::move(child);
      });
}

// It is reaped only here, so until then no other process can have its number.
RealChild::~RealChild() {
  if (id_ == 0) return;
  signal(SIGKILL);
  while (::waitpid(id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool RealChild::tell(const std::vector<std::string>& words) const {
  const std::vector<std::byte> message = wire::encode(words);
  return ::send(input_.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0;
}

bool RealChild::has_answered() const {
  char answer = 0;
  return ::recv(input_.get(), &answer, 1, MSG_DONTWAIT | MSG_PEEK) > 0;
}

void RealChild::signal(int number) const { ::kill(-id_, number); }

void RealChild::drop_priority() const {
  if (::getpriority(PRIO_PROCESS, 0) < 0) ::setpriority(PRIO_PGRP, static_cast<id_t>(id_), 0);
}

std::optional<Child::Ending> RealChild::ending() {
  siginfo_t state{};
  if (::waitid(P_PID, static_cast<id_t>(id_), &state, WEXITED | WNOHANG | WNOWAIT) != 0) return Ending{};
  if (state.si_pid == 0) return std::nullopt;
  for (int reads = 0; reads < kMostLastReads && read_some();) ++reads;
  if (!line_.empty()) on_line_(std::exchange(line_, {}));
  return Ending{state.si_code != CLD_EXITED, state.si_status};
}

// A carriage return takes back its line, as it does a progress meter on a terminal.
bool RealChild::read_some() {
  std::array<char, kLongestLine> buffer{};
  const ssize_t size = ::read(errors_.get(), buffer.data(), buffer.size());
  if (size == 0) watch_.reset();
  if (size <= 0) return false;
  for (const char letter : std::string_view(buffer.data(), static_cast<size_t>(size))) {
    const bool after_return = line_.ends_with('\r');
    if (letter == '\n') {
      if (after_return) line_.pop_back();
      if (!line_.empty()) on_line_(std::exchange(line_, {}));
      continue;
    }
    if (after_return) line_.clear();
    if (line_.size() < kLongestLine || letter == '\r') line_ += letter;
  }
  return true;
}

}  // namespace framealign::show
