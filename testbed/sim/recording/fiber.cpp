#include "testbed/sim/recording/fiber.h"

#include <bit>

#include "base/core/result.h"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif

namespace framealign::sim {
namespace {

constexpr size_t kStackBytes = size_t{2} << 20;

struct Unwind {};

// The address sanitizer must know which stack is in use.
#ifdef __SANITIZE_ADDRESS__
constexpr auto begin_switch = __sanitizer_start_switch_fiber;
constexpr auto end_switch = __sanitizer_finish_switch_fiber;
#else
void begin_switch(void** /*kept*/, const void* /*bottom*/, size_t /*bytes*/) {}
void end_switch(void* /*kept*/, const void** /*old_bottom*/, size_t* /*old_bytes*/) {}
#endif

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(std::make_unique_for_overwrite<std::byte[]>(kStackBytes)) {  // NOLINT(modernize-avoid-c-arrays)
  invariant(::getcontext(&own_) == 0);
  own_.uc_stack = {.ss_sp = stack_.get(), .ss_flags = 0, .ss_size = kStackBytes};
  own_.uc_link = &callers_;
  const auto address = std::bit_cast<uint64_t>(this);
  ::makecontext(&own_, reinterpret_cast<void (*)()>(&enter), 2, static_cast<unsigned>(address >> 32),
                static_cast<unsigned>(address));
}

Fiber::~Fiber() {
  invariant(state_ != State::running);
  if (state_ != State::suspended) return;
  state_ = State::unwinding;
  switch_in();
}

void Fiber::enter(unsigned high, unsigned low) {
  Fiber& self = *std::bit_cast<Fiber*>(uint64_t{high} << 32 | low);
  end_switch(nullptr, &self.callers_stack_.bottom, &self.callers_stack_.bytes);
  try {
    self.body_();
  } catch (const Unwind&) {
    invariant(self.state_ == State::unwinding);
  }
  self.state_ = State::over;
  begin_switch(nullptr, self.callers_stack_.bottom, self.callers_stack_.bytes);
}

void Fiber::resume() {
  invariant(state_ == State::fresh || state_ == State::suspended);
  state_ = State::running;
  switch_in();
}

void Fiber::switch_in() {
  void* kept = nullptr;
  begin_switch(&kept, stack_.get(), kStackBytes);
  invariant(::swapcontext(&callers_, &own_) == 0);
  end_switch(kept, nullptr, nullptr);
}

void Fiber::suspend() {
  invariant(state_ == State::running);
  state_ = State::suspended;
  void* kept = nullptr;
  begin_switch(&kept, callers_stack_.bottom, callers_stack_.bytes);
  invariant(::swapcontext(&own_, &callers_) == 0);
  end_switch(kept, &callers_stack_.bottom, &callers_stack_.bytes);
  if (state_ == State::unwinding) throw Unwind{};
}

}  // namespace framealign::sim
