#pragma once

#include <cstdint>
#include <string_view>

#include "base/wire/codec.h"

namespace framealign {

// What the engineer says of a camera. Of an undeclared one, the conductor guesses.
enum class Genlock : uint8_t { undeclared = 0, genlocked = 1, free_running = 2 };

// What a camera's stamps say of that.
enum class GenlockFinding : uint8_t {
  none = 0,
  in_doubt = 1,      // it is undeclared, and the guess may be wrong
  contradicted = 2,  // it does not behave as declared
  misses_tick = 3,   // it is declared genlocked, but its time has lately been too unsure for its tick
};

// These follow a camera's name, in the log and in status.
inline constexpr std::string_view kMissesTick =
    "is timed too loosely to join the other genlocked cameras' group, so its frames leave just beside it; give its "
    "machine's clock probes a clear path";
constexpr std::string_view contradiction_of(Genlock declared) {
  return declared == Genlock::genlocked
             ? "is declared genlocked, but does not keep step with the other genlocked cameras; check its reference "
               "input and its offset, or declare it free-running"
             : "is declared free-running, but keeps step with other cameras; declare it genlocked, or its frames may "
               "not leave with theirs";
}

}  // namespace framealign
