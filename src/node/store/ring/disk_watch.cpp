#include "node/store/ring/disk_watch.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kLongestHang = 5s;  // in which no read at all has ended

}  // namespace

void DiskWatch::probe(const std::vector<uint64_t>& places, Duration awake_for) {
  verify_file();
  const MachineTime now = host_.now();
  if (std::exchange(probing_, true)) {
    if (std::min(now - last_progress_, awake_for) > kLongestHang) note_unreadable("its disk does not answer");
    return;
  }
  last_progress_ = now;
  std::vector<Disk::Extent> extents;
  extents.reserve(places.size());
  for (const uint64_t place : places) extents.push_back({place, 1});
  auto finish = [this, now](const std::vector<Bytes>& results) {
    probing_ = false;
    if (std::ranges::all_of(results, &Bytes::empty)) {
      note_unreadable("its disk cannot be read");
    } else {
      note_read(now);
      if (!std::exchange(read_problem_, {}).empty()) host_.log(Severity::info, "the ring can be read again");
    }
    if (!readable() && !file_is_gone()) return;
    for (const auto& retry : std::exchange(waiting_, {})) retry();
  };
  disk_.read(std::move(extents), lifetime_.guard(std::move(finish)));
}

void DiskWatch::note_read(MachineTime began) {
  last_read_ = std::max(last_read_, began);
  last_progress_ = host_.now();
}

void DiskWatch::verify_file() {
  if (file_is_gone() || std::exchange(verifying_, true)) return;
  disk_.verify(lifetime_.guard([this](const Result<>& whole) {
    verifying_ = false;
    if (whole) return;
    file_problem_ = whole.error();
    host_.count("store_ring_lost");
    host_.log(Severity::error, fmt::format("{}; this node saves nothing until it is restarted", file_problem_));
  }));
}

void DiskWatch::note_unreadable(std::string problem) {
  if (readable()) {
    ++outages_;
    host_.count("store_disk_unreadable");
    host_.log(Severity::error, fmt::format("{}; until it works again, nothing on it counts as a copy", problem));
  }
  read_problem_ = std::move(problem);
}

}  // namespace framealign
