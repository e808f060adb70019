#include "cluster/lane/path_estimate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace framealign::lane {
namespace {

// Bytes a second.
constexpr double kFirstPace = 125e6;
constexpr double kFirstRate = 10e6;  // bounds what is sent before the first train has come
constexpr double kLeastPace = 30e3;
constexpr double kMostPace = 12e9;

constexpr Duration kNearby = 2ms;  // where the first window is a single train
constexpr size_t kPacketsToJudge = 64;
constexpr size_t kBytesToJudge = 200'000;
constexpr Duration kTimeToJudge = 40ms;  // fewer, on a slow path
constexpr size_t kLeastTrainBytes = 5000;
constexpr size_t kFlukes = 2;  // among the latest rates
constexpr double kPacketsRemembered = 2000;
constexpr double kMostUsualLoss = 0.15;
// Of loss beyond the usual, that pass for chance. A fast lane judges hundreds of samples a second.
constexpr double kDeviations = 3;
constexpr double kFastLanesDeviations = 4.5;
constexpr Duration kOutage = 25ms;
constexpr Duration kBurstOfLoss = 1ms;

constexpr double kAfterOverflow = 0.95;  // of what got through
constexpr double kMostSlowing = 0.5;     // for loss alone, since another's train may have taken the whole buffer
constexpr double kMostInsistence = 0.25;
constexpr double kCarefulGrowth = 1.03;
constexpr double kQuickGrowth = 1.5;
constexpr double kHeadroom = 2;  // over the trains' rate, so that they show any more room
constexpr Duration kCarefulTime = 500ms;
constexpr Duration kShallowMemory = 20s;
constexpr Duration kLongTrain = 2ms;
constexpr Duration kShortTrain = 400us;

}  // namespace

PathEstimate::PathEstimate(Duration round_trip, MachineTime now)
    : pace_(round_trip < kNearby ? kMostPace : kFirstPace),
      train_rates_turned_(MachineTime::min()),
      sample_{now},
      round_trips_(round_trip, now) {}

void PathEstimate::note_fate(const Packet& packet, bool arrived, size_t count) {
  if (packet.sent <= slowed_at_) return;
  sample_.pace = packet.pace;
  if (arrived) {
    sample_.arrived += count;
    if (run_.count > 0) end_run();
  } else {
    if (run_.count == 0) run_.first_sent = packet.sent;
    run_.count += count;
    run_.last_sent = packet.sent;
  }
}

// A full buffer goes on delivering, so neither an outage nor a lone burst of loss is a sign of one.
void PathEstimate::end_run() {
  const Run run = std::exchange(run_, {});
  const Duration span = run.last_sent - run.first_sent;
  if (span > kOutage) return;
  sample_.lost += run.count;
  if (span >= kBurstOfLoss) sample_.longest_burst = std::max(sample_.longest_burst, run.count - 1);
}

void PathEstimate::note_trains(size_t bytes, Duration arriving) {
  sample_.train_bytes += bytes;
  sample_.train_time += arriving;
}

void PathEstimate::note_train_rate(double rate, MachineTime now) {
  if (now > train_rates_turned_ + 2 * kTimeToJudge) {
    train_rates_ = {0, train_rates_[0]};
    train_rates_turned_ = now;
  }
  std::ranges::rotate(latest_train_rates_, latest_train_rates_.end() - 1);
  latest_train_rates_[0] = std::clamp(rate, kLeastPace, kMostPace);
  train_rates_[0] = std::clamp(std::max(rate, train_rates_[0]), kLeastPace, kMostPace);
  auto sorted = latest_train_rates_;
  std::ranges::sort(sorted, std::greater());
  steady_train_rate_ = sorted[kFlukes] > 0 ? sorted[kFlukes] : latest_train_rates_[0];
}

void PathEstimate::review(double pressure, MachineTime now) {
  const bool has_enough = sample_.arrived + sample_.lost >= kPacketsToJudge || sample_.train_bytes >= kBytesToJudge;
  const bool has_trains = sample_.train_bytes >= kLeastTrainBytes;
  if (!has_enough && !(has_trains && now > sample_.began + kTimeToJudge)) return;
  const Sample sample = std::exchange(sample_, {now});
  if (has_trains) note_train_rate(static_cast<double>(sample.train_bytes) / to_seconds(sample.train_time + 1us), now);
  if (sample.arrived == 0) return;

  const double measured = has_seen_trains() ? train_rate() : kMostPace;
  const auto lost = static_cast<double>(sample.lost - sample.longest_burst);
  const double packets = static_cast<double>(sample.arrived) + lost;
  const double expected = usual_loss_ * packets;
  const double deviations = now < sample.began + kTimeToJudge / 4 ? kFastLanesDeviations : kDeviations;
  const double by_chance = expected + deviations * std::sqrt(expected) + 2;
  if (lost > by_chance) {
    const double got_through =
        std::min(sample.pace * std::max(1 - lost / packets, kMostSlowing), measured) / (1 - usual_loss_);
    pace_ = got_through * (kAfterOverflow + kMostInsistence * pressure);
    slowed_at_ = now;
  } else {
    const double growth = overflowed_lately(now) ? kCarefulGrowth + kMostInsistence * pressure : kQuickGrowth;
    pace_ = std::min(std::max(pace_, growth * sample.pace), kHeadroom * measured);
  }
  pace_ = std::clamp(pace_, kLeastPace, kMostPace);
  packets_seen_ = std::min(packets_seen_, kPacketsRemembered) + packets;
  usual_loss_ = std::min(usual_loss_ + (std::min(lost, by_chance) - expected) / packets_seen_, kMostUsualLoss);
}

double PathEstimate::train_rate() const { return has_seen_trains() ? std::ranges::max(train_rates_) : kFirstRate; }

Duration PathEstimate::train_time(MachineTime now) const {
  return now < slowed_at_ + kShallowMemory ? kShortTrain : kLongTrain;
}

bool PathEstimate::overflowed_lately(MachineTime now) const {
  return now < slowed_at_ + kCarefulTime + 2 * round_trip();
}

}  // namespace framealign::lane
