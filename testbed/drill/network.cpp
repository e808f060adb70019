#include "testbed/drill/network.h"

#include <algorithm>
#include <cmath>

#include "testbed/world/loss_bursts.h"

namespace framealign::drill {
namespace {

constexpr double kPacketBytes = 1448;
constexpr Duration kUsualQueue = 100ms;

double draw_share(std::mt19937_64& random) { return std::uniform_real_distribution<>()(random); }

bool reaches(const Wiring& from, const Wiring& to) {
  return !from.dark && !to.dark && (from.out.cut_from & to.kind) == 0 && (to.in.cut_from & from.kind) == 0;
}

Wiring wiring_of(const Station& station, const Station& edge) {
  const Wiring own = station.wiring.load();
  if (&edge == &station) return own;
  Wiring wiring = edge.wiring.load();
  std::tie(wiring.kind, wiring.dark) = std::tie(own.kind, own.dark);
  wiring.out.cut_from |= own.out.cut_from;
  wiring.in.cut_from |= own.in.cut_from;
  return wiring;
}

Duration least_delay(const ImpairedPath& lane) { return lane.delay + lane.congestion.floor; }

Duration draw_wait(std::mt19937_64& random, const Conditions::Queueing& congestion, bool probe) {
  if (probe && draw_share(random) < congestion.clean_share) return {};
  return congestion.floor + from_seconds(to_seconds(congestion.queue) * draw_share(random));
}

Duration enqueue(std::atomic<int64_t>& free_ns, double bits_per_second, Duration now, size_t bytes) {
  if (bits_per_second == 0) return now;
  const Duration busy = from_seconds(static_cast<double>(bytes) * 8 / bits_per_second);
  int64_t before = free_ns.load();
  Duration after{};
  do {
    after = std::max(now, Duration(before)) + busy;
  } while (!free_ns.compare_exchange_weak(before, after.count()));
  return after;
}

}  // namespace

Path::Path(Station& from, Station& to)
    : from_(from.edge_toward(to)),
      to_(to.edge_toward(from)),
      sender_(wiring_of(from, from_)),
      receiver_(wiring_of(to, to_)) {}

bool Path::open() const { return reaches(sender_, receiver_); }
bool Path::open_back() const { return reaches(receiver_, sender_); }

bool Path::clear() const {
  const auto idle = [](const ImpairedPath& lane) {
    return least_delay(lane) + lane.congestion.queue == 0ns &&
           lane.congestion.loss + lane.congestion.burst_loss + lane.congestion.reordered == 0;
  };
  return open() && open_back() && bits_per_second() == 0 && idle(sender_.out) && idle(receiver_.in) &&
         sender_.place.delay_to(receiver_.place) == 0ns;
}

double Path::bits_per_second() const {
  const auto [low, high] = std::minmax(sender_.bits_per_second, receiver_.bits_per_second);
  return low > 0 ? low : high;
}

Duration Path::round_trip() const {
  return least_delay(sender_.out) + least_delay(receiver_.in) + least_delay(receiver_.out) + least_delay(sender_.in) +
         sender_.place.delay_to(receiver_.place) + receiver_.place.delay_to(sender_.place);
}

Duration Path::backlog(Duration now) const {
  return std::max({now, Duration(from_.out_free_ns.load()), Duration(to_.in_free_ns.load())}) - now;
}

bool Path::admits_packet(std::mt19937_64& random, Duration now) const {
  const auto full = [&](const Wiring& wiring, const std::atomic<int64_t>& free_ns) {
    return wiring.bits_per_second > 0 && Duration(free_ns.load()) - now > wiring.queue_limit.value_or(kUsualQueue);
  };
  return open() && !draw_loss(random, now, 1) && !full(sender_, from_.out_free_ns) && !full(receiver_, to_.in_free_ns);
}

// Both queues are joined now. Booking the second for a later moment would block it for everyone until then.
Duration Path::transmit(Duration now, size_t bytes) const {
  return std::max(enqueue(from_.out_free_ns, sender_.bits_per_second, now, bytes),
                  enqueue(to_.in_free_ns, receiver_.bits_per_second, now, bytes));
}

Duration Path::draw_delay(std::mt19937_64& random, bool probe) const {
  return sender_.out.delay + draw_wait(random, sender_.out.congestion, probe) + receiver_.in.delay +
         draw_wait(random, receiver_.in.congestion, probe) + sender_.place.delay_to(receiver_.place);
}

Duration Path::draw_detour(std::mt19937_64& random) const {
  const double share = sender_.out.congestion.reordered + receiver_.in.congestion.reordered;
  if (share == 0 || draw_share(random) >= share) return {};
  return from_seconds(to_seconds(sim::kLongestDetour) * draw_share(random));
}

bool Path::draw_loss(std::mt19937_64& random, Duration now, size_t bytes) const {
  const auto in_burst = [now](uint64_t seed, const ImpairedPath& lane) {
    return sim::in_loss_burst(seed, now, lane.congestion.burst, lane.congestion.burst_loss);
  };
  if (in_burst(sender_.bursts_seed, sender_.out) || in_burst(~receiver_.bursts_seed, receiver_.in)) return true;
  const double kept = (1 - sender_.out.congestion.loss) * (1 - receiver_.in.congestion.loss);
  return kept < 1 && draw_share(random) >= std::pow(kept, std::ceil(static_cast<double>(bytes) / kPacketBytes));
}

}  // namespace framealign::drill
