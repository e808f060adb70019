#include "node/store/scrub.h"

namespace framealign {
namespace {

constexpr size_t kBytesPerRead = size_t{1} << 20;
constexpr Duration kPause = 3ms;

}  // namespace

Scrub::Scrub(Host& host, Store& store)
    : host_(host), store_(store), unread_(store.ring()), timer_(host.make_timer([this] { read_next(); })) {
  for (StoredCamera& camera : store.cameras()) unread_.add(camera, camera.saved);
  read_next();
}

void Scrub::read_next() {
  if (unread_.done()) return;
  store_.read(unread_.take(kBytesPerRead),
              lifetime_.guard([this](const auto& /*entries*/) { timer_->set(host_.now() + kPause); }));
}

}  // namespace framealign
