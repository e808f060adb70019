#include "agent/uplink/store_link.h"

#include <algorithm>

#include "agent/uplink/timing.h"
#include "cluster/links/full_link.h"

namespace framealign {
namespace {

constexpr Duration kStallMargin = 250ms;
constexpr Duration kLongestSilence = 80ms;  // twice the longest that an acknowledgement is put off
// A store that is short of CPU answers this much later, and sending its frames again would only overload the next.
constexpr Duration kLongTurn = 300ms;
constexpr uint64_t kPacketsToJudge = 100;
constexpr double kWeightOfLatest = 0.1;
constexpr Duration kLossMemory = 700ms;
constexpr int kStallRatio = 3;
constexpr Duration kRestAfterRefusal = 300ms;
constexpr Duration kSpareLinkInterval = 1s;
constexpr Duration kMeasureInterval = 1ms;  // it costs a system call

}  // namespace

// In a large cluster most links have no camera, and their heartbeats would be a third of what a node reads.
void StoreLink::maintain(MachineTime now) {
  if (up() && !has_cameras_ && now < maintained_at_ + kSpareLinkInterval) return;
  maintained_at_ = now;
  WriterLink::maintain(now);
}

bool StoreLink::assess(MachineTime now, Duration quickest_lag, Duration least_silence, bool must_relay) {
  const Duration stall = kStallMargin + (relief_ != Relief::none ? kLongTurn : 0ns) + kStallRatio * quickest_lag;
  if (up()) worst_queue_ = std::max(worst_queue_, extra_lag(now));
  StoreHealth health = StoreHealth::good;
  if (!up()) {
    health = StoreHealth::down;
  } else if (lag(now) > (health_ == StoreHealth::stalled ? stall / 2 : stall) || is_dark(now, least_silence)) {
    health = StoreHealth::stalled;
  } else if (!saving() || draining() || now < rest_until_ || (must_relay && cannot_relay_)) {
    health = StoreHealth::live_only;
  }
  if (health == StoreHealth::stalled && health_ != health) host().count("store_stalled");
  const bool fell_behind = !std::exchange(was_behind_, behind()) && behind();
  return std::exchange(health_, health) != health || fell_behind;
}

bool StoreLink::is_outdone() const {
  return twin() != nullptr && std::pair(twin()->health_, twin()->network()) < std::pair(health_, network());
}

void StoreLink::measure() {
  const uint64_t resent = std::exchange(path_, facts()).packets_resent;
  if (path_.packets_resent > resent) lost_packet_at_ = host().now();
  stretched_bytes_ = 0;
  if (path_.packets_sent < counted_.packets_sent + kPacketsToJudge) return;
  const LinkFacts before = std::exchange(counted_, path_);
  const uint64_t lost = path_.packets_resent - std::min(path_.packets_resent, before.packets_resent);
  const double loss = static_cast<double>(lost) / static_cast<double>(path_.packets_sent - before.packets_sent);
  overflows_ = loss > kLossOfAFullLink;
  loss_ += (std::min(loss, 1.0) - loss_) * kWeightOfLatest;
}

// Receipts wait behind any lost packet, so on a lossy path they are slow to show a death. Acknowledgements do not.
bool StoreLink::is_dark(MachineTime now, Duration least_silence) const {
  const Duration longest = kLongestSilence + path_.least_round_trip / 2 + (relief_ != Relief::none ? kLongTurn : 0ns);
  return path_.kernel_silence - least_silence > longest && unanswered_for(now) > path_.round_trip + longest;
}

void StoreLink::put(uint32_t slot, const Entry& entry, bool live, MachineTime now, ArrivalAge age, bool put_off) {
  note_standing_queue(now);
  WriterLink::put(slot, entry, live, now, age, put_off);
  note_queued(entry.payload.size());
}

void StoreLink::relay(uint32_t slot, const Entry& entry, bool live, StoreLink& other, MachineTime now, ArrivalAge age) {
  note_standing_queue(now);
  send_frame(Relay{{slot, live, entry.header, age}, other.member()}, entry.payload, now);
  note_queued(entry.payload.size());
  other.send(Expect{slot, entry.header.position()});
}

void StoreLink::release(const Release& release) {
  send(release);
  if (open_releases_.size() == kMaxCamerasPerAgent) open_releases_.pop_front();
  open_releases_.push_back({release, sent()});
}

// The queue is at its shortest just before more joins it.
void StoreLink::note_standing_queue(MachineTime now) {
  if (standing_ == 0) return;
  measure_unsent(now);
  standing_ = std::min(standing_, unsent_);
}

void StoreLink::note_queued(size_t bytes) {
  unsent_ += bytes;
  uncarried_ += bytes;
}

void StoreLink::measure_unsent(MachineTime now) {
  if (now - measured_at_ < kMeasureInterval) return;
  measured_at_ = now;
  const LinkFacts path = facts();
  unsent_ = path.unsent_bytes;
  in_flight_ = path.in_flight_bytes;
}

bool StoreLink::has_less_unsent_than(size_t bytes, MachineTime now) {
  if (unsent_ >= bytes) measure_unsent(now);
  return unsent_ < bytes;
}

size_t StoreLink::undelivered(MachineTime now) {
  measure_unsent(now);
  return unsent_ + in_flight_;
}

bool StoreLink::lost_packets_lately(MachineTime now) const { return now < lost_packet_at_ + kLossMemory; }

bool StoreLink::has_room_for_live(size_t bytes, MachineTime now) {
  return has_less_unsent_than(bytes + stretched_bytes_, now);
}

bool StoreLink::has_room_for_backlog(size_t bytes, MachineTime now) {
  if (found_full_at_ != MachineTime{} && now - found_full_at_ >= kMeasureInterval) {
    measure_unsent(now);
    stretch_ = std::clamp<size_t>(unsent_ < bytes / 2 ? 2 * stretch_ : stretch_ / 2, 1, uplink::kMostStretch);
    found_full_at_ = {};
  }
  stretched_bytes_ = bytes * (stretch_ - 1);
  const bool has_room = has_less_unsent_than(bytes * stretch_, now);
  if (!has_room && found_full_at_ == MachineTime{}) found_full_at_ = now;
  return has_room;
}

StoreLink::Flow StoreLink::take_flow(MachineTime now) {
  if (uncarried_ > 0) measure_unsent(now);
  const size_t carried = uncarried_ - std::min(uncarried_, unsent_);
  uncarried_ -= carried;
  const size_t standing = std::min(std::exchange(standing_, uncarried_), uncarried_);
  const uint64_t delivered =
      path_.delivered_bytes - std::min(path_.delivered_bytes, std::exchange(flowed_bytes_, path_.delivered_bytes));
  return {delivered, std::exchange(left_over_, uncarried_) > carried || overflows_, standing};
}

LinkReport StoreLink::take_report(MachineTime now) {
  const uint64_t delivered = path_.delivered_bytes;
  const uint64_t added = delivered - std::min(delivered, std::exchange(reported_bytes_, delivered));
  const Duration span = std::max<Duration>(now - std::exchange(reported_at_, now), 1ms);
  LinkReport report{.queue = std::exchange(worst_queue_, 0ns),
                    .loss_ppm = static_cast<uint32_t>(1e6 * loss_),
                    .carried = static_cast<uint64_t>(static_cast<double>(added) / to_seconds(span))};
  add_path_to(report, now);
  return report;
}

void StoreLink::on_up() {
  path_ = counted_ = {};
  overflows_ = false;
  start_afresh();
  health_ = StoreHealth::good;
  store_problem_.clear();
  former_clusters_.reset();
  room_to_spare_ = true;
  cannot_relay_ = false;
  for (const OpenRelease& open : std::exchange(open_releases_, {})) release(open.release);
  observer_.on_connection_change(*this);
}

void StoreLink::on_down() {
  health_ = StoreHealth::down;
  unsent_ = uncarried_ = left_over_ = standing_ = 0;
  at_risk_ = saves_until_ = saves_after_ = {};
  relief_ = Relief::none;
  observer_.on_connection_change(*this);
}

Result<> StoreLink::handle(Message& message) {
  return wire::dispatch<Receipt, ClaimAnswer, AirNews, CalledClosed, CatalogKept, HoldReminders>(
      message, [this]<class T>(const T& answer) -> Result<> {
        if constexpr (std::is_same_v<T, Receipt>) {
          note_receipt(answer);
          if (answer.in_haste) read_promptly();
          std::erase_if(open_releases_, [&](const OpenRelease& open) { return open.message <= answer.received; });
          early_by_ = std::max<Duration>(kMaxLiveAge - std::chrono::milliseconds(answer.in_time_below), 0ns);
          store_problem_ = answer.problem;
          if (answer.knows_its_past) former_clusters_ = answer.former_clusters;
          room_to_spare_ = answer.room_to_spare;
          relief_ = answer.relief;
          cannot_relay_ = answer.cannot_relay;
          saves_until_ = answer.saves_until;
          saves_after_ = answer.saves_after;
          at_risk_ = plausible_time(answer.at_risk) ? answer.at_risk : ClusterTime{};
          if (!answer.unsaved.empty()) rest_until_ = host().now() + kRestAfterRefusal;
          observer_.on_receipt(*this, answer);
        } else if constexpr (std::is_same_v<T, ClaimAnswer>) {
          observer_.on_answer(*this, answer);
        } else if constexpr (std::is_same_v<T, AirNews>) {
          observer_.on_air_news(*this, answer);
        } else {
          observer_.on_catalog(*this, answer);
        }
        return {};
      });
}

}  // namespace framealign
