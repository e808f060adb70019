#include "agent/capture/genlock_watch.h"

#include <algorithm>
#include <utility>

#include "base/core/limits.h"
#include "time/beat/sharing.h"

namespace framealign {
namespace {

// A camera that joins a show may take this long to win the beat, and as long again for the beat to come to it.
constexpr Duration kPatience = 8s;
// A free-running camera that passes through the beat is not cleared by that.
constexpr Duration kProbation = 1min;
constexpr Duration kMostBeatError = 1500us;  // beyond a camera's own bound
constexpr Duration kUsualBeatError = 300us;

GenlockFinding finding_of(const View& view, const CameraPhase& phase) {
  const beat::Tempo tempo = beat::tempo_of(phase.rate);
  const beat::Stretch stretch = beat::stretch_at(beat::find_beat(view, tempo.family), tempo.family, phase.exposure);
  if (!stretch.segment.settled) return GenlockFinding::none;
  const beat::Step step = beat::nearest_step(stretch.segment, phase.exposure, std::max(tempo.level, 0));
  const Sharing sharing = beat::sharing_at(view, tempo.family, phase.exposure);
  const BeatFindings& found = sharing.findings;
  const Duration unexplained =
      std::chrono::abs(beat::time_at(stretch.segment, step) - phase.exposure) - phase.bound - sharing.doubt;

  if (phase.genlock == Genlock::undeclared) return found.in_doubt ? GenlockFinding::in_doubt : GenlockFinding::none;
  const bool is_off_beat = unexplained > std::min(kMostBeatError, phase.rate.period() / 8);
  const bool is_wrong = phase.genlock == Genlock::genlocked ? found.disputed || (is_off_beat && !found.in_doubt)
                                                            : found.free_in_step && unexplained < kUsualBeatError;
  return is_wrong ? GenlockFinding::contradicted : GenlockFinding::none;
}

}  // namespace

GenlockFinding GenlockWatch::look(const View& view, const CameraPhase& phase, MachineTime now) {
  const GenlockFinding seen = finding_of(view, phase);
  if (std::exchange(seen_, seen) != seen) seen_since_ = now;
  Duration wait = seen == GenlockFinding::contradicted ? kPatience : 0s;
  if (finding_ == GenlockFinding::contradicted) wait = kProbation;
  if (now - seen_since_ >= wait) finding_ = seen;
  const bool misses_tick = phase.genlock == Genlock::genlocked && now < misses_tick_until_;
  return finding_ == GenlockFinding::none && misses_tick ? GenlockFinding::misses_tick : finding_;
}

// With a tighter bound than this, a camera that misses its tick is truly off the beat.
void GenlockWatch::note_stamped(const EntryHeader& frame, MachineTime now) {
  const Duration width = 2 * std::chrono::microseconds(frame.bound_us);
  if (frame.instant != frame.tick && width + kMostBeatError > kHalfWindow) misses_tick_until_ = now + kPatience;
}

}  // namespace framealign
