#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

namespace framealign::sim {

// Runs code that blocks on a stack of its own, in the caller's thread, so that one seed still gives one history.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();  // unwinds the body from where it waits

  void resume();   // until the body suspends or returns
  void suspend();  // for the body

 private:
  enum class State : uint8_t { fresh, running, suspended, unwinding, over };
  struct Stack {
    const void* bottom = nullptr;
    size_t bytes = 0;
  };

  static void enter(unsigned high, unsigned low);
  void switch_in();

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;  // NOLINT(modernize-avoid-c-arrays): a vector would touch every page
  State state_ = State::fresh;
  ucontext_t own_{};
  ucontext_t callers_{};
  Stack callers_stack_;
};

}  // namespace framealign::sim
