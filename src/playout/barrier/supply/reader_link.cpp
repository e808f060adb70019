#include "playout/barrier/supply/reader_link.h"

namespace framealign {
namespace {

constexpr Duration kLongestSilence = 100ms;
constexpr Duration kLongestSilenceWithPulses = 60ms;  // which a store sends on a lossy link
constexpr Duration kLongestTrickle = 250ms;           // between two payloads
constexpr Duration kLongestUnacknowledged = 350ms;    // longer than one burst takes to leave a slow link's buffer
constexpr int kDelayOverLongTurn = 6;                 // of a store that is overloaded
constexpr Duration kLookInterval = 5ms;
constexpr Duration kNoQueue = 5ms;
constexpr Duration kShortQueue = 20ms;
constexpr Duration kPassingQueue = 100ms;   // as a burst of keyframes makes
constexpr Duration kTimeToMeasure = 350ms;  // the time that a store's rate covers, and a credit's
constexpr Duration kLastingQueue = 1s;
constexpr Duration kMostPadding = 200ms;
// A live credit reaches far ahead, but its answer speaks only for the frames that are soon due.
constexpr Duration kAnswerSpeaksFor = 750ms;
constexpr Duration kUnheardLimit = 2s;
// An outage of 500 ms, the resend that may have just missed its end, and the time from one credit to the next.
constexpr Duration kOrdinarySilence = 1150ms;
constexpr int kRoundTripsToRecover = 4;
constexpr Duration kTimeToProveSteady = 30s;
constexpr double kTellingLoss = 0.01;
constexpr double kOrdinaryLoss = 0.05;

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
  delay_ = std::chrono::milliseconds(credit.in_time_below);
  if (silent(now)) last_room_ = last_outage_ = now;
  const Duration elapsed = std::min(now - std::exchange(last_asked_, now), kMostPadding);
  credit.padding = static_cast<uint32_t>(padding_rate * to_seconds(elapsed));
  credit.pace = static_cast<uint64_t>(pace);
  credit.recorders_pace = static_cast<uint64_t>(recorders_pace);
  credit.number = ++asked_;
  send(credit);
  asked_until_[asked_ % kMaxUnanswered] = credit.since + kAnswerSpeaksFor;
  age_limits_.push_back(credit.in_time_below);
  lag_.asked(asked_, now);
}

bool ReaderLink::silent(MachineTime now) const {
  if (!up()) return true;
  // A sender that is held by its window sends in clumps, a round trip apart.
  const Duration long_turn = is_overloaded() ? delay_ / kDelayOverLongTurn : 0ns;
  const Duration least = (figures_.lossy() ? kLongestSilenceWithPulses : kLongestSilence) + long_turn;
  const Duration longest = least + common_queue + (figures_.lossy() ? distance() / 2 : distance() * 3 / 2);
  if (now - last_message_ < longest || lag_.waiting(now) < distance() + least) return false;
  return since_last_packet(now) >= longest;
}

Duration ReaderLink::time_to_repair() const {
  return has_lane_ ? std::max(distance(), facts().least_round_trip) : distance();
}

bool ReaderLink::is_idle(MachineTime now) const {
  if (now - last_message_ < idle_after || since_last_packet(now) < idle_after) return false;
  if (!has_lane_ || silent(now)) return true;
  // A lane that waits for its window, or to hear what it has lost, sends only probes.
  const LinkFacts path = facts();
  return path.carrier != LinkFacts::Carrier::lane || path.kernel_silence >= idle_after;
}

bool ReaderLink::was_clear_after(MachineTime time) const {
  return transit_.is_known() && extra_transit_ < kNoQueue && figures_.queue < kShortQueue &&
         last_message_ - distance() - kJitter > time;
}

Duration ReaderLink::since_last_packet(MachineTime now) const {
  if (now - last_looked_ > kLookInterval || figures_.train_rate > 0) {
    last_looked_ = now;
    last_packet_ = now - std::min(facts().silence, now - last_message_);
  }
  return now - last_packet_;
}

bool ReaderLink::is_shaky(MachineTime now) const {
  if (twin() == nullptr || !twin()->up()) return false;
  if (figures_.loss() > 2 * twin()->figures_.loss() + kTellingLoss &&
      last_interrupted() + kUnheardLimit > twin()->last_interrupted())
    return true;
  return now < last_interrupted() + kTimeToProveSteady &&
         last_interrupted() > twin()->last_interrupted() + kUnheardLimit;
}

ClusterTime ReaderLink::due_when_last_asked() const { return answered_until_ - kAnswerSpeaksFor; }

bool ReaderLink::out_of_touch_at(ClusterTime instant) const {
  return instant > due_when_last_asked() + kOrdinarySilence + kRoundTripsToRecover * distance();
}

bool ReaderLink::flowing(MachineTime now) const {
  return now < last_payload_ + kLongestTrickle + 3 * distance() && lag_.answered_as_of() >= last_cut_ && !silent(now);
}

bool ReaderLink::waits_only_for_cpu(MachineTime now) const {
  if (!is_short_of_cpu(now) || figures_.lossy()) return false;
  const LinkFacts path = facts();
  return path.round_trip < path.least_round_trip + kShortQueue;
}

bool ReaderLink::has_long_lacked_cpu(MachineTime now) const {
  return is_short_of_cpu(now) && short_of_cpu_at_ > short_of_cpu_since_ + kTimeToMeasure;
}

bool ReaderLink::has_room(MachineTime now) const {
  return figures_.queue < kPassingQueue && now - last_room_ < kTimeToMeasure + lag(now);
}

bool ReaderLink::overloaded(Duration long_queue, MachineTime now) const {
  const Duration full_for = last_figures_ - last_room_;
  return !silent(now) && full_for > kTimeToMeasure &&
         figures_.queue > (full_for > kLastingQueue ? long_queue / 4 : long_queue);
}

void ReaderLink::on_up() {
  lag_.reset();
  transit_ = {};
  last_cut_ = MachineTime::min();
  answered_ = asked_;
  answered_until_ = {};
  age_limits_.clear();
  draining_ = false;
  figures_ = {};
  relief_ = Relief::none;
  const LinkFacts path = facts();
  handshake_round_trip_ = path.least_round_trip;
  has_lane_ = path.carrier == LinkFacts::Carrier::lane;
  last_room_ = last_asked_ = host().now();
  observer_.on_connection_change(*this);
}

void ReaderLink::take_figures(const SenderFigures& figures) {
  // The figure of an idle link stays high for long, so only a rise shows that it is losing packets now.
  if (figures.loss() > std::max(figures_.loss(), kOrdinaryLoss)) last_heavy_loss_ = last_message_;
  figures_ = figures;
  last_figures_ = last_message_;
  if (figures.queue < kShortQueue) last_room_ = last_message_;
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
      upstream_ = {std::clamp<Duration>(body.upstream.wait, 0ns, 24h),
                   std::clamp<Duration>(body.upstream.extra, 0ns, 24h)};
      const uint64_t in_force = std::min<uint64_t>(asked_ - answered_ + 1, age_limits_.size());
      age_limits_.erase(age_limits_.begin(), age_limits_.end() - static_cast<ptrdiff_t>(in_force));
      if (body.answered > answered_) {
        last_progress_ = last_message_;
        // A relay that has lost the nodes does not take back what it has passed on.
        const ClusterTime asked_until = asked_until_[body.answered % kMaxUnanswered];
        answered_until_ = std::max(asked_until - upstream_.wait, std::min(answered_until_, asked_until));
      }
      answered_ = std::max(answered_, body.answered);
      lag_.answered(body.answered, host().now());
      horizon_ = body.horizon;
      draining_ = body.draining;
      load_ = body.load;
      relief_ = body.relief;
      if (!body.shed.empty() && last_message_ > std::exchange(short_of_cpu_at_, last_message_) + kLongestTrickle)
        short_of_cpu_since_ = last_message_;
      take_figures(body.link);
    }
    if constexpr (requires { body.stamp; }) extra_transit_ = transit_.extra_time_of(body.stamp, last_message_);
    if (!message.payload.empty()) last_progress_ = last_message_;
    watch.note(body, useful_from_, last_message_);
    return observer_.on_received(*this, body, message.payload);
  });
}

}  // namespace framealign
