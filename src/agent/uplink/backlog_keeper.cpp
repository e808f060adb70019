#include "agent/uplink/backlog_keeper.h"

#include <algorithm>

#include "agent/uplink/timing.h"
#include "time/clock/time_of_day.h"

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
  if (spool_ == nullptr) return;
  if (spool_->can_write()) {
    for (const auto& [camera, drafts] : drafts_) drafts->note_no_write_is_under_way(outboxes_);
  }
  const auto numbered = [this](const std::vector<SpoolRecord>& records) { on_numbers_written(records); };
  if (spool_->write_numbers(lifetime_.guard(numbered)) || !spool_->can_write()) return;
  const MachineTime arrived_by = host_.now() - (at_once_ ? 0s : uplink::kSpoolAfter);
  std::vector<Spool::Item> items;
  std::vector<Spool::Item> drafts;
  bool more = false;
  for (const auto& [camera, outbox] : outboxes_) {
    const size_t room = kBatchBytes / outboxes_.size();
    if (spool_->joined()) more |= outbox->offer_to_spool(camera, arrived_by, one_disk_is_all_, room, items);
    more |= drafts_.at(camera)->offer_to_spool(arrived_by, room, drafts);
  }
  for (Spool::Item& item : items)
    item.time_of_day = time_of_day(view_, item.entry.header.instant, item.entry.header.era).value_or(WallTime{});
  // A batch has only one kind, so they take turns.
  more |= !items.empty() && !drafts.empty();
  drafts_went_last_ = !drafts.empty() && (items.empty() || !drafts_went_last_);
  if (drafts_went_last_) items = std::move(drafts);
  if (items.empty()) return;
  spool_->write(items, lifetime_.guard([this, items, more](const std::vector<uint64_t>& offsets) {
    for (size_t i = 0; i < offsets.size(); ++i) {
      if (!note_spooled(items[i], offsets[i])) spool_->release(offsets[i]);
    }
    if (more || offsets.size() < items.size()) fill_spool();
  }));
}

void BacklogKeeper::on_numbers_written(const std::vector<SpoolRecord>& records) {
  for (const SpoolRecord& record : records) {
    if (const auto outbox = outboxes_.find(record.camera); outbox != outboxes_.end()) {
      outbox->second->let_go(record.header.position(), record.draft_at, host_.now());
    } else {
      spool_->release(record.draft_at);
    }
  }
  fill_spool();
}

bool BacklogKeeper::note_spooled(const Spool::Item& item, uint64_t offset) {
  const EntryHeader& header = item.entry.header;
  if (!outboxes_.contains(item.camera)) return false;
  if (is_draft(header)) return drafts_.at(item.camera)->note_spooled(header.position(), offset);
  return outboxes_.at(item.camera)->note_spooled(header.position(), offset, host_.now());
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
  for (bool dropped_any = false;; dropped_any = true) {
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
    if (!dropped_any) {
      for (const auto& [camera, each] : outboxes_) each->unspool_oldest_ends();
    }
    host_.count("agent_overflow");
    dropped_(outbox, *dropped);
  }
}

bool BacklogKeeper::has_room_to_spare(double input_rate) const {
  if (spool_ == nullptr || !spool_->joined() || spool_->full() || !spool_->problem().empty()) return false;
  size_t total = 0;
  for (const auto& [camera, outbox] : outboxes_) total += outbox->bytes();
  const size_t in_memory = total - std::min<size_t>(total, spool_->used_bytes());
  const auto for_a_cut = static_cast<size_t>(input_rate * to_seconds(kLeastHistory));
  return in_memory < std::min(limit_.usual, limit_.most) / 2 &&
         total + for_a_cut < std::min<size_t>(limit_.with_spool, spool_->size_limit());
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
