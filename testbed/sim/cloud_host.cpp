#include "testbed/sim/cloud_host.h"

namespace framealign::sim {
namespace {

constexpr Duration kIdleJitter = 150us;
constexpr NumberRange kSpellSeconds{0.2, 4};
constexpr double kQueuedShare = 0.65;  // of spells
constexpr NumberRange kQueueMs{0, 10};
constexpr double kStandingShare = 0.15;
constexpr NumberRange kFloorMs{0, 3};
constexpr NumberRange kWaitFloor{1, 2};  // times the least wait
constexpr NumberRange kWaitJitter{2, 6};
constexpr NumberRange kSlewSeconds{10, 60};
constexpr NumberRange kSlewPpm{-50, 50};

}  // namespace

CloudHost::CloudHost(World& world, Computer& computer, Random random, std::function<void(double)> change_drift)
    : world_(world), computer_(computer), random_(random), change_drift_(std::move(change_drift)) {
  for (LinkDirection* lane : {&computer.up, &computer.down}) {
    lane->delay += kDelay;
    lane->jitter = kIdleJitter;
  }
  world_.at(world_.now() + from_seconds(random_.between(0, kSlewSeconds.high)), [this] { vary_slew(); });
}

void CloudHost::load(TrueTime from, TrueTime until, NumberRange least_wait_ms) {
  if (least_wait_ms.high > 0) least_wait_ms_ = random_.within(least_wait_ms);
  for (LinkDirection* lane : {&computer_.up, &computer_.down}) {
    world_.at(from, [this, lane, until] { vary_queue(*lane, lane->delay, until); });
  }
}

void CloudHost::vary_queue(LinkDirection& lane, Duration idle_delay, TrueTime until) {
  lane.delay = idle_delay;
  lane.jitter = kIdleJitter;
  if (world_.now() >= until) return;
  if (random_.chance(kQueuedShare)) lane.jitter += from_ms(random_.within(kQueueMs));
  if (random_.chance(kStandingShare)) lane.delay += from_ms(random_.within(kFloorMs));
  if (least_wait_ms_ > 0) {
    lane.delay += from_ms(least_wait_ms_ * random_.within(kWaitFloor));
    lane.jitter += from_ms(least_wait_ms_ * random_.within(kWaitJitter));
  }
  world_.at(world_.now() + from_seconds(random_.within(kSpellSeconds)),
            [this, &lane, idle_delay, until] { vary_queue(lane, idle_delay, until); });
}

void CloudHost::vary_slew() {
  const double before = std::exchange(slew_ppm_, random_.within(kSlewPpm));
  change_drift_(slew_ppm_ - before);
  world_.at(world_.now() + from_seconds(random_.within(kSlewSeconds)), [this] { vary_slew(); });
}

}  // namespace framealign::sim
