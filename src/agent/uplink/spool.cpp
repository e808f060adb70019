#include "agent/uplink/spool.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr uint64_t kGrowthBytes = 2 * kSpoolSegmentBytes;
constexpr Duration kRestAfterFailure = 500ms;
constexpr Duration kProblemLasts = 10s;
// Each batch of numbers fills its last block, and a segment's drafts can be numbered in many turns.
constexpr uint64_t kNumbersPadding = 256 * Disk::kBlockBytes;
static_assert(kMaxFrameBytes + kNumbersPadding + 2 * Disk::kBlockBytes < kSpoolSegmentBytes);

}  // namespace

Spool::Spool(Host& host, Disk& disk, std::string name, uint64_t destination)
    : host_(host),
      disk_(disk),
      name_(std::move(name)),
      destination_(destination),
      scan_(disk, [this](SpoolScan::Findings findings) { on_scanned(std::move(findings)); }) {}

void Spool::on_scanned(SpoolScan::Findings findings) {
  scanned_ = true;
  if (findings.other_version) {
    unusable_ = fmt::format("{} has format version {}, and this release reads version {}", name_,
                            *findings.other_version, kSpoolVersion);
  } else if (findings.strange_segments > 0 && findings.own_segments == 0) {
    unusable_ = fmt::format("{} is not a spool", name_);
  }
  if (!unusable_.empty()) return;
  if (const size_t damaged = findings.damaged_batches + findings.strange_segments; damaged > 0) {
    host_.count("spool_damaged");
    host_.log(Severity::warning, fmt::format("{} is torn or damaged in {} places, as after a power loss; outputs get "
                                             "gaps for the frames there, and the rest will be saved",
                                             name_, damaged));
  }
  left_behind_ = std::move(findings.entries);
  segments_.resize((disk_.size() + kSpoolSegmentBytes - 1) / kSpoolSegmentBytes);
  for (const SpoolScan::Found& found : left_behind_) ++segments_[found.offset / kSpoolSegmentBytes].entries;
  for (const auto& [number, tail] : findings.tails) {
    if (segments_[number].entries == 0) continue;
    segments_[number].used = std::min(tail.used, kSpoolSegmentBytes);
    segments_[number].lap = tail.lap;
  }
}

std::vector<SpoolScan::Found> Spool::join(uint64_t cluster) {
  invariant(scanned_ && !cluster_);
  cluster_ = cluster;
  foreign_entries_ = std::erase_if(left_behind_, [&](const SpoolScan::Found& found) {
    const bool foreign = found.cluster != cluster && found.cluster != destination_;
    if (foreign) segments_[found.offset / kSpoolSegmentBytes].foreign = true;
    return foreign;
  });
  if (!left_behind_.empty()) {
    host_.count("spool_recovered");
    host_.log(Severity::info, fmt::format("saving {} frames that were left in {}", left_behind_.size(), name_));
  }
  return std::exchange(left_behind_, {});
}

size_t Spool::count_that_fit(const std::vector<Item>& items, size_t segment) const {
  const bool drafts = is_draft(items.front().entry.header);
  uint64_t end = segments_[segment].used + wire::encoded_size(SpoolIndex{});
  if (drafts) end += segments_[segment].kept_for_numbers + kNumbersPadding;
  size_t count = 0;
  for (const Item& item : items) {
    end += (drafts ? 2 : 1) * wire::encoded_size(SpoolRecord{item.camera}) + item.entry.payload.size();
    if (end >= kSpoolSegmentBytes) break;
    ++count;
  }
  return count;
}

bool Spool::open_segment(std::optional<size_t>& current) {
  const size_t whole = disk_.size() / kSpoolSegmentBytes;
  segments_.resize(std::max(segments_.size(), whole));
  std::vector<size_t> free;
  for (size_t number = 0; number < whole && free.size() < 2; ++number) {
    if (segments_[number].entries == 0) free.push_back(number);
  }
  if (free.size() < 2) disk_.grow_by(kGrowthBytes);
  const bool can_grow = disk_.size_limit() / kSpoolSegmentBytes > whole;
  full_ = free.size() < 2 && !can_grow;
  if (!free.empty()) {
    stop_filling(free.front());
    current = free.front();
    segments_[free.front()] = {.lap = host_.random()};
  } else if (!can_grow) {
    host_.count("spool_full");
    write_problem_ = fmt::format("{} is full at {} MB, and its disk has no room to spare", name_, disk_.size() >> 20);
    write_problem_at_ = host_.now();
  }
  return !free.empty();
}

void Spool::write(const std::vector<Item>& items, const Written& done) {
  invariant(!items.empty());
  const bool drafts = is_draft(items.front().entry.header);
  std::optional<size_t>& current = drafts ? for_drafts_ : for_entries_;
  if ((!current || count_that_fit(items, *current) == 0) && !open_segment(current)) return;
  const size_t segment = current.value_or(0);
  std::vector<SpoolRecord> records;
  std::vector<Bytes> payloads;
  for (const Item& item : std::span(items).first(count_that_fit(items, segment))) {
    records.push_back({item.camera, item.entry.header, static_cast<uint32_t>(item.entry.payload.size())});
    if (!item.entry.payload.empty()) payloads.push_back(item.entry.payload);
  }
  write_batch(segment, std::move(records), std::move(payloads),
              [this, segment, drafts, done](const SpoolIndex& index, std::optional<uint64_t> start) {
                std::vector<uint64_t> offsets;
                if (start) {
                  uint64_t offset = *start + index.head.index_bytes;
                  for (const SpoolRecord& record : index.records)
                    offsets.push_back(std::exchange(offset, offset + record.payload_bytes));
                  segments_[segment].entries += offsets.size();
                  segments_[segment].kept_for_numbers += drafts ? index.head.index_bytes : 0;
                } else if (segments_[segment].used > 0) {
                  free_if_finished(segment);
                }
                done(offsets);
              });
}

void Spool::number(const std::string& camera, uint64_t draft_at, const EntryHeader& header) {
  numbers_[draft_at / kSpoolSegmentBytes].push_back({camera, header, 0, draft_at});
}

void Spool::write_numbers(const std::function<void(const std::vector<SpoolRecord>&)>& done) {
  auto numbers = numbers_.extract(numbers_.begin());
  const uint64_t end = segments_[numbers.key()].used + wire::encoded_size(SpoolIndex{{}, numbers.mapped()});
  if (end > kSpoolSegmentBytes) return done(numbers.mapped());
  write_batch(numbers.key(), std::move(numbers.mapped()), {},
              [done](const SpoolIndex& index, std::optional<uint64_t> /*offset*/) { done(index.records); });
}

void Spool::write_batch(size_t segment, std::vector<SpoolRecord> records, std::vector<Bytes> pieces,
                        const BatchWritten& done) {
  invariant(can_write());
  SpoolIndex index{{.lap = segments_[segment].lap, .cluster = cluster_.value_or(destination_)}, std::move(records)};
  pieces.insert(pieces.begin(), Bytes::adopt(index.seal()));
  const uint64_t offset = segment * kSpoolSegmentBytes + segments_[segment].used;
  writing_to_ = segment;
  host_.count("spool_written");
  disk_.write(offset, std::move(pieces),
              lifetime_.guard([this, segment, offset, index = std::move(index), done](const Result<>& result) {
                writing_to_.reset();
                write_problem_ = result ? "" : result.error();
                if (result) {
                  segments_[segment].used += index.head.total_bytes;
                } else {
                  write_problem_at_ = host_.now();
                  retry_at_ = host_.now() + kRestAfterFailure;
                }
                done(index, result ? std::optional(offset) : std::nullopt);
              }));
}

void Spool::read(std::vector<Disk::Extent> payloads, std::function<void(std::vector<Bytes>)> done) {
  disk_.read(std::move(payloads), std::move(done));
}

void Spool::release(uint64_t offset) {
  const size_t segment = offset / kSpoolSegmentBytes;
  invariant(segments_.at(segment).entries > 0);
  --segments_[segment].entries;
  free_if_finished(segment);
}

// Should the mark not reach the disk, the next agent only sends again what the stores already have.
void Spool::free_if_finished(size_t segment) {
  if (segments_[segment].entries > 0 || writing_to_ == segment) return;
  segments_[segment] = {};
  stop_filling(segment);
  disk_.write(segment * kSpoolSegmentBytes, {Bytes::adopt(SpoolIndex{}.seal())}, [](const Result<>& /*result*/) {});
}

void Spool::stop_filling(size_t segment) {
  for (std::optional<size_t>* current : {&for_entries_, &for_drafts_}) {
    if (*current == segment) current->reset();
  }
}

void Spool::note_damaged(uint64_t frames) {
  host_.count("spool_damaged");
  host_.log(Severity::warning, fmt::format("{} frames in {} are torn or damaged, as after a power loss; outputs get "
                                           "gaps for those that no node has",
                                           frames, name_));
}

bool Spool::empty() const {
  return scanned_ && unusable_.empty() && !writing_to_ &&
         std::ranges::all_of(segments_, [](const Segment& segment) { return segment.entries == 0; });
}

uint64_t Spool::used_bytes() const {
  uint64_t total = 0;
  for (const Segment& segment : segments_) total += segment.foreign ? 0 : segment.used;
  return total;
}

std::string Spool::problem() const {
  constexpr std::string_view kInMemory = "waiting frames are kept only in memory, where a crash would lose them";
  if (!unusable_.empty()) return fmt::format("{}: {}; move it away, and restart the agent", kInMemory, unusable_);
  if (!write_problem_.empty() && host_.now() - write_problem_at_ < kProblemLasts) {
    return fmt::format("{}: {}", kInMemory, write_problem_);
  }
  if (foreign_entries_ == 0) return {};
  return fmt::format(
      "{} holds {} frames of another cluster, which are kept and not sent; run the agent with that cluster's settings "
      "to save them, or stop it and delete the file",
      name_, foreign_entries_);
}

}  // namespace framealign
