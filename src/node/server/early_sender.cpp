#include "node/server/early_sender.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

// Times the least rate that gets every frame there by its seal. A steady show then settles a fifth of the barrier's
// lead ahead. More haste would overfill a tight link, just after a move most of all.
constexpr double kHaste = 1.25;
constexpr Duration kLeastHeadStart = kWatchHeartbeatInterval;
constexpr Duration kLongestStep = 2 * kWatchHeartbeatInterval;  // so a pause is not made up for at once

}  // namespace

EarlySender::EarlySender(Link& link, const Watch& request, MachineTime now)
    : link_(link), room_(request.early_room.value), paced_at_(now) {
  std::vector<const HeldFrames*> held;
  for (const HeldFrames& frames : request.held.items | std::views::take(kMaxHeldRanges)) held.push_back(&frames);
  std::ranges::sort(held, {}, [](const HeldFrames* frames) { return frames->range.start(); });
  for (const HeldFrames* frames : held) held_[frames->camera].add(frames->range);
}

void EarlySender::offer(const Camera& camera, const Entry& entry, MachineTime needed_at, MachineTime now) {
  leave_to_their_groups(now);
  if (entry.header.kind != EntryKind::aligned || entry.payload.empty() || needed_at > now + kMaxLiveAge) return;
  auto& known = *held_.try_emplace(camera.name).first;
  if (known.second.contains(Range::of(entry.header.position()))) return;
  Batch& batch = waiting_.try_emplace(entry.header.bundle_time, Batch{needed_at}).first->second;
  batch.bytes += entry.payload.size();
  batch.frames.push_back({&known, entry});
}

void EarlySender::leave_to_their_groups(MachineTime now) {
  while (!waiting_.empty() &&
         (waiting_.begin()->first <= sealed_ || waiting_.begin()->second.needed_at < now + kLeastHeadStart)) {
    waiting_.erase(waiting_.begin());
  }
}

double EarlySender::least_bytes_a_second(MachineTime now) const {
  double bytes = 0;
  double rate = 0;
  for (const auto& [time, batch] : waiting_) {
    bytes += static_cast<double>(batch.bytes);
    rate = std::max(rate, bytes / to_seconds(std::max(batch.needed_at - now, kLeastHeadStart)));
  }
  return rate;
}

void EarlySender::send_some(MachineTime now) {
  leave_to_their_groups(now);
  const Duration step = std::min(now - std::exchange(paced_at_, now), kLongestStep);
  allowance_ = waiting_.empty() ? 0 : allowance_ + kHaste * least_bytes_a_second(now) * to_seconds(step);
  while (allowance_ > 0 && !waiting_.empty()) {
    Batch& batch = waiting_.begin()->second;
    auto& [camera, entry] = batch.frames.back();
    const size_t bytes = entry.payload.size();
    if (bytes > room_) break;
    room_ -= bytes;
    batch.bytes -= bytes;
    allowance_ -= static_cast<double>(bytes);
    camera->second.add(Range::of(entry.header.position()));
    sent_.emplace_hint(sent_.end(), entry.header.instant, Sent{&camera->second, entry.header.position(), bytes});
    wire::send(link_, EarlyFrame{camera->first, entry.header}, std::move(entry.payload));
    batch.frames.pop_back();
    if (batch.frames.empty()) waiting_.erase(waiting_.begin());
  }
  allowance_ = std::min(allowance_, 0.0);
}

bool EarlySender::client_holds(const Frame& frame) const {
  const auto known = held_.find(frame.camera->name);
  return frame.header.instant > sealed_ && known != held_.end() &&
         known->second.contains(Range::of(frame.header.position()));
}

void EarlySender::on_sealed(ClusterTime instant) {
  sealed_ = instant;
  for (; !sent_.empty() && sent_.begin()->first <= instant; sent_.erase(sent_.begin())) {
    const Sent& sent = sent_.begin()->second;
    sent.held->remove(Range::of(sent.position));
    room_ += sent.bytes;
  }
}

}  // namespace framealign
