#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign::drill {

// Since a process started.
struct Effort {
  pid_t process = 0;
  Duration all{};
  Duration kernel{};     // the part of that
  Duration loop{};       // its first thread's part
  Duration loop_wait{};  // for a core, while that thread was ready to run
};

// A child that never outlives the thread that started it, even if that is killed outright.
class Process {
 public:
  // `arguments` includes the name that the child goes by. Ctrl-C at the terminal does not reach it.
  // `network` is an open network namespace for it to run in, or -1.
  static Result<std::unique_ptr<Process>> start(const std::filesystem::path& program,
                                                const std::vector<std::string>& arguments,
                                                const std::filesystem::path& directory, int network = -1);
  explicit Process(pid_t id) : id_(id) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process();  // kills it, and waits

  void pause();
  void resume();
  void kill();  // does not wait
  // How it ended, such as "was ended by signal 11", or nothing while it lives. Never waits.
  const std::optional<std::string>& ending();

  Duration cpu_time() const;  // of all its threads, kernel time included
  uint64_t peak_rss_bytes() const;
  std::optional<Effort> effort() const;  // nothing once it has ended

 private:
  void signal(int number) const;
  void reap(int options);

  pid_t id_;
  std::optional<std::string> ending_;
  Duration final_cpu_time_{};
  uint64_t known_peak_rss_bytes_ = 0;
};

// A drill has a socket for each pair of processes that talk.
void raise_descriptor_limit();

}  // namespace framealign::drill
