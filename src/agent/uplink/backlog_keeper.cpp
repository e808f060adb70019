#include "agent/uplink/backlog_keeper.h"

#include <algorithm>

#include "agent/uplink/timing.h"

namespace framealign {
namespace {

constexpr size_t kBatchBytes = size_t{16} << 20;

}  // namespace

void BacklogKeeper::maintain(bool one_disk_is_all) {
  one_disk_is_all_ = one_disk_is_all;
  fill_spool();
  enforce_limit();
}

void BacklogKeeper::fill_spool() {
  if (spool_ == nullptr || !spool_->can_write()) return;
  const MachineTime arrived_by = host_.now() - (at_once_ ? 0s : uplink::kSpoolAfter);
  std::vector<Spool::Item> items;
  bool more = false;
  for (const auto& [camera, outbox] : outboxes_) {
    more |= outbox->offer_to_spool(camera, arrived_by, one_disk_is_all_, kBatchBytes / outboxes_.size(), items);
  }
  if (items.empty()) return;
  spool_->write(items, lifetime_.guard([this, items, more](const std::vector<uint64_t>& offsets) {
    for (size_t i = 0; i < offsets.size(); ++i) {
      const auto found = outboxes_.find(items[i].camera);
      const Position position = items[i].entry.header.position();
      if (found == outboxes_.end() || !found->second->note_spooled(position, offsets[i], host_.now())) {
        spool_->release(offsets[i]);
      }
    }
    if (more || offsets.size() < items.size()) fill_spool();
  }));
}

// What is dropped from a full spool makes room there for what is in memory, so the two are then one limit. From one
// that is only slow or failing, it would free nothing.
void BacklogKeeper::enforce_limit() {
  const MachineTime now = host_.now();
  const size_t spooled = spool_ != nullptr ? spool_->used_bytes() : 0;
  const auto oldest = [&](bool unspooled) {
    const auto time_of = [&](const auto& item) {
      return item.second->oldest_frame(unspooled).value_or(MachineTime::max());
    };
    return std::ranges::min_element(outboxes_, {}, time_of)->second;
  };
  for (;;) {
    size_t total = 0;
    for (const auto& [camera, outbox] : outboxes_) total += outbox->bytes();
    const bool too_much = total > limit_.with_spool;
    const size_t in_memory = total - std::min(total, spooled);
    if (!too_much && !limit_.exceeded_by(in_memory, Duration::max())) return;
    if (!too_much && !limit_.exceeded_by(in_memory, now - oldest(true)->oldest_frame(true).value_or(now))) return;
    const bool unspooled = !too_much && spool_ != nullptr && !spool_->full();
    Outbox& outbox = *oldest(unspooled);
    const std::optional<RangeSet> dropped = outbox.drop_oldest(unspooled);
    if (!dropped) return;
    host_.count("agent_overflow");
    dropped_(outbox, *dropped);
  }
}

std::string BacklogKeeper::shortfall(double input_rate) const {
  const double needed = input_rate * to_seconds(kLeastHistory);
  if (needed <= static_cast<double>(std::min(limit_.most, limit_.with_spool))) return {};
  const size_t holds = std::min(limit_.with_spool, limit_.most + (spool_ != nullptr ? spool_->size_limit() : 0));
  if (needed <= static_cast<double>(holds)) return {};
  return fmt::format(
      "it would lose frames if it were cut off for a minute: its backlog holds {} MB of the {:.0f} that its cameras "
      "need; {}",
      holds >> 20, needed / (1 << 20),
      holds == limit_.with_spool ? "raise backlog_mb" : "give its spool a disk with room");
}

}  // namespace framealign
