#include "media/out/record/air_splice.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace framealign::media {

void AirSplice::take(size_t reel, const Handed& handed) {
  const EntryHeader& header = handed.entry.header;
  if (header.kind == EntryKind::end) return;
  Log& log = logs_[handed.log];
  const Position after = std::exchange(log.last_of_reels[reel], header.position());
  if (!handed.on_air) {
    reels_with_more_.insert(reel);
    return;
  }
  Run& run = log.runs.try_emplace(header.run, Run{handed.source, header.capture}).first->second;
  run.waiting.push_back({reel, after, handed});
}

bool AirSplice::is_displaced(const Log& log, const Handed& handed) {
  const EntryHeader& header = handed.entry.header;
  if (header.position() <= log.last) return true;
  const Duration period = header.rate.period();
  const ClusterTime bundle_end = header.capture + period * static_cast<int64_t>(header.bundle_end() - 1 - header.seq);
  return std::any_of(log.runs.upper_bound(header.run), log.runs.end(), [&](const auto& later) {
    return later.second.source != handed.source && later.second.start < bundle_end + period / 2;
  });
}

std::vector<Handed> AirSplice::release_before(ClusterTime time) {
  taken_before_ = time;
  std::vector<Handed> released;
  for (Log& log : logs_ | std::views::values) {
    for (Run& run : log.runs | std::views::values) {
      for (; !run.waiting.empty(); run.waiting.pop_front()) {
        auto& [reel, after, handed] = run.waiting.front();
        const EntryHeader& header = handed.entry.header;
        // A run that begins just after a bundle may yet displace it.
        if (header.bundle_time + header.rate.period() * (header.bundle_size + 1) >= time) break;
        if (is_displaced(log, handed)) {
          reels_with_more_.insert(reel);
          continue;
        }
        handed.follows_on = handed.follows_on && log.last.run != 0 && after == log.last;
        log.last = header.position();
        released.push_back(std::move(handed));
      }
      if (!run.waiting.empty()) break;
    }
  }
  return released;
}

ClusterTime AirSplice::released_before() const {
  ClusterTime time = taken_before_;
  for (const Log& log : logs_ | std::views::values) {
    for (const Run& run : log.runs | std::views::values) {
      if (!run.waiting.empty()) time = std::min(time, run.waiting.front().handed.entry.header.bundle_time);
    }
  }
  return time;
}

}  // namespace framealign::media
