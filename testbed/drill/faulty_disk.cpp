#include "testbed/drill/faulty_disk.h"

#include <algorithm>

namespace framealign::drill {
namespace {

// A slow write is paid for in steps, so that it speeds up as soon as the fault ends.
constexpr Duration kStep = 10ms;

}  // namespace

std::vector<Disk::Extent> DiskState::writes_under_way() const {
  std::vector<Disk::Extent> writes;
  for (const Write& write : unsynced) {
    if (write.size > 0) writes.push_back({write.offset, static_cast<uint32_t>(write.size)});
  }
  return writes;
}

FaultyDisk::FaultyDisk(Host& host, Disk& disk, DiskState& state)
    : host_(host), disk_(disk), state_(state), timer_(host.make_timer([this] { pump(); })) {}

void FaultyDisk::write(uint64_t offset, std::vector<Bytes> pieces, std::function<void(Result<>)> done) {
  uint64_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  compose_and_write(offset, size, [pieces = std::move(pieces)] { return pieces; }, std::move(done));
}

void FaultyDisk::compose_and_write(uint64_t offset, uint64_t size, Compose compose,
                                   std::function<void(Result<>)> done) {
  Queued queued{offset, size, std::move(compose), std::move(done), static_cast<double>(size) * 8};
  if (queue_.empty()) {
    if (!state_.full && state_.bits_per_second == 0 && begin(queued)) return;
    paid_until_ = host_.now();
    timer_->set(paid_until_);
  }
  queue_.push_back(std::move(queued));
}

void FaultyDisk::read(std::vector<Extent> extents, std::function<void(std::vector<Bytes>)> done) {
  disk_.read(std::move(extents), [&state = state_, done = std::move(done)](std::vector<Bytes> results) {
    if (state.unreadable) std::ranges::fill(results, Bytes());
    done(std::move(results));
  });
}

void FaultyDisk::pump() {
  while (!queue_.empty()) {
    if (state_.full) {
      const auto done = std::move(queue_.front().done);
      queue_.pop_front();
      timer_->set(host_.now());
      done(failure("No space left on device"));
      return;
    }
    if (!pay_for(queue_.front())) return;
    if (!begin(queue_.front())) {
      timer_->set(host_.now() + kStep);
      return;
    }
    queue_.pop_front();
  }
}

bool FaultyDisk::pay_for(Queued& queued) {
  const double rate = state_.bits_per_second;
  const MachineTime now = host_.now();
  queued.bits_left -= rate * to_seconds(now - std::exchange(paid_until_, now));
  if (rate == 0 || queued.bits_left <= 0) return true;
  timer_->set(now + std::min(kStep, from_seconds(queued.bits_left / rate)));
  return false;
}

bool FaultyDisk::begin(Queued& queued) {
  auto* const slot =
      std::ranges::find_if(state_.unsynced, [](const DiskState::Write& write) { return write.size == 0; });
  if (slot == state_.unsynced.end()) return false;
  slot->offset = queued.offset;
  slot->size = queued.size;
  disk_.compose_and_write(queued.offset, queued.size, std::move(queued.compose),
                          [slot, done = std::move(queued.done)](Result<> result) {
                            slot->size = 0;
                            done(std::move(result));
                          });
  return true;
}

}  // namespace framealign::drill
