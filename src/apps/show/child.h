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
  virtual ~Child() = default;  // kills the whole group

  virtual bool tell(const std::vector<std::string>& words) const = 0;  // false if it has no room for them just now
  virtual bool has_answered() const = 0;
  virtual void signal(int number) const = 0;
  virtual void drop_priority() const = 0;  // to the usual, if ours is above that
  virtual void let_go() = 0;               // so that it outlives us
  virtual Kept keep() = 0;                 // likewise, and its descriptors outlast an exec

  virtual bool group_has_gone() const = 0;  // as far as its standard error tells

  struct Ending {
    bool by_signal = false;
    int number = 0;  // that signal, or its exit code
  };
  virtual std::optional<Ending> ending() = 0;  // once it has ended, and all its lines have been passed on
};

}  // namespace framealign::show
