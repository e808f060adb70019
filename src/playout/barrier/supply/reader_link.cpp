#include "playout/barrier/supply/reader_link.h"

namespace framealign {
namespace {

constexpr Duration kLongestSilence = 100ms;
constexpr Duration kLongestSilenceWithPulses = 60ms;  // which a store sends on a lossy link
constexpr Duration kOutageMemory = 5s;                // for so long, what it lost is still in the store's figure
constexpr double kOverflowLoss = 0.08;
constexpr uint64_t kLeastToOverfill = 50'000;       // bytes a second: an idle link only probes for delayed answers
constexpr Duration kLongestTrickle = 250ms;         // between two payloads
constexpr Duration kLongestUnacknowledged = 350ms;  // longer than one burst takes to leave a slow link's buffer
constexpr Duration kLookInterval = 5ms;
constexpr Duration kShortQueue = 20ms;
constexpr Duration kPassingQueue = 100ms;   // as a burst of keyframes makes
constexpr Duration kTimeToMeasure = 350ms;  // the time that a store's rate covers, and a credit's
constexpr Duration kLastingQueue = 1s;
constexpr int kRoundTripsToSpeedUp = 6;
constexpr Duration kMostPadding = 200ms;
// A live credit reaches far ahead, but its answer speaks only for the frames that are soon due.
constexpr Duration kAnswerSpeaksFor = 750ms;
constexpr Duration kUnheardLimit = 2s;
// An outage of 500 ms, the resend that may have just missed its end, and the time from one credit to the next.
constexpr Duration kOrdinarySilence = 1150ms;
constexpr int kRoundTripsToRecover = 4;
constexpr Duration kTimeToSettle =
    2s;  // after a start or an overflow, when a longer round trip is the link's own doing
constexpr int kRoundTripsToRenew = 12;
constexpr Duration kLongestRenewal = 800ms;

}  // namespace

// After a cut, the kernel can wait many seconds to resend our requests, while the store's notices already get through.
void ReaderLink::maintain(MachineTime now) {
  NodeLink::maintain(now);
  const bool heard_lately = now - last_heard() < kUnheardLimit;
  if (up() && heard_lately && std::min(lag_.waiting(now), now - last_progress_) > kUnheardLimit) time_out();
}

// A store that hears nothing goes on sending for as long as its window lasts, which looks like a small link. But on a
// small link, the packets that come acknowledge ours.
void ReaderLink::check_way_out(MachineTime now) {
  if (lag_.waiting(now) < kLongestSilence) {
    last_acknowledged_ = now;
    return;
  }
  const LinkFacts path = facts();
  const bool moved = std::exchange(acknowledged_bytes_, path.delivered_bytes) != path.delivered_bytes;
  if (moved || path.unacknowledged_bytes == 0) last_acknowledged_ = now;
  if (now > last_acknowledged_ + kLongestUnacknowledged + 3 * distance()) last_cut_ = now;
}

void ReaderLink::advance(Advance credit, MachineTime now) {
  if (up() && subscriptions > 0) check_way_out(now);
  if (!up() || subscriptions == 0 || asked_ - answered_ >= kMaxUnanswered) return;
  if (credit.in_haste()) read_promptly();
  useful_from_ = credit.since;
  if (silent(now)) last_room_ = last_outage_ = now;
  const Duration elapsed = std::min(now - std::exchange(last_asked_, now), kMostPadding);
  credit.padding = static_cast<uint32_t>(padding_rate * to_seconds(elapsed));
  credit.pace = static_cast<uint64_t>(pace);
  credit.number = ++asked_;
  send(credit);
  asked_until_[asked_ % kMaxUnanswered] = credit.since + kAnswerSpeaksFor;
  lag_.asked(asked_, now);
}

bool ReaderLink::silent(MachineTime now) const {
  if (!up()) return true;
  // A sender that is held by its window sends in clumps, a round trip apart.
  const Duration least = figures_.lossy() ? kLongestSilenceWithPulses : kLongestSilence;
  const Duration longest =
      least + common_queue + (figures_.lossy() && !figures_.speeding_up ? distance() / 2 : distance() * 3 / 2);
  if (now - last_message_ < longest || lag_.waiting(now) < distance() + least) return false;
  if (now - last_looked_ > kLookInterval) {
    last_looked_ = now;
    last_packet_ = now - std::min(facts().silence, now - last_message_);
  }
  return now - last_packet_ >= longest;
}

ClusterTime ReaderLink::due_when_last_asked() const { return answered_until_ - kAnswerSpeaksFor; }

bool ReaderLink::out_of_touch_at(ClusterTime instant) const {
  return instant > due_when_last_asked() + kOrdinarySilence + kRoundTripsToRecover * distance();
}

void ReaderLink::renew(MachineTime now) {
  if (now <= std::max(changed_at(), last_overfilled_) + kTimeToSettle || !renew_if_path_has_grown()) return;
  const Duration round_trip = facts().round_trip;
  renewed_by_ = now + std::min(kRoundTripsToRenew * round_trip, kLongestRenewal);
  // Or the longer path would pass for a queue of our own for good. If it is a queue, a quicker answer shows that.
  handshake_round_trip_ = round_trip;
  lag_.take_distance(round_trip);
}

bool ReaderLink::warming_up(MachineTime now) const {
  return far() && now < changed_at() + kRoundTripsToWarmUp * distance() && now < last_speeding_up_ + 2 * distance();
}

bool ReaderLink::flowing(MachineTime now) const {
  return now < last_payload_ + kLongestTrickle + 3 * distance() && lag_.answered_as_of() >= last_cut_ && !silent(now);
}

bool ReaderLink::has_room(MachineTime now) const {
  return figures_.queue < kPassingQueue && now - last_room_ < kTimeToMeasure + lag(now);
}

bool ReaderLink::overloaded(Duration long_queue, MachineTime now) const {
  // A link that stays full is started afresh again and again, so speeding up excuses only some round trips.
  const MachineTime at_speed = std::min(last_speeding_up_, last_room_ + 4 * kRoundTripsToSpeedUp * distance());
  const Duration full_for = last_figures_ - std::max(last_room_, at_speed);
  return !silent(now) && full_for > kTimeToMeasure &&
         figures_.queue > (full_for > kLastingQueue ? long_queue / 4 : long_queue);
}

bool ReaderLink::takes_another_camera(MachineTime now) const {
  const Duration to_speed_up = kRoundTripsToSpeedUp * distance();
  return !far() || now >= std::max(camera_moved_at_, changed_at() + 2 * to_speed_up) + to_speed_up;
}

void ReaderLink::on_up() {
  lag_.reset();
  last_cut_ = MachineTime::min();
  answered_ = asked_;
  answered_until_ = {};
  draining_ = false;
  figures_ = {};
  handshake_round_trip_ = facts().least_round_trip;
  last_room_ = last_asked_ = host().now();
  observer_.on_connection_change(*this);
}

void ReaderLink::take_figures(const SenderFigures& figures) {
  figures_ = figures;
  last_figures_ = last_message_;
  if (figures.queue < kShortQueue) last_room_ = last_message_;
  if (figures.speeding_up) last_speeding_up_ = last_message_;
  if (figures.loss() > kOverflowLoss && figures.carried >= kLeastToOverfill &&
      last_message_ > last_outage_ + kOutageMemory)
    last_overfilled_ = last_message_;
  if (figures.lossy() && std::exchange(in_a_hurry, false)) note_lossy_path();
}

Result<> ReaderLink::handle(Message& message) {
  last_message_ = host().now();
  received_bytes_ += message.payload.size();
  if (!message.payload.empty()) last_payload_ = last_message_;
  if (message.type == static_cast<uint8_t>(Padding::kType)) return {};
  frame_bytes_ += message.payload.size();
  return wire::dispatch<Delivery, Notices, Presence, Found>(message, [&]<class T>(const T& body) -> Result<> {
    if constexpr (std::is_same_v<T, Notices>) {
      if (body.answered > asked_ || !plausible_time(body.horizon) || body.link.queue < 0ns || body.link.queue > 24h) {
        return failure("its notices are malformed");
      }
      if (body.answered > answered_) {
        last_progress_ = last_message_;
        answered_until_ = asked_until_[body.answered % kMaxUnanswered];
      }
      answered_ = std::max(answered_, body.answered);
      lag_.answered(body.answered, host().now());
      horizon_ = body.horizon;
      draining_ = body.draining;
      load_ = body.load;
      take_figures(body.link);
    }
    if (!message.payload.empty()) last_progress_ = last_message_;
    watch.note(body, useful_from_, last_message_);
    return observer_.on_received(*this, body, message.payload);
  });
}

}  // namespace framealign
