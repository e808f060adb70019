#include "store/ring.h"

#include <algorithm>

#include "core/limits.h"

namespace framealign {
namespace {

constexpr uint64_t kMaxQueuedBytes = uint64_t{96} << 20;
constexpr uint64_t kMaxBatchBytes = uint64_t{16} << 20;  // unless one frame is larger
constexpr size_t kRiskyShare = 8;                        // the oldest eighth of a full ring
constexpr int kWatchedShare = 4;  // it grows by what is in the oldest quarter, so before any of that is at risk
constexpr uint64_t kGrowthBytes = 16 * kSegmentBytes;
static_assert(kMaxFrameBytes + Disk::kBlockBytes <= kSegmentBytes);

// With its share of the batch's index.
uint64_t cost_of(const Entry& entry) {
  static const size_t kOverhead = kRecordHeaderBytes + wire::encoded_size(RecordSummary{}) + kMaxNameBytes;
  return kOverhead + entry.payload.size();
}

}  // namespace

Ring::Ring(Host& host, Disk& disk, Observer& observer)
    : host_(host),
      disk_(disk),
      observer_(observer),
      segments_(disk.size() / kSegmentBytes),
      scan_(
          disk, [this](const RingScan::Batch& batch) { adopt(batch); },
          [this](Result<> result) { finish_recovery(std::move(result)); }) {}

void Ring::adopt(const RingScan::Batch& batch) {
  const BatchHeader& header = batch.index.header;
  Segment& segment = segments_[batch.offset / kSegmentBytes];
  segment.sequence = header.sequence;
  segment.used += header.total_bytes;
  segment.last_checksum = header.checksum;
  era_ = std::max(era_, header.era);
  newest_ = std::max(newest_, header.newest);
  horizon_ = std::max(horizon_, header.horizon);
  uint64_t offset = batch.offset + header.index_bytes;
  for (const RecordSummary& record : batch.index.records) {
    note_entry(segment, observer_.on_found(record, offset), record.position, record.bundle_time);
    offset += kRecordHeaderBytes + record.payload_bytes;
  }
}

void Ring::note_entry(Segment& segment, uint32_t camera_id, Position position, ClusterTime time) {
  segment.oldest = std::min(segment.oldest, time);
  segment.newest = std::max(segment.newest, time);
  if (camera_id >= last_stretch_.size()) last_stretch_.resize(camera_id + 1);
  uint32_t& last = last_stretch_[camera_id];
  std::vector<Stretch>& stretches = segment.stretches;
  if (last < stretches.size() && stretches[last].camera_id == camera_id &&
      stretches[last].entries.limit() == position) {
    ++stretches[last].entries.end;
    return;
  }
  last = static_cast<uint32_t>(stretches.size());
  stretches.push_back({camera_id, Range::of(position)});
}

void Ring::finish_recovery(Result<> result) {
  for (uint64_t number = 0; number < segments_.size(); ++number) {
    (segments_[number].used > 0 ? order_ : unused_).push_back(number);
  }
  std::ranges::stable_sort(order_, {}, [&](uint64_t number) { return segments_[number].sequence; });
  assess_risk();
  recovered_ = result.has_value();
  observer_.on_recovered(std::move(result));
}

bool Ring::has_room_for(const Entry& entry) const { return queued_bytes_ + cost_of(entry) <= kMaxQueuedBytes; }

void Ring::append(Write write) {
  queued_bytes_ += cost_of(write.entry);
  queue_.push_back(std::move(write));
}

size_t Ring::count_that_fit(uint64_t room) const {
  uint64_t total = kBatchHeaderBytes + sizeof(uint32_t);
  size_t count = 0;
  for (; count < queue_.size(); ++count) {
    total += cost_of(queue_[count].entry);
    if (total > room || (count > 0 && total > kMaxBatchBytes)) break;
  }
  return count;
}

void Ring::commit() {
  if (!recovered_ || !writing_.empty() || queue_.empty()) return;
  size_t count = order_.empty() ? 0 : count_that_fit(kSegmentBytes - segments_[order_.back()].used);
  if (count == 0) {
    open_segment();
    count = count_that_fit(kSegmentBytes);
  }
  const auto taken = queue_.begin() + static_cast<ptrdiff_t>(count);
  writing_.assign(std::make_move_iterator(queue_.begin()), std::make_move_iterator(taken));
  queue_.erase(queue_.begin(), taken);

  const Segment& segment = segments_[order_.back()];
  const uint64_t offset = order_.back() * kSegmentBytes + segment.used;
  BatchIndex index{.header{.sequence = segment.sequence, .salt = host_.random(), .horizon = horizon_}};
  std::vector<Bytes> pieces = lay_out(index, offset, segment.last_checksum);
  commit_started_ = host_.now();
  disk_.write(offset, std::move(pieces), lifetime_.guard([this, header = index.header](const Result<>& result) {
    finish_commit(header, result);
  }));
}

std::vector<Bytes> Ring::lay_out(BatchIndex& index, uint64_t offset, uint64_t previous_checksum) {
  const auto headers = std::make_shared<std::vector<std::byte>>();
  headers->reserve(writing_.size() * kRecordHeaderBytes);
  index.records.reserve(writing_.size());
  for (const Write& write : writing_) {
    const EntryHeader& header = write.entry.header;
    index.records.push_back({*write.camera, header.position(), header.bundle_time,
                             static_cast<uint32_t>(write.entry.payload.size()), header.key});
    append_record_header(*headers, *write.camera, header);
    era_ = std::max(era_, header.era);
    newest_ = std::max(newest_, header.instant);
  }
  index.header.era = era_;
  index.header.newest = newest_;

  std::vector<Bytes> pieces;
  pieces.reserve(1 + 2 * writing_.size());
  pieces.push_back(Bytes::adopt(encode_batch_index(index, previous_checksum)));
  offset += index.header.index_bytes;
  ByteView rest(*headers);
  for (Write& write : writing_) {
    write.offset = offset;
    offset += kRecordHeaderBytes + write.entry.payload.size();
    pieces.emplace_back(headers, rest.first(kRecordHeaderBytes));
    rest = rest.subspan(kRecordHeaderBytes);
    if (!write.entry.payload.empty()) pieces.push_back(write.entry.payload);
  }
  return pieces;
}

void Ring::finish_commit(const BatchHeader& header, const Result<>& result) {
  Segment& segment = segments_[order_.back()];
  commit_time_ = host_.now() - commit_started_;
  for (const Write& write : writing_) {
    queued_bytes_ -= cost_of(write.entry);
    if (!result) continue;
    note_entry(segment, write.camera_id, write.entry.header.position(), write.entry.header.bundle_time);
  }
  if (result) {
    segment.used += header.total_bytes;
    segment.last_checksum = header.checksum;
    written_ += header.total_bytes;
  }
  observer_.on_committed(writing_, result);
  writing_.clear();
  // What did not fit in this batch has waited long enough.
  if (!queue_.empty() && queue_.front().queued_at < commit_started_) commit();
}

void Ring::open_segment() {
  for (; segments_.size() < disk_.size() / kSegmentBytes; segments_.emplace_back()) unused_.push_back(segments_.size());
  if (!order_.empty()) segments_[order_.back()].stretches.shrink_to_fit();
  const uint64_t sequence = order_.empty() ? 1 : segments_[order_.back()].sequence + 1;
  std::deque<uint64_t>& pool = unused_.empty() ? order_ : unused_;
  const uint64_t number = pool.front();
  pool.pop_front();
  const Segment old = std::exchange(segments_[number], Segment{.sequence = sequence});
  order_.push_back(number);
  horizon_ = std::max(horizon_, old.newest);
  if (old.used > 0) host_.count("ring_segment_reused");
  for (const auto& [camera_id, entries] : old.stretches) observer_.on_overwriting(camera_id, entries, number);
  assess_risk();
}

// The newest time that writing so many more segments would overwrite, or zero.
ClusterTime Ring::newest_within(size_t segments) const {
  ClusterTime newest{};
  for (size_t age = 0; age + unused_.size() < segments; ++age) newest = std::max(newest, segments_[order_[age]].newest);
  return newest;
}

void Ring::assess_risk() {
  at_risk_ = std::max(horizon_, newest_within(segments_.size() / kRiskyShare));
  const ClusterTime soon_at_risk = newest_within(segments_.size() / kWatchedShare);
  if (soon_at_risk != ClusterTime{} && newest_ - soon_at_risk < kDefaultHistory - kDefaultHistory / kWatchedShare) {
    disk_.grow_by(kGrowthBytes);
  }
}

Duration Ring::oldest_wait(MachineTime now) const {
  if (!writing_.empty()) return now - writing_.front().queued_at;
  return queue_.empty() ? Duration{} : now - queue_.front().queued_at;
}

ClusterTime Ring::oldest() const {
  if (order_.empty()) return {};
  const Segment& first = segments_[order_.front()];
  return std::min(first.oldest, first.newest);  // zero until its first write is done
}

}  // namespace framealign
