#include "media/in/retimer.h"

#include <algorithm>

namespace framealign::media {

void Retimer::add(Packet picture) {
  stamps_.note_picture(picture);
  bundler_.add({.pts = picture.pts, .dts = decode_clock_.next(picture.pts)}, settled_);
  unbundled_.push_back(std::move(picture));
  pace_settled();
}

void Retimer::flush() {
  bundler_.flush(settled_);
  pace_settled();
  smoother_.flush(paced_);
}

void Retimer::pace_settled() {
  while (!settled_.empty()) {
    TimedBundle& bundle = unpaced_.emplace_back();
    const size_t size = settled_.front().bundle_size;
    std::vector<size_t> by_rank(size);
    for (size_t i = 0; i < size; ++i) {
      by_rank[settled_.front().rank] = i;
      bundle.ranks.push_back(settled_.front().rank);
      bundle.pictures.push_back(std::move(unbundled_.front()));
      settled_.pop_front();
      unbundled_.pop_front();
    }
    for (const size_t i : by_rank) smoother_.add(stamps_.read(bundle.pictures[i]), paced_);
  }
}

std::optional<TimedBundle> Retimer::take() {
  if (unpaced_.empty() || paced_.size() < unpaced_.front().pictures.size()) return std::nullopt;
  TimedBundle bundle = std::move(unpaced_.front());
  unpaced_.pop_front();
  for (size_t i = 0; i < bundle.pictures.size(); ++i) {
    Captured& time = bundle.times.emplace_back(paced_.front());
    paced_.pop_front();
    if (time.doubt.empty()) time.doubt = stamps_.timeline_fault();
  }
  return bundle;
}

}  // namespace framealign::media
