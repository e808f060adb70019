#include "testbed/world/slow_cpu.h"

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {
constexpr Duration kMoment = 1ms;
}  // namespace

SlowCpu::SlowCpu(Process& process) : Event(process.computer().world().scheduler()), process_(process) {
  schedule(process.computer().world().now() + kMoment);
}

uint64_t SlowCpu::traffic() const {
  uint64_t bytes = 0;
  for (const Computer* card : {&process_.computer(), process_.computer().second_card()}) {
    if (card != nullptr) bytes += card->sent.bytes + card->received.bytes;
  }
  for (const auto& [drive, disk] : process_.disks_) bytes += drive->written_bytes();
  return bytes;
}

void SlowCpu::fire() {
  if (!is_paying_) {
    last_turn_ = from_seconds(static_cast<double>(traffic() - paid_for_) * seconds_per_byte());
    paid_for_ = traffic();
    process_.busy_time_ += last_turn_;
  }
  is_paying_ = !is_paying_ && last_turn_ > kMoment;
  process_.set_busy(is_paying_);
  if (process_.alive()) schedule(process_.computer().world().now() + (is_paying_ ? last_turn_ - kMoment : kMoment));
}

}  // namespace framealign::sim
