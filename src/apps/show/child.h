#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/files/descriptor.h"
#include "base/wire/codec.h"
#include "platform/io/real_host.h"

namespace framealign::show {

// A copy that stays open through an exec, or -1.
int keep_open(const Descriptor& descriptor);

// A process in a group of its own. Its standard input is a socket from us, which closes if we die.
class Child {
 public:
  using OnLine = std::function<void(std::string_view)>;
  struct Options {
    std::vector<std::string> arguments;  // the first is the program's path
    std::filesystem::path folder;
    int output = -1;  // its standard output; none by default
    OnLine on_line;   // of its standard error
  };

  // What the next program of this process needs to go on with it.
  struct Kept {
    int32_t id = 0;  // 0 for none
    int32_t input = -1;
    int32_t errors = -1;
    FRAMEALIGN_FIELDS(id, input, errors)
  };

  static std::unique_ptr<Child> adopt(RealHost& host, const Kept& kept, OnLine on_line);  // null if there is none
  static Result<std::unique_ptr<Child>> start(RealHost& host, const Options& options);
  Child() = default;
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();  // kills the whole group

  bool tell(const std::vector<std::string>& words) const;  // false if it has no room for them just now
  bool has_answered() const;
  void signal(int number) const;
  void drop_priority() const;  // to the usual, if ours is above that
  void let_go() { id_ = 0; }   // so that it outlives us
  Kept keep();                 // likewise, and its descriptors outlast an exec

  bool group_has_gone() const { return !watch_; }  // as far as its standard error tells

  struct Ending {
    bool by_signal = false;
    int number = 0;  // that signal, or its exit code
  };
  std::optional<Ending> ending();  // once it has ended, and all its lines have been passed on

 private:
  bool read_some();

  pid_t id_ = 0;
  Descriptor input_;
  Descriptor errors_;
  std::unique_ptr<WatchHandle> watch_;
  OnLine on_line_;
  std::string line_;
};

}  // namespace framealign::show
