#include "time/clock/outside_reference.h"

#include <utility>

#include "time/clock/ntp.h"

namespace framealign::timing {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kStaleAfter = 10s;
constexpr Duration kMostSpacing = 8s;  // which ntpd's limit allows
static_assert(kMostSpacing + kAskEvery < kStaleAfter);
constexpr Duration kSpell = 10s;
constexpr Duration kDoubtLasts = kSpell + 5s;
constexpr Duration kPathNoise = 500us;
constexpr Duration kMostError = 1s;
constexpr Duration kUsefulError = 1ms;

}  // namespace

OutsideReference::OutsideReference(Host& host, ReferenceOptions options)
    : host_(host), options_(std::move(options)), ticker_(host, kAskEvery, [this] { ask(); }) {}

Result<> OutsideReference::open() {
  if (options_.server) {
    auto socket = host_.open_datagrams({.is_public = true}, [this](const Datagram& datagram) { receive(datagram); });
    if (!socket) return failure("cannot open the socket for the outside reference: {}", socket.error());
    socket_ = std::move(*socket);
  }
  ask();
  return {};
}

void OutsideReference::ask() {
  if (host_.now() < asked_ + least_spacing_) return;
  asked_ = host_.now();
  if (options_.server) {
    nonce_ = host_.random();
    return socket_->send(*options_.server, ntp::question(nonce_));
  }
  const WallTime day = host_.wall_now();
  note(asked_, day, day, host_.now(), {});
}

void OutsideReference::receive(const Datagram& datagram) {
  const std::optional<ntp::Answer> answer = ntp::read_answer(datagram.bytes, nonce_, host_.wall_now());
  if (answer && answer->is_refusal) {
    least_spacing_ = std::clamp(2 * least_spacing_, 2 * kAskEvery, kMostSpacing);
    servers_fault_ = "refuses this machine's questions; allow it two a second there";
    return;
  }
  if (!answer || answer->sent < answer->received ||
      answer->sent - answer->received > datagram.received - asked_ + kPathNoise)
    return;
  const bool is_unlocked = !answer->has_outside_source || !answer->error || *answer->error > kMostError;
  servers_fault_ = is_unlocked ? "says that it is locked to no source" : "";
  if (answer->error && !is_unlocked) note(asked_, answer->received, answer->sent, datagram.received, *answer->error);
}

void OutsideReference::note(MachineTime asked, WallTime received, WallTime sent, MachineTime returned, Duration error) {
  error += options_.error;
  heard_ = returned;
  const auto fits = [&](OffsetRange& range) {
    const Point latest{to_seconds(asked - origin_), to_seconds((received - its_origin_) - (asked - origin_) + error)};
    const Point earliest{to_seconds(returned - origin_),
                         to_seconds((returned - origin_) - (sent - its_origin_) + error)};
    range.advance(earliest.time);
    return range.narrow(up, latest) != OffsetRange::Outcome::contradiction &&
           range.narrow(down, earliest) != OffsetRange::Outcome::contradiction;
  };
  if (range_ && fits(*range_)) return;
  if (range_) settles_at_ = returned + kDoubtLasts;
  origin_ = asked;
  its_origin_ = received;
  if (!fits(range_.emplace(0))) range_.reset();
}

std::optional<ReferenceStamp> OutsideReference::reading_at(MachineTime time) const {
  if (!range_ || time > heard_ + kStaleAfter) return std::nullopt;
  const double elapsed = to_seconds(time - origin_) - range_->now();
  const double offset = range_->offset().middle() + range_->rate().middle() * elapsed;
  const double growth = range_->rate().half_width() + kMaxRateChange * std::abs(elapsed);
  return ReferenceStamp{its_origin_ + (time - origin_) + from_seconds(offset),
                        from_seconds(range_->offset().half_width() + growth * std::abs(elapsed))};
}

std::optional<ReferenceStamp> OutsideReference::at(MachineTime time) const {
  return time < std::max(settles_at_, disagrees_until_) ? std::nullopt : reading_at(time);
}

std::optional<RoundTrip> OutsideReference::shorten(const RoundTrip& trip, const Address& node,
                                                   const std::optional<ReferenceStamp>& theirs) {
  node_has_none_ = !theirs || theirs->error < 0ns || theirs->error > kMostError || theirs->time < WallTime{};
  const std::optional<ReferenceStamp> ours = reading_at(trip.returned);
  if (!ours || !theirs || node_has_none_) return std::nullopt;
  const Duration whole = trip.returned - trip.sent;
  const Duration error = ours->error + theirs->error + from_seconds(to_seconds(whole) * kMaxRate);
  const Duration back = ours->time - std::clamp(theirs->time, ours->time - 1h, ours->time + 1h);
  const Least took{trip.delay() - back, back, trip.delay(), error};
  PathRecord& path = paths_[{node, trip.network}];
  if (std::min(took.up, took.down) < -error || path.add(took, trip.returned)) {
    if (trip.returned >= disagrees_until_) host_.count("clock_reference_disagrees");
    disagrees_until_ = trip.returned + kDoubtLasts;
  }
  if (!at(trip.returned) || path.seems_moved()) return std::nullopt;
  RoundTrip shortened = trip;
  shortened.sent += std::max(took.up - error, 0ns);
  shortened.returned -= std::max(took.down - error, 0ns);
  return shortened;
}

// A queue only slows a direction, and a new route that is quicker one way shortens the round trip too. So one direction
// that gains what the other loses shows that a reference has moved. Jitter can feign that until the spell is over.
bool OutsideReference::PathRecord::seems_moved() const {
  if (!best || spell.round_trip == Duration::max()) return false;
  const Duration gain = std::max(best->up - spell.up, best->down - spell.down);
  return gain > std::max(best->round_trip - spell.round_trip, 0ns) + best->error + spell.error + kPathNoise;
}

bool OutsideReference::PathRecord::add(const Least& trip, MachineTime now) {
  const bool has_moved = now >= spell_ends && seems_moved();
  if (now >= spell_ends) {
    const Least so_far = best.value_or(Least{});
    const bool is_quicker = spell.round_trip < so_far.round_trip - kPathNoise;
    const bool is_surer = spell.error < so_far.error * 3 / 4 && spell.round_trip - kPathNoise < so_far.round_trip;
    if (!has_moved && (is_quicker || is_surer)) best = spell;
    spell = {};
    spell_ends = now + kSpell;
  }
  const bool seemed_moved = seems_moved();
  spell = {std::min(spell.up, trip.up), std::min(spell.down, trip.down), std::min(spell.round_trip, trip.round_trip),
           std::max(spell.error, trip.error)};
  if (seems_moved() && !seemed_moved) spell_ends = now + kSpell;
  return has_moved;
}

std::string OutsideReference::problem() const {
  const MachineTime now = host_.now();
  const std::optional<ReferenceStamp> reading = reading_at(now);
  if (!reading) {
    return fmt::format("the outside reference at {} {}", options_.server.value_or(Address{}).text(),
                       servers_fault_.empty() ? "does not answer NTP; chrony needs `allow 127.0.0.1`" : servers_fault_);
  }
  if (disagrees()) {
    return "the outside reference disagrees with the round trips, so this machine's or a node's is wrong; if a route "
           "has "
           "changed instead, restart this process";
  }
  if (now < settles_at_) return "the outside reference has just stepped";
  if (reading->error > kUsefulError)
    return fmt::format("the outside reference is good only to {:.1f} ms", to_ms(reading->error));
  return node_has_none_
             ? "the node that answers has no outside reference that it believes; set `reference` on each node too"
             : "";
}

}  // namespace framealign::timing
