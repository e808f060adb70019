#include "media/transport/srt_arrivals.h"

#include <algorithm>

namespace framealign::media {
namespace {

constexpr Duration kCloseLook = 1ms;
constexpr Duration kHarmless = 500us;
constexpr Duration kVerdictInterval = 1s;
// Waking costs more than reading. So messages gather for as long again as the latency that the user chose, up to this.
constexpr Duration kMostGathering = 40ms;
constexpr Duration kLeastGathering = 5ms;

}  // namespace

Duration SrtArrivals::pause() const {
  return watching_ ? kCloseLook : std::clamp(latency_, kLeastGathering, kMostGathering);
}

void SrtArrivals::look(size_t messages_buffered, MachineTime now) {
  if (watching_) seen_.resize(messages_buffered, now);
}

Arrival SrtArrivals::take(MachineTime due) {
  if (seen_.empty()) return {due, latency_};
  const Duration buffered = std::max(due - seen_.front(), latency_);
  seen_.pop_front();
  votes_for_late_ += buffered > latency_ + kHarmless ? 1 : -1;
  if (!verdict_at_) verdict_at_ = due + kVerdictInterval;
  if (due >= *verdict_at_) {
    watching_ = watching_ && votes_for_late_ > 0;
    votes_for_late_ = 0;
    verdict_at_.reset();
  }
  return {due, buffered};
}

}  // namespace framealign::media
