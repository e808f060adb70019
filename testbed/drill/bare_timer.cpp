#include "testbed/drill/bare_timer.h"

#include "platform/io/process_tuning.h"

namespace framealign::drill {
namespace {

constexpr Duration kSleep = 2ms;
constexpr Duration kIdleSleep = 100ms;

}  // namespace

BareTimer::BareTimer(const Board& board, TrueTime from, TrueTime until)
    : thread_([this, &board, from, until](const std::stop_token& stop) {
        io::ask_for_short_time_slices();  // as an output does
        while (!stop.stop_requested() && board.true_now() < from) std::this_thread::sleep_for(kIdleSleep);
        while (!stop.stop_requested() && board.true_now() < until) {
          const Duration due = raw_now() + kSleep;
          std::this_thread::sleep_for(kSleep);
          worst_ = std::max(worst_.load(), raw_now() - due);
        }
      }) {}

}  // namespace framealign::drill
