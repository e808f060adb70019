#include "node/store/overload/overload.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr double kCostOfAStreamsFrames = 400e3;  // as much as this many bytes a second, whatever their size
constexpr Duration kLongWait = 60ms;
constexpr uint64_t kSamplesPerTrickle = 16;

struct Ranked {
  Overload::Stream* stream = nullptr;
  Overload::Stream::Standing standing;

  double cost() const { return standing.is_sent ? standing.bytes_per_second + kCostOfAStreamsFrames : 0; }
  // Every node ranks alike, so that a camera which one leaves out does not push out a better one at the next.
  auto rank() const { return std::tuple(-standing.priority, -int64_t{standing.importance}, standing.slot); }
};

// The line serves the highest priority first. While that has no wait of its own, the backlog is the others'.
double cost_to_spare(const std::vector<Ranked>& streams) {
  if (streams.empty()) return 0;
  const auto [lowest, highest] =
      std::ranges::minmax(streams | std::views::transform([](const Ranked& each) { return each.standing.priority; }));
  double cost = 0;
  for (const Ranked& each : streams) {
    if (each.standing.priority != highest) continue;
    if (lowest == highest || each.standing.wait > kLongWait) return 0;
    cost += each.cost();
  }
  return cost;
}

}  // namespace

uint64_t Overload::add(Stream& stream) {
  streams_[++streams_added_] = &stream;
  return streams_added_;
}

// Nothing stops altogether, or its peer would take this node for stuck.
bool Overload::is_trickle_time() const { return samples_ % kSamplesPerTrickle == 0; }

bool Overload::puts_off(Precedence precedence) const {
  const Relief from = precedence == Precedence::repair ? Relief::repair : Relief::history;
  return relief() >= from && precedence < Precedence::expiring && !is_trickle_time();
}

Duration Overload::held_up(MachineTime now) const {
  return std::max(sample_was_late_by_, now - sampled_at_.value_or(now) - Governor::kSampleInterval);
}

void Overload::take_sample() {
  ++samples_;
  const MachineTime now = host_.now();
  sample_was_late_by_ = now - std::exchange(sampled_at_, now).value_or(now) - Governor::kSampleInterval;
  if (!governor_.take_sample(host_.strain(), now)) return;
  governor_.is_calm(now) ? governor_.review({}, now) : review(now);
}

void Overload::review(MachineTime now) {
  std::vector<Ranked> ranked;
  ranked.reserve(streams_.size());
  Governor::Streams all;
  std::vector<Duration> waits;
  double work_in_line = 0;
  for (const auto& [number, stream] : streams_) {
    const Ranked& added = ranked.emplace_back(Ranked{stream, stream->standing()});
    all.wanted += added.cost();
    work_in_line += added.cost() * to_seconds(added.standing.wait_in_line);
    if (added.standing.is_sent) waits.push_back(added.standing.wait);
    if (added.standing.delay > 0ns) all.least_delay = std::min(all.least_delay, added.standing.delay);
  }
  if (!waits.empty()) {
    const auto middle = waits.begin() + (std::ssize(waits) / 2);
    std::ranges::nth_element(waits, middle);
    all.usual_wait = std::max(*middle, from_seconds(work_in_line / all.wanted));
  }
  all.spared = cost_to_spare(ranked);
  const Relief before = relief();
  governor_.review(all, now);
  if (before == Relief::none && relief() != before) host_.count("node_short_of_cpu");
  if (relief() != Relief::cameras && streams_left_out_ == 0) return;

  std::ranges::stable_sort(ranked, {}, &Ranked::rank);
  double room = governor_.room();
  streams_left_out_ = 0;
  for (const Ranked& each : ranked) {
    const bool is_left_out = relief() == Relief::cameras && room < 0;
    room -= each.cost();
    each.stream->leave_out(is_left_out);
    streams_left_out_ += is_left_out ? 1 : 0;
  }
}

}  // namespace framealign
