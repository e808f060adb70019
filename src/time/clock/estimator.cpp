#include "time/clock/estimator.h"

#include <utility>

namespace framealign::timing {
namespace {

using Outcome = OffsetRange::Outcome;

constexpr double kCleanRoundTrip = 2 * kMs;

constexpr double kLeastNews = 20 * kUs;
constexpr double kComfortableExcess = 300 * kUs;

constexpr double kLongestSilence = to_seconds(kLongestCoast);
constexpr double kStaleAnchor = 3;
constexpr double kLargestBound = 1e6;

constexpr double kQueueMemory = 5;
constexpr double kHopelessDelay = 2 * kWidestLooseBound;

constexpr double kLongestWitnessWait = 15;
constexpr double kUnprovenDisagreement = 2 * kMs;

Cone cone_around(const OffsetRange& range, double offset, double rate) {
  return {.error = range.offset().reach_from(offset), .growth = range.rate().reach_from(rate)};
}

}  // namespace

Estimator::Estimator(std::optional<Duration> declared_asymmetry, const RoundTrip& first,
                     IdleRoundTrips idle_round_trips)
    : declared_asymmetry_(declared_asymmetry),
      origin_(first.sent),
      cluster_origin_(first.received),
      idle_round_trips_(std::move(idle_round_trips)),
      networks_(first.network) {
  add(first);
}

Estimator Estimator::following(std::optional<Duration> declared_asymmetry, const Timebase& line,
                               IdleRoundTrips idle_round_trips) {
  constexpr Duration kReplayed = 30s;
  constexpr Duration kRounding = 20us;
  const auto exact_at = [&](MachineTime time) {
    return RoundTrip{time, line.at(time), line.at(time), time, line.bound + kRounding, false};
  };
  Estimator estimator(declared_asymmetry, exact_at(line.machine - kReplayed));
  for (MachineTime time = line.machine - kReplayed + 1s; time <= line.machine; time += 1s) {
    estimator.add(exact_at(time));
  }
  estimator.idle_round_trips_ = std::move(idle_round_trips);  // those trips crossed no path
  return estimator;
}

void Estimator::add(const RoundTrip& trip) {
  const double sent = seconds_at(trip.sent);
  const double returned = seconds_at(trip.returned);
  const Sample sample{
      .leg = {Point{sent, to_seconds((trip.received - cluster_origin_) - (trip.sent - origin_))},
              Point{returned, to_seconds((trip.returned - origin_) - (trip.answered - cluster_origin_))}},
      .node_bound = to_seconds(trip.node_bound)};
  advance(returned);
  note_round_trip(sample.round_trip(), trip.network);
  if (!measure(sample, trip.network)) {
    for (IdleRoundTrip& idle : idle_round_trips_) idle = idle.unlearned();  // either may be what was wrong
    restart_after_step(std::min(last_heard_, sent) - kStaleAnchor);
    measure(sample, trip.network);
  }
  const bool is_by_usual_network = trip.network == usual_network();
  const double excess = sample.round_trip() / 2 - least_delay(trip.network);
  if (trip.on_usual_path) {
    (is_by_usual_network ? path_ : other_path_).add(sample);
    networks_.on_answer(trip.network, from_seconds(excess));
  }
  last_heard_ = returned;
  slack_ = witnessed_.slack();
  if (trip.in_touch) last_in_touch_ = returned;
  if (is_by_usual_network && excess > kWidestBound) {
    // Answers that come only through queues are not silence.
    silent_until_ = returned + (history_.current().witnessed.error < kWidestBound ? kLongestSilence : 0);
  }
  publish();
  tight_when_heard_ = history_.current().measured.error < kWidestBound;
}

// One that disagrees with this estimator's own answers is left out, and they decide.
void Estimator::narrow(const Inference& inference) {
  const double time = seconds_at(inference.machine);
  advance(time);
  const Span offset =
      Span{}.shifted(to_seconds(inference.cluster - cluster_time(inference.machine, 0))).widened(inference.bound);
  for (OffsetRange* range : {&measured_, &witnessed_}) {
    if (!range->offset().meets(offset) || !range->rate().meets(inference.rate)) return;
    range->narrow_rate(inference.rate);
    for (const Direction direction : kDirections) {
      if (offset.most[direction] < range->offset().most[direction] - kLeastNews)
        range->narrow(direction, {time, offset.most[direction]}, inference.slack.most[direction]);
    }
  }
}

// A distant site's bound starts near the limit, so it has no time to wait for a lucky probe.
bool Estimator::calm() const {
  if (!declared_asymmetry_ || !idle_round_trip().value()) return calm_;
  return calm_ && history_.current().witnessed.error < to_seconds(*declared_asymmetry_) / 2 + kComfortableExcess;
}

Duration Estimator::bound_to_mend() const {
  if (far_too_queued_) return 0ns;
  return from_seconds(std::min(history_.current().measured.error, kLargestBound));
}

void Estimator::advance(double now) {
  measured_.advance(now);
  witnessed_.advance(now);
}

// Every packet is a hard limit, since none arrives before it was sent. False if the limits contradict earlier ones.
bool Estimator::measure(const Sample& sample, Network network) {
  const auto is_wide = [](const OffsetRange& range) { return range.offset().half_width() >= kWidestBound; };
  const bool had_lapsed = is_wide(witnessed_) && !history_.current().at(witnessed_.now()).tight();
  for (const Direction direction : kDirections) {
    Point limit = sample.leg[direction];
    limit.value += sample.node_bound - least_delay(network);
    if (measured_.narrow(direction, limit) == Outcome::contradiction) return false;
    narrow_witnessed(direction, limit);
  }
  // A limit squeezes a range that witnesses led astray before it empties it, so that alone must not bring back the
  // lock.
  if (had_lapsed && !is_wide(witnessed_) && is_wide(measured_)) drop_witnesses();
  return true;
}

double Estimator::least_delay(Network network) const {
  const std::optional<double> idle = idle_round_trips_.at(network).value();
  return idle ? least_delay_of(*idle, declared_asymmetry_) : 0;
}

// A round trip that is shorter than the idle one shows that every limit so far was tightened too much.
void Estimator::note_round_trip(double round_trip, Network network) {
  IdleRoundTrip& idle = idle_round_trips_.at(network);
  const double assumed = least_delay(network);
  const bool disproves = assumed > 0 && round_trip < *idle.value() - 2 * kIdleSlack;
  idle.add(round_trip);
  if (!disproves) return;
  measured_.loosen(assumed - least_delay(network), 0);
  drop_witnesses();
}

void Estimator::restart_after_step(double since) {
  ++counts_.clock_steps;
  history_.withdraw_since(since, measured_.now());
  bridges_.forget_last_pier();
  measured_ = OffsetRange(measured_.now());
  drop_witnesses();
}

void Estimator::drop_witnesses() {
  witnessed_ = measured_;
  distrust_holdover();
  path_ = {};
  reset_witnesses();
}

void Estimator::distrust_holdover() {
  ++counts_.doubts;
  holdover_.distrust();
}

void Estimator::reset_witnesses() {
  floors_ = FloorWitness(measured_.now() + 1.5);  // the second to come may still have a clean part
  leaning_on_floors_ = false;
}

// What a witness may start from. It needs a few seconds to form, and those are covered by coasting.
Known Estimator::known() const {
  const double now = witnessed_.now();
  Known known{now, witnessed_.offset(), history_.current().rate};
  if (now < holdover_.anchored_at() + kLongestWitnessWait) known.offset = holdover_.within_reach(known.offset, now);
  return known;
}

// The other path may be as long as this one, and lopsided the other way. Its floors would then pass for a step.
void Estimator::review_networks() {
  if (const Second* ended = other_path_.end_second(known()))
    idle_round_trips_.at(other_than(usual_network())).end_second(*ended);
  if (!networks_.end_second()) return;
  ++counts_.changes_of_network;
  path_ = other_path_ = {};
  reset_witnesses();
}

void Estimator::end_second(MachineTime now) {
  advance(seconds_at(now));
  review_networks();
  support_ = Support::none;
  held_up_ = false;
  if (const Second* ended = path_.end_second(known())) {
    const Second second = *ended;
    const bool clean = second.round_trip + 2 * second.node_bound < kCleanRoundTrip;
    held_up_ = idle_round_trips_.at(usual_network()).end_second(second) && declared_asymmetry_;
    far_too_queued_ = second.least_round_trip / 2 - least_delay() > kHopelessDelay;
    for (const Direction direction : kDirections) {
      if (!second.quiet(direction) && std::isfinite(second.spread[direction])) last_queued_[direction] = last_heard_;
    }
    // Among ten probes, a keyframe's burst can pass for a queue, and the idle round trip takes three seconds more.
    calm_ = clean || (second.quiet(up) && second.quiet(down) && !learns_idle_round_trip());
    if (clean) {
      reset_witnesses();
      support_ = Support::round_trips;
    } else if (path_.shows_clock_step(history_.current().rate)) {
      restart_after_step(second.known.time - kStepDetectionSeconds);
      measure({.leg = second.lowest, .node_bound = second.node_bound}, usual_network());
    } else {
      support_ = hear_witnesses(second);
    }
  }
  publish();
}

Estimator::Support Estimator::hear_witnesses(const Second& second) {
  const std::optional<Floors> floors = path_.floors();
  if (!floors) return Support::none;

  if (const auto change = floors_.change_in(*floors); change != FloorWitness::Change::none) {
    floors_ = FloorWitness(floors->time);
    // Floors that turn out to wander may have been cancelling each other all along.
    if (std::exchange(leaning_on_floors_, false) && change == FloorWitness::Change::wandered) {
      witnessed_ = measured_;
      distrust_holdover();
      floors_ = FloorWitness(second.known.time + 0.5);  // what was known until now rested on them
      return Support::none;
    }
  }
  const std::optional<Testimony> testimony = floors_.observe(*floors, second.known.time);
  if (!testimony) return Support::none;

  believe(*testimony);
  leaning_on_floors_ = true;
  if (!floors_.proven()) {
    narrowed_since_anchor_ = {};
    if (witnessed_.rate().clamp(holdover_.rate()) != holdover_.rate()) distrust_holdover();
  }
  return Support::steady_floors;
}

void Estimator::believe(const Testimony& testimony) {
  witnessed_.narrow_rate(testimony.rate);
  for (const Direction direction : kDirections) {
    if (!narrow_witnessed(direction, {testimony.time, testimony.offset.most[direction]})) return;
  }
}

bool Estimator::narrow_witnessed(Direction direction, Point limit) {
  const Outcome outcome = witnessed_.narrow(direction, limit);
  if (outcome == Outcome::rate_changed || outcome == Outcome::contradiction) {
    ++counts_.sudden_rate_changes;
    ++counts_.doubts;
    measured_.allow_for_sudden_rate_change();
  }
  if (outcome != Outcome::nothing_new) narrowed_since_anchor_[direction] = true;
  if (outcome == Outcome::contradiction) drop_witnesses();
  return outcome != Outcome::contradiction;
}

void Estimator::allow_for_handover(Duration jump, double rate_jump, double steady_rate_jump) {
  const double since_then = to_seconds(jump) + rate_jump * (measured_.now() - last_heard_);
  measured_.loosen(since_then, rate_jump);
  witnessed_.loosen(since_then, rate_jump);
  holdover_.allow_for_handover(to_seconds(jump), steady_rate_jump);
  bridges_.allow_for_handover(to_seconds(jump), steady_rate_jump);
  path_.allow_for_jump(to_seconds(jump));
}

std::optional<ClusterTime> Estimator::bend_in_question(MachineTime now) const {
  const std::optional<Bridges::Pier> start = bridges_.in_question(seconds_at(now));
  if (!start) return std::nullopt;
  return cluster_time(origin_ + from_seconds(start->time), start->offset);
}

Estimator Estimator::parted_at(MachineTime now) const {
  Estimator parted = *this;
  if (!at(now).certified) return parted;
  parted.silent_until_ = last_heard_ + kLongestSilence;
  parted.publish();
  return parted;
}

void Estimator::publish() {
  if (narrowed_since_anchor_[up] && narrowed_since_anchor_[down] && witnessed_.offset().half_width() < kWidestBound) {
    holdover_.anchor(witnessed_);
    // The holdover leans toward its old line, which must have no say in the test of that line.
    const Span offset = witnessed_.offset();
    const double growth = holdover_.error_at(witnessed_.now()).growth;
    bridges_.add({witnessed_.now(), offset.middle(), holdover_.rate(), {offset.half_width(), growth}});
    silent_until_ = witnessed_.now() + kLongestSilence;
    narrowed_since_anchor_ = {};
  }
  Fix fix = best_line();
  fix.off_centre = fix.offset - measured_.offset().middle();
  fix.may_be_loose = may_be_loose();
  fix.measured = fix.witnessed = cone_around(measured_, fix.offset, fix.rate);
  if (holdover_.started()) {
    // Until floors have proved themselves they may confirm the coasting line, but not overrule it.
    const double departure = std::abs(fix.offset - holdover_.offset_at(fix.time));
    if (leaning_on_floors_ && !floors_.proven() && departure > kUnprovenDisagreement) return history_.update(fix);
    fix.coasting = holdover_.error_at(fix.time);
    fix.coasting.error += departure;
    fix.off_course = fix.offset - holdover_.offset_at(fix.time);
    fix.silent_until = std::min(silent_until_, last_in_touch_ + kLongestSilence);
  }
  fix.witnessed = cone_around(witnessed_, fix.offset, fix.rate);
  fix.if_slewed = witnessed_.offset().shifted(-fix.offset);
  for (const Direction direction : kDirections) fix.if_slewed.most[direction] += slack_.most[direction];
  history_.update(fix);
}

// Silence and queues both ways widen a range about its middle. A queue in one direction draws that off the tick, and a
// long path with no queue needs a declaration.
bool Estimator::may_be_loose() const {
  const bool queued_both_ways = std::ranges::min(last_queued_) > last_heard_ - kQueueMemory;
  return (tight_when_heard_ || queued_both_ways) && !learns_idle_round_trip();
}

// The middle of a range drifts aside while only one direction narrows it, so the holdover is the better guess.
Fix Estimator::best_line() const {
  const double now = witnessed_.now();
  const bool floors_are_newer = support_ == Support::steady_floors && holdover_.anchored_at() < now - kStaleAnchor;
  if (!holdover_.started() || floors_are_newer) {
    return {.time = now, .offset = witnessed_.offset().middle(), .rate = witnessed_.rate().middle()};
  }
  return {.time = now,
          .offset = measured_.offset().clamp(holdover_.offset_at(now)),
          .rate = measured_.rate().clamp(holdover_.rate())};
}

ClusterTime Estimator::cluster_time(MachineTime time, double offset) const {
  return cluster_origin_ + (time - origin_) + from_seconds(offset);
}

Estimate Estimator::at(MachineTime time) const {
  Fix::Value value = history_.at(seconds_at(time));
  const std::optional<Fix::Value> bridged = bridges_.at(seconds_at(time));
  if (bridged && (!value.certified || bridged->bound < value.bound)) value = *bridged;
  const Span steady = value.steady_limits.value_or(value.limits);
  return {.time = cluster_time(time, value.offset),
          .bound = from_seconds(std::min(value.bound, kLargestBound)),
          .steady_bound = from_seconds(std::min(value.steady_bound, kLargestBound)),
          .certified = value.certified,
          .most_before = from_seconds(std::clamp(value.limits.most[down], 0.0, kLargestBound)),
          .most_after = from_seconds(std::clamp(value.limits.most[up], 0.0, kLargestBound)),
          .steady_before = from_seconds(std::min(steady.most[down], kLargestBound)),
          .steady_after = from_seconds(std::min(steady.most[up], kLargestBound))};
}

Timebase Estimator::line_at(MachineTime now) const {
  const Fix& fix = history_.current();
  const double moment = seconds_at(now);
  const Fix::Value value = fix.at(moment);
  const double bound = value.loose ? value.bound : fix.witnessed_bound_at(moment);
  const double rate_change = kMaxRateChange * std::abs(moment - fix.time);
  return {.machine = now,
          .cluster = cluster_time(now, value.offset),
          .rate = fix.rate,
          .bound = from_seconds(std::min(bound, kLargestBound)),
          .rate_bound = fix.witnessed.growth + rate_change,
          .steady_bound = from_seconds(std::min({value.steady_bound, bound, kLargestBound})),
          .steady_rate_bound = fix.steady_rate_bound() + rate_change};
}

}  // namespace framealign::timing
