#include "media/transport/srt_arrivals.h"

#include <algorithm>
#include <utility>

namespace framealign::media {
namespace {

constexpr Duration kCloseLook = 1ms;
constexpr Duration kHarmless = 500us;
constexpr Duration kVerdictInterval = 1s;
constexpr Duration kSpell = 250ms;
constexpr Duration kMovesWithin = 40s;  // of a queue, even one that has gone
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

void SrtArrivals::Shift::note(Duration latest, MachineTime now) {
  if (latest > length / 2) lasts_until = now + kMovesWithin;
  length = now < lasts_until ? std::max(length, latest) : latest;
}

// A queue on the way here shortens the messages' wait by all that it adds to the round trip. One on the way back does
// so only later, as libsrt moves its times, and by half as much. A wait for a repair passes for the first.
void SrtArrivals::end_spell(MachineTime now) {
  const Spell last = std::exchange(spell_, {.until = now + kSpell});
  if (last.until == MachineTime{}) return;
  least_round_trip_ = std::min(least_round_trip_, last.round_trip);
  const Duration shortened = std::max(latency_ - last.waited, 0ns);
  const Duration half_queue = (last.round_trip - least_round_trip_) / 2;
  const Duration still_to_move = std::max(half_queue - shortened, 0ns);
  may_be_early_by_.note(std::min(may_be_early_by_.length, shortened) + still_to_move, now);
  const bool all_may_have_waited = last.missed * last.round_trip >= kSpell;
  unseen_queue_.note(all_may_have_waited ? half_queue : 0ns, now);
}

Arrival SrtArrivals::take(MachineTime due) {
  if (seen_.empty()) return {due, latency_};
  if (due >= spell_.until) end_spell(due);
  spell_.waited = std::max(spell_.waited, due - seen_.front());
  const Duration buffered = std::max(due - seen_.front(), latency_ - may_be_early_by_.length);
  seen_.pop_front();
  votes_for_late_ += buffered > latency_ + kHarmless ? 1 : -1;
  if (!verdict_at_) verdict_at_ = due + kVerdictInterval;
  if (due >= *verdict_at_) {
    watching_ = watch_ == Watch::for_good || (watching_ && votes_for_late_ > 0);
    votes_for_late_ = 0;
    verdict_at_.reset();
  }
  return {due, buffered};
}

}  // namespace framealign::media
