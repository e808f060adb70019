#include "media/replay/stance.h"

#include <algorithm>
#include <ranges>

#include "playout/tape/tape.h"
#include "time/beat/instants.h"

namespace framealign::media {
namespace {

constexpr int kBitsOfAStance = 16;
constexpr int kBitsOfATie = 5;  // between two orders of one millisecond

// Without what a jump of the time has skipped.
Duration time_between(const View& view, ClusterTime from, ClusterTime to) {
  Duration span = to - from;
  for (const Skip& skip : view.skips) {
    if (from < skip.to && skip.to <= to) span -= skip.length;
  }
  return std::max(span, 0ns);
}

ClusterTime at_its_own_speed(const Stance& stance, const View& view, ClusterTime slot) {
  const Duration played = std::chrono::round<Duration>(time_between(view, stance.from, slot) * stance.shown.speed);
  return advanced(view, stance.shown.in, played);
}

}  // namespace

bool Stance::well_formed() const {
  if (!plausible_time(from) || !rate.valid() || rate.period() < 1ms || rate.period() > 1min) return false;
  const ChannelOrder present{ChannelOrder::Verb::cue, {{shown.camera, shown.in, ClusterTime::max(), shown.speed}}};
  return is_live() || (cue.check() && present.check() && item < cue.excerpts.size() &&
                       (shown.out == ClusterTime::max() || plausible_time(shown.out)));
}

ClusterTime Stance::position_at(const View& view, ClusterTime slot) const {
  if (is_paused) return shown.in;
  const ClusterTime position = at_its_own_speed(*this, view, slot);
  if (shown.speed <= 1) return position;
  return std::min(position, std::max(advanced(view, shown.in, time_between(view, from, slot)), slot - kNearestToLive));
}

double Stance::speed_at(const View& view, ClusterTime slot) const {
  return is_paused || position_at(view, slot) == at_its_own_speed(*this, view, slot) ? shown.speed : 1;
}

// The last picture has a slot of its own at any speed.
std::optional<ClusterTime> Stance::slot_after(const View& view, ClusterTime begins, ClusterTime ends,
                                              ClusterTime now) const {
  const auto is_over_after = [&](int64_t micros) {
    const ClusterTime slot = from + micros * 1us;
    return slot > from + rate.period() / 2 && position_at(view, slot) + kSameExposure >= ends &&
           position_at(view, slot - rate.period()) + kSameExposure >= begins;
  };
  const int64_t so_far = (now - from) / 1us;
  if (!is_over_after(so_far)) return std::nullopt;
  const int64_t first =
      *std::ranges::partition_point(std::views::iota(int64_t{0}, so_far + 1), std::not_fn(is_over_after));
  return std::min(now, next_tick(view, rate, from + (first - 1) * 1us));
}

uint64_t version_of_an_order(ClusterTime now, uint64_t random, uint64_t highest) {
  const auto millis = static_cast<uint64_t>(now.time_since_epoch() / 1ms);
  const uint64_t number = std::max(millis, (order_of(highest) >> kBitsOfATie) + 1);
  return ((number << kBitsOfATie) | (random % (1U << kBitsOfATie))) << kBitsOfAStance;
}

uint64_t order_of(uint64_t version) { return version >> kBitsOfAStance; }

}  // namespace framealign::media
