#include "node/store/index/air_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

// A standby acts only at its own keyframe, and a needless change costs no picture, so this can be short.
constexpr Duration kBeyondUsual = 30ms;
constexpr Duration kLongestUsualPause = 500ms;
constexpr Duration kSpan = 1s;
constexpr Duration kRecursWithin = 1s;  // of leaving those spans

}  // namespace

void AirWatch::start(MachineTime now) {
  *this = {};
  last_frame_ = span_began_ = now;
  before_.own = kLongestUsualPause;
}

void AirWatch::note_frame(const EntryHeader& header, MachineTime now) {
  // A connector lets go of a dead encoder's last picture only after a pause, so it takes two to end a silence.
  if (header.bundle_offset == 0) is_straggler_ = !is_straggler_ && !has_ended_ && is_silent(now);
  // After a crash, live outputs have no use for the rest of its GOP.
  const bool follows_a_crash = header.index == 0 && last_.run != 0 && header.run != last_.run && !has_ended_;
  awaits_keyframe_ = !header.key && (awaits_keyframe_ || follows_a_crash);
  // A store that stands in for another has only waited for its turn, which says nothing of the source's ways.
  const bool went_elsewhere = header.index > (header.run == last_.run ? last_.index + 1 : 0);
  if (went_elsewhere && last_.run == 0) before_ = {};
  const Duration pause = went_elsewhere ? 0ns : std::min(now - last_frame_.value_or(now), kLongestUsualPause);
  const ClusterTime sent = header.capture + header.age_us * 1us;
  const Duration between_sendings = sent - std::exchange(last_sent_, sent);
  const Duration own_pause = header.basis == Basis::none ? pause : std::min(pause, between_sendings);  // if it is known
  last_ = header.position();
  last_frame_ = now;
  reached_ = header.bundle_time + (header.bundle_size - 1) * header.rate.period();
  has_ended_ = header.kind == EntryKind::end;
  if (now - span_began_ >= kSpan) {
    if (before_.longest >= longest_earlier_ || now - longest_earlier_at_ > kRecursWithin) {
      longest_earlier_ = before_.longest;
      longest_earlier_at_ = now;
    }
    if (now - span_began_ > kSpan + kRecursWithin) longest_earlier_ = {};  // a long silence has aged it too
    before_ = std::exchange(pauses_, {});
    span_began_ = now;
  }
  pauses_ = {.own = std::max({pauses_.own, own_pause, header.bundle_size * header.rate.period()}),
             .longest = std::max(pauses_.longest, pause),
             .next_longest = std::max(pauses_.next_longest, std::min(pauses_.longest, pause))};
}

Duration AirWatch::usual_pause() const {
  return std::max({pauses_.own, before_.own, pauses_.next_longest, before_.next_longest,
                   std::min(pauses_.longest, before_.longest),
                   std::min(std::max(pauses_.longest, before_.longest), longest_earlier_)});
}

bool AirWatch::is_silent(MachineTime now) const {
  return has_ended_ || is_straggler_ || awaits_keyframe_ ||
         now - last_frame_.value_or(now) > usual_pause() + kBeyondUsual;
}

}  // namespace framealign
