#include "playout/barrier/live/absences.h"

#include <algorithm>
#include <utility>

#include "playout/output/timing.h"

namespace framealign {

void Absences::note_standstill(Span span) {
  if (awaited_since_ == MachineTime::max()) standstill_ = span;
}

// The program is absent from when a group is ready until it has taken all that are.
std::vector<Absences::Span> Absences::end_with_group(MachineTime now, uint32_t era,
                                                     std::optional<MachineTime> resumed_from) {
  std::vector<Span> news;
  // If it took longer to start, it was waiting for the cluster.
  if (resumed_from) news.push_back({*resumed_from, std::min(now, began_ + kMaxLiveAge)});
  if (const std::optional<Span> standstill = std::exchange(standstill_, std::nullopt)) news.push_back(*standstill);
  awaited_since_ = std::min(awaited_since_, now);
  if (!resumed_from && now > awaited_since_ + kUsualMargin) {
    const MachineTime from = awaited_since_ - kHalfWindow;
    news.push_back({latest_ && from <= latest_->until ? std::min(from, latest_->from) : from, now});
  }
  if (std::exchange(era_, era) != era && news.empty() && latest_) news.push_back(*latest_);
  if (!news.empty()) latest_ = news.back();
  return news;
}

}  // namespace framealign
