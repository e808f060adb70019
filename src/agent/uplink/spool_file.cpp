#include "agent/uplink/spool_file.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr uint64_t kGrowthBytes = 2 * kSpoolSegmentBytes;
constexpr Duration kRestAfterFailure = 500ms;
constexpr Duration kRetryInterval = 4 * kRestAfterFailure;  // so that new entries get their turn
constexpr Duration kProblemLasts = 10s;
// Each batch of numbers fills its last block, and a segment's drafts can be numbered in many turns.
constexpr uint64_t kNumbersPadding = 256 * Disk::kBlockBytes;
static_assert(kMaxFrameBytes + kNumbersPadding + 2 * Disk::kBlockBytes < kSpoolSegmentBytes);

}  // namespace

SpoolFile::SpoolFile(Host& host, Disk& disk, std::string name, SpoolOwner owner)
    : host_(host),
      disk_(disk),
      name_(std::move(name)),
      owner_(owner),
      reader_(host, disk),
      scan_(reader_, disk.size(), [this](SpoolScan::Findings findings) { on_scanned(std::move(findings)); }) {}

void SpoolFile::on_scanned(SpoolScan::Findings findings) {
  scanned_ = true;
  if (findings.other_version) {
    unusable_ = fmt::format("{} has format version {}, and this release reads version {}", name_,
                            *findings.other_version, kSpoolVersion);
  } else if (findings.strange_segments > 0 && findings.own_segments == 0 && findings.tails.empty()) {
    unusable_ = fmt::format("{} is not a spool", name_);
  }
  if (!unusable_.empty()) return;
  if (const size_t damaged = findings.damaged_batches + findings.strange_segments; damaged > 0) {
    host_.count("spool_damaged");
    host_.log(Severity::warning, fmt::format("{} is torn or damaged in {} places, as after a power loss; outputs get "
                                             "gaps for the frames there, and the rest will be saved",
                                             name_, damaged));
  }
  segments_.resize((disk_.size() + kSpoolSegmentBytes - 1) / kSpoolSegmentBytes);
  apply_corrections(findings);
  for (SpoolScan::Found& found : findings.entries) {
    Segment& segment = segments_[found.offset / kSpoolSegmentBytes];
    ++segment.entries;
    ++segment.untaken;
    // A key belongs to one cluster, wherever its nodes are.
    const bool own_key = found.key != 0 && found.key == owner_.key;
    left_behind_[own_key ? owner_.destination : found.cluster].push_back(std::move(found));
  }
  for (const auto& [number, tail] : findings.tails) {
    if (segments_[number].entries == 0) continue;
    segments_[number].used = std::min(tail.used, kSpoolSegmentBytes);
    segments_[number].lap = tail.lap;
  }
}

void SpoolFile::apply_corrections(SpoolScan::Findings& findings) {
  std::map<std::pair<std::string_view, Position>, const SpoolScan::Found*> corrections;
  for (const SpoolScan::Found& found : findings.corrections)
    corrections[{found.record.camera, found.record.header.position()}] = &found;
  for (SpoolScan::Found& found : findings.entries) {
    const auto correction = corrections.find({found.record.camera, found.record.header.position()});
    if (correction == corrections.end() || correction->second->record.header.hash != found.record.header.hash) continue;
    if (found.time_of_day != WallTime{})
      found.time_of_day += correction->second->record.header.instant - found.record.header.instant;
    found.record.header = correction->second->record.header;
    const size_t segment = correction->second->offset / kSpoolSegmentBytes;
    if (with_corrections_.insert(segment).second) ++segments_[segment].entries;
  }
}

void SpoolFile::correct(const std::vector<Item>& corrections, const std::function<void(size_t)>& done) {
  write(corrections, [this, done](const std::vector<uint64_t>& offsets) {
    if (!offsets.empty()) {
      const size_t segment = offsets.front() / kSpoolSegmentBytes;
      segments_[segment].entries -= offsets.size() - (with_corrections_.insert(segment).second ? 1 : 0);
      release_corrections_if_unused();
    }
    done(offsets.size());
  });
}

// An entry that is no longer needed is still found after a crash, until its whole segment is free.
void SpoolFile::release_corrections_if_unused() {
  if (with_corrections_.empty()) return;
  uint64_t needed = 0;
  for (const Segment& segment : segments_) needed += segment.entries - segment.untaken;
  if (needed > with_corrections_.size()) return;
  for (const size_t segment : std::exchange(with_corrections_, {})) release(segment * kSpoolSegmentBytes);
}

std::vector<SpoolScan::Found> SpoolFile::join(uint64_t cluster, const std::vector<uint64_t>& former) {
  cluster_ = cluster;
  std::vector<SpoolScan::Found> ours;
  const auto take = [&](uint64_t identity) {
    if (auto left = left_behind_.extract(identity)) std::ranges::move(left.mapped(), std::back_inserter(ours));
  };
  take(cluster);
  take(owner_.destination);
  std::ranges::for_each(former, take);
  for (const SpoolScan::Found& found : ours) --segments_[found.offset / kSpoolSegmentBytes].untaken;
  if (!ours.empty()) {
    host_.count("spool_recovered");
    host_.log(Severity::info, fmt::format("saving {} frames that were left in {}", ours.size(), name_));
  }
  return ours;
}

uint64_t SpoolFile::untaken_entries() const {
  uint64_t total = 0;
  for (const auto& [cluster, entries] : left_behind_) total += entries.size();
  return total;
}

size_t SpoolFile::count_that_fit(const std::vector<Item>& items, size_t segment) const {
  const bool drafts = is_draft(items.front().entry.header);
  uint64_t end = segments_[segment].used + wire::encoded_size(SpoolIndex{});
  if (drafts) end += segments_[segment].kept_for_numbers + kNumbersPadding;
  size_t count = 0;
  for (const Item& item : items) {
    end += (drafts ? 2 : 1) * wire::encoded_size(SpoolRecord{item.camera}) + sizeof item.time_of_day +
           item.entry.payload.size();
    if (end >= kSpoolSegmentBytes) break;
    ++count;
  }
  if (!drafts || count == items.size()) return count;
  // Segments are numbered one at a time, and a crash in between would leave two halves of a bundle that are of no use.
  const size_t whole_bundles = count - std::min<size_t>(count, items[count].entry.header.bundle_offset);
  return whole_bundles > 0 || segments_[segment].used > 0 ? whole_bundles : count;
}

bool SpoolFile::open_segment(std::optional<size_t>& current) {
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
    note_write_problem(
        fmt::format("{} is full at {} MB, and its disk has no room to spare", name_, disk_.size() >> 20));
  } else if (std::string problem = disk_.growth_problem(); !problem.empty()) {
    note_write_problem(std::move(problem));
  }
  return !free.empty();
}

void SpoolFile::note_write_problem(std::string problem) {
  write_problem_ = std::move(problem);
  write_problem_at_ = host_.now();
}

void SpoolFile::write(const std::vector<Item>& items, const Written& done) {
  invariant(!items.empty());
  const bool drafts = is_draft(items.front().entry.header);
  std::optional<size_t>& current = drafts ? for_drafts_ : for_entries_;
  if ((!current || count_that_fit(items, *current) == 0) && !open_segment(current)) return;
  const size_t segment = current.value_or(0);
  std::vector<SpoolRecord> records;
  std::vector<WallTime> times_of_day;
  std::vector<Bytes> payloads;
  for (const Item& item : std::span(items).first(count_that_fit(items, segment))) {
    records.push_back({item.camera, item.entry.header, static_cast<uint32_t>(item.entry.payload.size()),
                       item.is_correction ? kCorrection : 0});
    times_of_day.push_back(item.time_of_day);
    if (!item.entry.payload.empty()) payloads.push_back(item.entry.payload);
  }
  write_batch(segment, std::move(records), std::move(times_of_day), std::move(payloads),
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

void SpoolFile::number(const std::string& camera, uint64_t draft_at, const EntryHeader& header) {
  numbers_[draft_at / kSpoolSegmentBytes].push_back({camera, header, 0, draft_at});
}

void SpoolFile::write_numbers(const Numbered& done) {
  auto numbers = numbers_.extract(numbers_.begin());
  append_numbers(numbers.key(), std::move(numbers.mapped()), done);
}

void SpoolFile::append_numbers(size_t segment, std::vector<SpoolRecord> records, const Numbered& done) {
  const auto finish = [this, segment, done](const SpoolIndex& index, std::optional<uint64_t> offset) {
    if (!offset) std::ranges::copy(index.records, std::back_inserter(refused_numbers_[segment]));
    free_if_finished(segment);
    done(index.records);
  };
  const uint64_t end = segments_[segment].used + wire::encoded_size(SpoolIndex{{}, records});
  if (end > kSpoolSegmentBytes) return done(std::move(records));
  if (segment * kSpoolSegmentBytes + end <= disk_.size())
    return write_batch(segment, std::move(records), {}, {}, finish);
  disk_.grow_by(kSpoolSegmentBytes);  // the file was cut short
  finish({{}, std::move(records)}, std::nullopt);
}

void SpoolFile::retry_failed_writes() {
  if ((refused_numbers_.empty() && refused_marks_.empty()) || !can_write() || host_.now() < next_retry_) return;
  next_retry_ = host_.now() + kRetryInterval;
  for (const size_t segment : std::exchange(refused_marks_, {})) mark_free(segment);
  if (refused_numbers_.empty()) return;
  auto numbers = refused_numbers_.extract(refused_numbers_.begin());
  append_numbers(numbers.key(), std::move(numbers.mapped()),
                 [this, segment = numbers.key()](const std::vector<SpoolRecord>& /*records*/) {
                   if (!refused_numbers_.contains(segment)) next_retry_ = {};
                 });
}

void SpoolFile::write_batch(size_t segment, std::vector<SpoolRecord> records, std::vector<WallTime> times_of_day,
                            std::vector<Bytes> pieces, const BatchWritten& done) {
  invariant(can_write());
  SpoolIndex index{{.lap = segments_[segment].lap, .cluster = cluster_.value_or(owner_.destination)},
                   std::move(records),
                   {owner_.key},
                   {std::move(times_of_day)}};
  pieces.insert(pieces.begin(), Bytes::adopt(index.seal()));
  const uint64_t offset = segment * kSpoolSegmentBytes + segments_[segment].used;
  writing_to_ = segment;
  host_.count("spool_written");
  disk_.write(offset, std::move(pieces),
              lifetime_.guard([this, segment, offset, index = std::move(index), done](const Result<>& result) {
                writing_to_.reset();
                note_write_problem(result ? "" : result.error());
                if (result) {
                  segments_[segment].used += index.head.total_bytes;
                  refused_marks_.erase(segment);
                } else {
                  retry_at_ = host_.now() + kRestAfterFailure;
                }
                done(index, result ? std::optional(offset) : std::nullopt);
              }));
}

void SpoolFile::release(uint64_t offset) {
  const size_t segment = offset / kSpoolSegmentBytes;
  invariant(segments_.at(segment).entries > 0);
  --segments_[segment].entries;
  free_if_finished(segment);
  release_corrections_if_unused();
}

void SpoolFile::free_if_finished(size_t segment) {
  if (segments_[segment].entries > 0 || writing_to_ == segment) return;
  segments_[segment] = {};
  refused_numbers_.erase(segment);
  stop_filling(segment);
  mark_free(segment);
}

void SpoolFile::mark_free(size_t segment) {
  disk_.write(segment * kSpoolSegmentBytes, {Bytes::adopt(SpoolIndex{}.seal())},
              lifetime_.guard([this, segment](const Result<>& result) {
                if (!result) refused_marks_.insert(segment);
              }));
}

void SpoolFile::stop_filling(size_t segment) {
  for (std::optional<size_t>* current : {&for_entries_, &for_drafts_}) {
    if (*current == segment) current->reset();
  }
}

void SpoolFile::note_damaged(uint64_t frames) {
  host_.count("spool_damaged");
  host_.log(Severity::warning, fmt::format("{} frames in {} are torn or damaged, as after a power loss; outputs get "
                                           "gaps for those that no node has",
                                           frames, name_));
}

bool SpoolFile::empty() const {
  return scanned_ && unusable_.empty() && !writing_to_ &&
         std::ranges::all_of(segments_, [](const Segment& segment) { return segment.entries == 0; });
}

bool SpoolFile::in_use() const {
  return writing_to_ || reader_.busy() ||
         std::ranges::any_of(segments_, [](const Segment& segment) { return segment.entries > segment.untaken; });
}

uint64_t SpoolFile::used_bytes() const {
  uint64_t total = 0;
  for (const Segment& segment : segments_) total += segment.untaken > 0 ? 0 : segment.used;
  return total;
}

std::string SpoolFile::problem() const {
  if (!unusable_.empty()) return fmt::format("{}: {}; move it away, and restart the agent", kOnlyInMemory, unusable_);
  if (unreadable_since()) return fmt::format("it cannot read the frames in {}, and goes on trying", name_);
  if (write_problem_.empty() || host_.now() - write_problem_at_ >= kProblemLasts) return {};
  return fmt::format("{}: {}", kOnlyInMemory, write_problem_);
}

}  // namespace framealign
