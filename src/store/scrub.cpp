#include "store/scrub.h"

namespace framealign {
namespace {

constexpr size_t kBytesPerRead = size_t{1} << 20;
constexpr Duration kPause = 3ms;

}  // namespace

Scrub::Scrub(Host& host, Store& store) : host_(host), store_(store), timer_(host.make_timer([this] { read_next(); })) {
  for (StoredCamera& camera : store.cameras()) {
    if (!camera.saved.empty()) unread_.emplace_back(&camera, camera.saved);
  }
  read_next();
}

void Scrub::read_next() {
  if (unread_.empty()) return;
  turn_ = (turn_ + 1) % unread_.size();
  auto& [camera, ranges] = unread_[turn_];
  std::vector<Store::Wanted> wanted = take_newest(*camera, ranges, kBytesPerRead);
  if (ranges.empty()) unread_.erase(unread_.begin() + static_cast<ptrdiff_t>(turn_));
  store_.read(std::move(wanted),
              lifetime_.guard([this](const auto& /*entries*/) { timer_->set(host_.now() + kPause); }));
}

}  // namespace framealign
