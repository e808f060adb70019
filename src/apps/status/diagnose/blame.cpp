#include "apps/status/diagnose/blame.h"

#include <algorithm>

namespace framealign {
namespace {

// Reports date an incident only this well, and frames that are missed were captured up to a delay before.
constexpr Duration kDatingError = kOfflineAfter + kDefaultDelay;

Duration between_starts(const Freeze& freeze, const Episode& episode) {
  return std::chrono::abs(episode.incident.began - freeze.from);
}

template <class Test>
std::shared_ptr<Episode> nearest(const Freeze& freeze, const Episodes& episodes, const Test& explains) {
  std::shared_ptr<Episode> best;
  for (const auto& episode : episodes) {
    const Incident& incident = episode->incident;
    if (freeze.to < incident.began - kDatingError || freeze.from > incident.until + kDatingError) continue;
    if (explains(*episode) && (!best || between_starts(freeze, *episode) < between_starts(freeze, *best)))
      best = episode;
  }
  return best;
}

// A recorder tells of a hole only when its file goes on, by which time the episode may have just its names.
bool stopped(const Episode& episode, const std::string& camera) {
  if (!episode.concerns.empty()) return episode.off_air.contains(camera);
  return episode.incident.severity == Severity::error && std::ranges::binary_search(episode.incident.names, camera);
}

std::shared_ptr<Episode> of_the_output(const Freeze& freeze, const std::string& output, const Episodes& episodes) {
  const std::pair named(Subject::output, output);
  return nearest(freeze, episodes, [&](const Episode& episode) {
    return episode.incident.severity == Severity::error && episode.concerns.contains(named);
  });
}

// A failure costs live frames when it happens. Only these go on for as long as it lasts.
bool lasts_with(GapReason reason, Subject subject) {
  if (subject == Subject::cluster) return reason == GapReason::unsynced;
  return reason == GapReason::lost || reason == GapReason::unavailable;
}

}  // namespace

std::shared_ptr<Episode> direct_cause_of(const Freeze& freeze, WallTime told, const std::string& output,
                                         const Episodes& episodes) {
  const bool is_own_fault = freeze.reason == GapReason::slow_output || freeze.reason == GapReason::shed;
  if (is_own_fault) return of_the_output(freeze, output, episodes);
  // That a recorder has lost frames is news when it is told, however old they are.
  if (freeze.reason == GapReason::expired || freeze.reason == GapReason::lost)
    return of_the_output({.from = told, .to = told}, output, episodes);
  const std::string picture = camera_of(freeze.camera);
  return nearest(freeze, episodes,
                 [&](const Episode& episode) { return stopped(episode, freeze.camera) || stopped(episode, picture); });
}

std::shared_ptr<Episode> outage_behind(const Freeze& freeze, const Episodes& episodes) {
  return nearest(freeze, episodes, [&](const Episode& episode) {
    return episode.incident.cause == kNodesDown && freeze.from > episode.incident.began - kDatingError;
  });
}

std::shared_ptr<Episode> wider_cause_of(const Freeze& freeze, const std::string& output, const Episodes& episodes) {
  if (auto outage = outage_behind(freeze, episodes)) return outage;  // in which an output cannot tell what was sent
  if (freeze.nothing_was_sent()) return nullptr;
  if (auto cause = of_the_output(freeze, output, episodes)) return cause;
  for (const Subject subject : {Subject::node, Subject::cluster}) {
    auto cause = nearest(freeze, episodes, [&](const Episode& episode) {
      return episode.subject == subject && !episode.concerns.empty() && episode.incident.severity == Severity::error &&
             (between_starts(freeze, episode) < kDatingError || lasts_with(freeze.reason, subject));
    });
    if (cause) return cause;
  }
  return nullptr;
}

}  // namespace framealign
