#include "node/store/ring/scrub.h"

namespace framealign {
namespace {

constexpr size_t kBytesPerRead = size_t{1} << 20;
constexpr Duration kPause = 3ms;
constexpr Duration kIdleInterval = 200ms;

}  // namespace

Scrub::Scrub(Host& host, Store& store)
    : host_(host), store_(store), unread_(store.ring()), timer_(host.make_timer([this] { read_next(); })) {
  read_next();
}

void Scrub::read_next() {
  const DiskWatch& disk = store_.disk();
  if (!disk.readable() || store_.is_checked()) return timer_->set(host_.now() + kIdleInterval);
  if (std::exchange(began_after_, disk.outages()) != disk.outages()) {
    unread_.clear();
    for (StoredCamera& camera : store_.cameras()) unread_.add(camera, camera.saved);
  }
  if (unread_.done()) {
    store_.note_checked();
    return timer_->set(host_.now() + kIdleInterval);
  }
  store_.read(unread_.take(kBytesPerRead),
              lifetime_.guard([this](const auto& /*entries*/) { timer_->set(host_.now() + kPause); }));
}

}  // namespace framealign
