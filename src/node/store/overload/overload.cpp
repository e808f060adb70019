#include "node/store/overload/overload.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr Duration kLongWait = 60ms;
constexpr uint64_t kSamplesPerTrickle = 16;
constexpr ptrdiff_t kFew = 10;  // one stream in so many: leaving out others for its sake would lose more than it saves

struct Ranked {
  Overload::Stream* stream = nullptr;
  Overload::Stream::Standing standing;

  double cost() const { return standing.is_sent ? standing.bytes_per_second : 0; }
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

// `parts`: 2 for the median, and 10 for the lowest tenth.
Duration low_quantile(std::vector<Duration>& values, ptrdiff_t parts, Duration if_none) {
  if (values.empty()) return if_none;
  const auto place = values.begin() + (std::ssize(values) / parts);
  std::ranges::nth_element(values, place);
  return *place;
}

Governor::Streams sum_up(const std::vector<Ranked>& streams, uint64_t sent) {
  Governor::Streams all{.sent = sent, .spared = cost_to_spare(streams)};
  int8_t highest = INT8_MIN;
  for (const Ranked& each : streams) highest = std::max(highest, each.standing.priority);
  std::vector<Duration> waits;
  std::vector<Duration> to_spare;
  std::vector<Duration> highest_to_spare;
  double work_in_line = 0;
  for (const Ranked& each : streams) {
    const Overload::Stream::Standing& standing = each.standing;
    all.wanted += each.cost();
    if (!standing.is_sent || standing.is_left_out) continue;
    all.admitted += each.cost();
    if (standing.awaits_keyframe) continue;
    all.flowing += each.cost();
    work_in_line += each.cost() * to_seconds(standing.wait_in_line);
    waits.push_back(standing.wait);
    if (standing.to_spare <= 0ns) continue;
    to_spare.push_back(standing.to_spare);
    if (standing.priority == highest) highest_to_spare.push_back(standing.to_spare);
  }
  all.least_to_spare =
      std::min(low_quantile(to_spare, kFew, Duration::max()), low_quantile(highest_to_spare, kFew, Duration::max()));
  all.usual_to_spare = low_quantile(to_spare, 2, Duration::max());
  all.usual_wait = low_quantile(waits, 2, 0ns);
  if (all.flowing > 0) all.wait_in_line = from_seconds(work_in_line / all.flowing);
  return all;
}

}  // namespace

uint64_t Overload::add(Stream& stream) {
  streams_[++streams_added_] = &stream;
  return streams_added_;
}

// Nothing stops altogether, or its peer would take this node for stuck.
bool Overload::is_trickle_time() const { return samples_ % kSamplesPerTrickle == 0; }

// A recorder that is in step costs no more than a live output, and would cost far more later, from the disk.
bool Overload::puts_off(Precedence precedence, bool is_in_memory) const {
  Relief from = precedence == Precedence::repair ? Relief::repair : Relief::history;
  if (precedence == Precedence::recorder && is_in_memory) from = Relief::saving;
  return relief() >= from && precedence < Precedence::expiring && !is_trickle_time();
}

bool Overload::takes_backlog_of(uint64_t writer) const {
  constexpr uint64_t kStride = 7;  // so that a few writers' turns are far apart
  const uint64_t turn = (samples_ + (writer * kStride)) % kSamplesPerTrickle;
  return static_cast<double>(turn) <= governor_.share_of_backlogs() * kSamplesPerTrickle;
}

Duration Overload::held_up(MachineTime now) const {
  return std::max(sample_was_late_by_, now - sampled_at_.value_or(now) - Governor::kSampleInterval);
}

void Overload::take_sample() {
  ++samples_;
  const MachineTime now = host_.now();
  sample_was_late_by_ = now - std::exchange(sampled_at_, now).value_or(now) - Governor::kSampleInterval;
  if (!governor_.take_sample(host_.strain(), line_.has_live_frames(), now)) return;
  governor_.is_calm(now) ? governor_.review({.sent = line_.live_bytes()}, now) : review(now);
}

void Overload::review(MachineTime now) {
  std::vector<Ranked> ranked;
  ranked.reserve(streams_.size());
  for (const auto& [number, stream] : streams_) ranked.push_back({stream, stream->standing(now)});
  const Relief before = relief();
  governor_.review(sum_up(ranked, line_.live_bytes()), now);
  line_.favour_throughput(relief() >= Relief::saving);
  if (before == Relief::none && relief() != before) host_.count("node_short_of_cpu");
  if (before < Relief::saving && relief() >= Relief::saving) host_.count("node_put_off_saving");
  if (relief() != Relief::cameras && streams_left_out_ == 0) return;

  std::ranges::stable_sort(ranked, {}, &Ranked::rank);
  double room = governor_.room() - 1;  // a byte, for what rounding adds
  streams_left_out_ = 0;
  for (const Ranked& each : ranked) {
    const bool is_left_out = relief() == Relief::cameras && room < 0;
    room -= each.cost();
    each.stream->leave_out(is_left_out);
    streams_left_out_ += is_left_out ? 1 : 0;
  }
}

}  // namespace framealign
