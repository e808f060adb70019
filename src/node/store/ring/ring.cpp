#include "node/store/ring/ring.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr uint64_t kMaxBatchBytes = uint64_t{16} << 20;
// A batch this large is worth a sync of its own, so the disk gets it without waiting to hear from a busy loop.
constexpr uint64_t kLargeBatchBytes = uint64_t{4} << 20;
constexpr size_t kMostCommitsAtOnce = 8;
constexpr uint64_t kMaxRepairBatchBytes = uint64_t{8} << 20;  // agents' entries may have to wait for one
constexpr size_t kRiskyShare = 8;                             // the oldest eighth of a full ring
constexpr int kWatchedShare = 4;  // it grows by what is in the oldest quarter, so before any of that is at risk
constexpr Duration kPromptCommit = 100ms;
constexpr Duration kStuckQueue = 1s;
constexpr Duration kLeastLead = 2 * kMaxLiveAge;  // an ordered output reads a little beyond what it says it has
constexpr uint64_t kGrowthBytes = 16 * kSegmentBytes;
constexpr uint64_t kMostDigestBytes = uint64_t{1} << 20;  // in one batch
static_assert(kMaxFrameBytes + kMostDigestBytes + Disk::kBlockBytes <= kSegmentBytes);

// With its share of the batch's index.
uint64_t cost_of(const Entry& entry) {
  static const size_t kOverhead = kRecordHeaderBytes + wire::encoded_size(RecordSummary{}) +
                                  log_name(std::string(kMaxNameBytes, ' '), 1, false).size();
  return kOverhead + entry.payload.size();
}

}  // namespace

Ring::Ring(Host& host, Disk& disk, DiskWatch& watch, RingOwner owner, Observer& observer)
    : host_(host),
      disk_(disk),
      observer_(observer),
      label_{{owner.cluster}, {host.random() | 1}},
      accepted_(owner.adopts),
      former_clusters_(std::move(owner.former_clusters)),
      adopted_before_(former_clusters_),
      segments_(disk.size() / kSegmentBytes),
      from_agents_{.max_batch_bytes = kMaxBatchBytes},
      from_repair_{.max_batch_bytes = kMaxRepairBatchBytes},
      old_backlog_{.max_batch_bytes = kMaxRepairBatchBytes},
      reader_(disk, watch),
      scan_(host, reader_, segments_.size(), *this) {}

void Ring::on_unused(const std::vector<uint64_t>& segments, bool has_gaps) {
  unused_.assign(segments.begin(), segments.end());
  has_gaps_ |= has_gaps;
}

void Ring::on_chapter(const ChapterDigest& digest) {
  for (const auto& [number, sequence, oldest, newest, rank] : digest.segments) {
    segments_[number] = {
        .sequence = sequence, .used = kSegmentBytes, .oldest = oldest, .newest = newest, .rank = rank, .shelved = true};
    segments_[number].first_rank = rank;
    last_sequence_ = std::max(last_sequence_, sequence);
    add_to_order(number);
  }
  observer_.on_found_shelved(digest);
}

void Ring::on_segment(uint64_t number, const std::vector<SegmentReader::Batch>& batches) {
  Segment& segment = segments_[number];
  for (const auto& [start, index] : batches) {
    note_batch(index);
    if (segment.used == 0) segment.first_rank = index.header.newest;
    segment.sequence = index.header.sequence;
    segment.used += index.header.total_bytes;
    segment.last_checksum = std::make_shared<uint64_t>(index.header.checksum);
    segment.rank = std::max(segment.rank, index.header.newest);
  }
  const Disk::Extent last_write =
      batches.empty() ? Disk::Extent{} : Disk::Extent{batches.back().offset, batches.back().index.header.total_bytes};
  if (!batches.empty() && last_write.offset + last_write.size > (number * kSegmentBytes) + segment.used) {
    host_.count("ring_index_damaged");
    has_gaps_ = true;
    segment.used = kSegmentBytes;  // earlier releases would not find what was written behind the gap
  }
  const std::vector<std::vector<Held>> found = note_entries(segment, batches);
  for (size_t i = 0; i < found.size(); ++i)
    observer_.on_found(segment.stretches[i].camera_id, segment.stretches[i].entries.start(), found[i]);
  if (segment.used > 0) {
    const uint64_t last = writable_ && !order_.empty() ? order_.back() : number;
    add_to_order(number);
    if (order_.back() == number) last_writes_[0] = last_write;
    if (segment.sequence > last_found_sequence_) last_writes_[1] = last_write;
    last_found_sequence_ = std::max(last_found_sequence_, segment.sequence);
    offer_to_repair(order_.back() == number ? last : number);
    observer_.on_new_segment(number);
  } else {
    unused_.push_back(number);
  }
  // Whoever wrote last left its label in a first batch or in the newest segment.
  if (is_ours()) begin_writing();
}

// Returns the entries of each of its stretches.
std::vector<std::vector<Held>> Ring::note_entries(Segment& segment, const std::vector<SegmentReader::Batch>& batches) {
  std::vector<std::vector<Held>> found;
  for (const auto& [start, index] : batches) {
    uint64_t offset = start + index.header.index_bytes;
    for (const RecordSummary& record : index.records) {
      const uint32_t id = observer_.id_of_found(record.camera);
      note_entry(segment, id, record.position, record.bundle_time);
      found.resize(segment.stretches.size());
      found[last_stretch_[id]].push_back({record.bundle_time, offset, nullptr, record.payload_bytes, record.key, true});
      offset += kRecordHeaderBytes + record.payload_bytes;
    }
  }
  return found;
}

// Repair goes on where it stopped too, or each start would cost a segment of history.
void Ring::offer_to_repair(uint64_t segment) {
  if (segment == order_.back() || segment == from_agents_.segment) return;
  if (!from_repair_.segment || segments_[*from_repair_.segment].sequence < segments_[segment].sequence)
    from_repair_.segment = segment;
}

void Ring::add_to_order(uint64_t segment) {
  order_.insert(std::ranges::upper_bound(order_, segment, std::bind_front(&Ring::is_reused_before, this)), segment);
}

bool Ring::is_finished(uint64_t segment) const {
  return segment != order_.back() && segment != from_agents_.segment && segment != from_repair_.segment &&
         segment != old_backlog_.segment && std::ranges::find(commits_, segment, &Commit::segment) == commits_.end();
}

std::vector<uint64_t> Ring::next_to_be_reused(size_t segments) const {
  const size_t count = std::min(segments - std::min(segments, unused_.size()), order_.size());
  return {order_.begin(), order_.begin() + static_cast<ptrdiff_t>(count)};
}

SegmentDigest Ring::digest_of(uint64_t segment) const {
  const Segment& facts = segments_[segment];
  return {segment, facts.sequence, facts.oldest, facts.newest, facts.rank};
}

void Ring::add_digest(ChapterDigest digest) {
  if (wire::encoded_size(digest) <= kMostDigestBytes) digests_.push_back(std::move(digest));
}

std::vector<ChapterDigest> Ring::take_digests() {
  std::vector<ChapterDigest> taken;
  for (size_t bytes = 0; !digests_.empty(); digests_.pop_front()) {
    bytes += wire::encoded_size(digests_.front());
    if (bytes > kMostDigestBytes) break;
    taken.push_back(std::move(digests_.front()));
  }
  return taken;
}

void Ring::shelve(uint64_t segment) {
  segments_[segment].entries = 0;
  segments_[segment].stretches = std::vector<Stretch>();
  segments_[segment].shelved = true;
}

void Ring::load(const std::vector<uint64_t>& segments, std::function<void()> done) {
  struct Load {
    std::vector<uint64_t> segments;
    size_t unread = 0;
    std::function<void()> done;
  };
  const auto load = std::make_shared<Load>(Load{segments, segments.size(), std::move(done)});
  for (const uint64_t number : segments) {
    reader_.read(number, [this, number, load](const SegmentReader::Batches& batches) {
      Segment& segment = segments_[number];
      const auto found = batches ? note_entries(segment, *batches) : std::vector<std::vector<Held>>();
      for (size_t i = 0; i < found.size(); ++i)
        observer_.on_found_again(segment.stretches[i].camera_id, segment.stretches[i].entries.start(), found[i]);
      if (--load->unread > 0) return;
      for (const uint64_t each : load->segments) segments_[each].shelved = false;
      load->done();
    });
  }
}

void Ring::note_batch(const BatchIndex& index) {
  last_sequence_ = std::max(last_sequence_, index.header.sequence);
  era_ = std::max(era_, index.header.era);
  newest_ = std::max(newest_, index.header.newest);
  horizon_ = std::max(horizon_, index.header.horizon);
  if (index.skips.items != skips_) note_skips(index.skips.items);
  if (index.label.ring.value == 0) return;
  if (!writable_) label_.ring = index.label.ring;
  // A ring that was adopted has the labels of both clusters, until it has gone round.
  const uint64_t cluster = index.label.cluster.value;
  const bool is_own = cluster == label_.cluster.value;
  (is_own || std::ranges::count(adopted_before_, cluster) > 0 ? accepted_ : has_foreign_label_) = true;
  if (!is_own && std::ranges::count(former_clusters_, cluster) == 0) former_clusters_.push_back(cluster);
}

void Ring::begin_writing() {
  if (!std::exchange(writable_, true)) observer_.on_writable();
}

// A copy of the file or of its volume has the same label, and at another node is another disk all the same.
uint64_t Ring::identity(std::string_view node) const { return hash_of(bytes_of(node), label_.ring.value); }

bool Ring::may_be_torn(uint64_t offset) const {
  return std::ranges::any_of(last_writes_, [&](Disk::Extent write) { return offset - write.offset < write.size; });
}

// Space that was only reserved reads as zeros, even from a disk that has died.
std::vector<uint64_t> Ring::written_places() const {
  std::vector<uint64_t> places;
  for (const size_t age : {size_t{0}, order_.size() / 2, order_.size() - 1}) {
    if (age >= order_.size() || segments_[order_[age]].newest == ClusterTime{}) continue;
    places.push_back((order_[age] * kSegmentBytes) +
                     (age == 0 && places.empty() ? 0 : segments_[order_[age]].used / 2));
  }
  return places.empty() ? std::vector<uint64_t>{0, kSegmentBytes} : places;
}

void Ring::note_horizon(ClusterTime horizon) {
  if (horizon <= horizon_) return;
  horizon_ = horizon;
  assess_risk();
}

void Ring::note_entry(Segment& segment, uint32_t camera_id, Position position, ClusterTime time) {
  ++segment.entries;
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

void Ring::on_scanned(Result<> result) {
  if (result && !is_ours()) {
    result = failure(
        "its ring holds another cluster's frames, and is left as it is; give --data another folder, or remove the "
        "ring. If this is the same cluster with new keys, give --adopt-ring");
  }
  if (result) begin_writing();
  recovered_ = writable_ = result.has_value();
  assess_risk();
  observer_.on_recovered(std::move(result));
}

ClusterTime Ring::end_of_old() const {
  return guards_a_hold() ? ClusterTime{} : std::max(std::min(at_risk_, newest_ - kBacklogAge), ClusterTime{});
}

// A backlog that went on to fill the ring would overwrite the newer frames that came beside its start, before a
// recorder could get to them. So the rest of it is kept apart, and overwrites itself.
Ring::WriteQueue& Ring::lane_for_agents(const Write& write) {
  const ClusterTime time = write.entry.header.bundle_time;
  bytes_since_backlog_ += cost_of(write.entry);  // live frames share its segments, and turn the ring as well
  if (time >= newest_ - kBacklogAge || guards_a_hold()) return from_agents_;
  if (write.queued_at > std::exchange(last_backlog_at_, write.queued_at) + kBacklogAge)
    bytes_since_backlog_ = old_backlog_bytes_ = 0;
  if (is_older_than_history(time)) {
    // A segment of their own would cost more history than a few of them do.
    old_backlog_bytes_ += cost_of(write.entry);
    return pressed_ || old_backlog_bytes_ > kSegmentBytes / 2 ? old_backlog_ : from_agents_;
  }
  // Copies wait for agents' entries, and for recordings.
  const bool goes_promptly = from_repair_.queued_bytes < kSegmentBytes && !pressed_ && time > at_risk_ &&
                             oldest_wait(write.queued_at, Origin::agent) < kPromptCommit;
  return bytes_since_backlog_ > capacity() / kRiskyShare && goes_promptly ? from_repair_ : from_agents_;
}

// What a recording lacks is worth as much room as an old backlog is.
Ring::WriteQueue& Ring::lane_for_copies(const Write& copy) {
  const bool would_be_declined = copy.entry.header.bundle_time <= horizon_ && unused_.empty() && !can_grow();
  return would_be_declined && !old_backlog_must_wait() && observer_.may_be_lacked(copy) ? old_backlog_ : from_repair_;
}

bool Ring::has_room_for_held() const {
  const auto is_stuck = [this](const WriteQueue& lane) {
    return !lane.queue.empty() && host_.now() - lane.queue.front().queued_at > kStuckQueue;
  };
  return can_grow() || !(pressed_ || is_stuck(old_backlog_) || is_stuck(from_repair_));
}

bool Ring::old_backlog_must_wait() const { return old_backlog_.queued_bytes > 2 * kMaxRepairBatchBytes; }

void Ring::append(Write&& write, Origin origin) {
  WriteQueue& lane = origin == Origin::agent ? lane_for_agents(write) : lane_for_copies(write);
  lane.queued_bytes += cost_of(write.entry);
  lane.waiting_bytes += cost_of(write.entry);
  lane.queue.push_back(std::move(write));
}

size_t Ring::count_that_fit(const WriteQueue& lane, uint64_t room) {
  static const size_t kEmptyIndexBytes = wire::encoded_size(BatchIndex{.skips = {std::vector<Skip>(kMaxSkips)}});
  uint64_t total = kEmptyIndexBytes;
  if (total + lane.waiting_bytes <= std::min(room, lane.max_batch_bytes)) return lane.queue.size();
  size_t count = 0;
  for (const Write& write : lane.queue.all()) {
    total += cost_of(write.entry);
    if (total > room || (count > 0 && total > lane.max_batch_bytes)) break;
    ++count;
  }
  return count;
}

void Ring::commit() {
  if (!writable_) return;
  for (WriteQueue* lane : lanes()) lane->due = std::ranges::find(commits_, lane, &Commit::lane) == commits_.end();
  write_next();
}

void Ring::write_next() {
  for (WriteQueue* lane : lanes()) {
    if (commits_.empty() && std::exchange(lane->due, false) && !lane->queue.empty()) write_batch(*lane);
  }
  // Copies get their turn when the disk is idle, which it never is if each small batch has a slow sync of its own.
  const uint64_t least_bytes = from_repair_.queue.empty() ? kLargeBatchBytes : kMaxRepairBatchBytes;
  // Each segment that a failing disk opened would cost its history.
  while (!commits_.empty() && commits_.size() < kMostCommitsAtOnce && !failing_ &&
         from_agents_.waiting_bytes >= least_bytes && write_batch(from_agents_)) {
  }
}

bool Ring::write_batch(WriteQueue& lane) {
  if (!std::exchange(resumed_, true) && !order_.empty()) from_agents_.segment = order_.back();
  size_t count = lane.segment ? count_that_fit(lane, kSegmentBytes - segments_[*lane.segment].used) : 0;
  wire::AppendedList<ChapterDigest> digests;
  if (count == 0) {
    for (; segments_.size() < disk_.size() / kSegmentBytes; segments_.emplace_back())
      unused_.push_back(segments_.size());
    const std::optional<uint64_t> next = choose_segment(lane);
    if (!next) return false;
    open_segment(lane, *next);
    // Repair's segments may be reused before the ones described.
    if (&lane == &from_agents_) digests.items = take_digests();
    count = count_that_fit(lane, kSegmentBytes - wire::encoded_size(digests));
  }
  const uint64_t number = lane.segment.value_or(0);
  Segment& segment = segments_[number];
  const auto commit =
      commits_.insert(commits_.end(), {&lane, number, segment.used, segment.last_checksum, host_.now()});
  invariant(commit->checksum_before != nullptr);
  commit->first_queued_at = lane.queue.front().queued_at;
  WriteList writes = lane.queue.take_first(count);
  BatchIndex index{.header{.sequence = segment.sequence, .salt = host_.random(), .horizon = horizon_},
                   .label = label_,
                   .skips = {skips_},
                   .digests = std::move(digests)};
  fill_in(*commit, index, writes);
  lane.waiting_bytes -= commit->queued_bytes;
  if (segment.used == 0) segment.first_rank = index.header.newest;
  raise_rank(number, index.header.newest);
  segment.used += whole_blocks(commit->size);
  segment.last_checksum = std::make_shared<uint64_t>(0);

  const OutgoingBatch::Place place{(number * kSegmentBytes) + commit->used_before, index.header.index_bytes,
                                   commit->checksum_before, segment.last_checksum};
  commit->batch = std::make_shared<OutgoingBatch>(std::move(index), std::move(writes), names_.lend(), place);
  disk_.compose_and_write(
      place.offset, commit->size, [batch = commit->batch] { return batch->compose(); },
      lifetime_.guard([this, commit](const Result<>& result) { finish_commit(commit, result); }));
  return true;
}

// The sizes and times that the ring must know at once.
void Ring::fill_in(Commit& commit, BatchIndex& index, const WriteList& writes) {
  size_t index_bytes = wire::encoded_size(index);
  ClusterTime newest{};
  for (const Write& write : writes.all()) {
    index_bytes += names_.index_bytes_for(write.camera_id);
    commit.size += kRecordHeaderBytes + write.entry.payload.size();
    commit.queued_bytes += cost_of(write.entry);
    era_ = std::max(era_, write.entry.header.era);
    newest = std::max(newest, write.entry.header.instant);
  }
  commit.size += index_bytes;
  newest_ = std::max(newest_, newest);
  index.header.index_bytes = static_cast<uint32_t>(index_bytes);
  index.header.era = era_;
  // An agent's backlog counts as new, since no recorder has had it yet.
  index.header.newest = commit.lane == &from_repair_ ? newest : newest_;
}

void Ring::finish_commit(std::list<Commit>::iterator place, const Result<>& written) {
  const Commit commit = std::move(*place);
  const auto later = commits_.erase(place);
  const Result<>& result = commit.earlier ? written : commit.earlier;
  WriteQueue& lane = *commit.lane;
  Segment& segment = segments_[commit.segment];
  commit_time_ = host_.now() - commit.started;
  failing_ = !result;
  lane.queued_bytes -= commit.queued_bytes;
  if (result) {
    for (const PlacedWrite& write : commit.batch->placed())
      note_entry(segment, write.camera_id, write.position, write.held.time);
    written_ += whole_blocks(commit.size);
  } else if (commit.earlier) {
    segment.used = commit.used_before;
    segment.last_checksum = commit.checksum_before;
    for (Commit& other : std::ranges::subrange(later, commits_.end())) {
      if (other.segment == commit.segment) other.earlier = result;
    }
  }
  observer_.on_committed(commit.batch->placed(), result);
  // What did not fit in this batch has waited long enough.
  lane.due = !lane.queue.empty() && lane.queue.front().queued_at < commit.started;
  write_next();
}

bool Ring::knows_next_segment() const {
  if (!unused_.empty()) return true;
  return !order_.empty() && segments_[order_.front()].rank <= scan_.unread_from() &&
         !segments_[order_.front()].shelved &&
         std::ranges::find(commits_, order_.front(), &Commit::segment) == commits_.end();
}

uint64_t Ring::room_to_grow() const {
  return disk_.growth_problem().empty() ? std::max(disk_.size_limit(), capacity()) - capacity() : 0;
}

// Whether more segments are on their way.
bool Ring::grows() {
  if (!can_grow()) return false;
  disk_.grow_by(kGrowthBytes);
  return true;
}

// Empty if the lane must wait. What a recording lacks goes only once the disk is full, and only for new frames.
// Once those have begun to overwrite it, so may their second copies.
std::optional<uint64_t> Ring::choose_segment(WriteQueue& lane) {
  if (&lane == &old_backlog_ && old_backlog_segments_.size() >= std::max<size_t>(segments_.size() / kRiskyShare, 2))
    return choose_for_old_backlog();
  if (!unused_.empty()) return unused_.front();
  if (!knows_next_segment() || (&lane == &from_repair_ && !is_worth_a_segment(lane))) return std::nullopt;
  if (!observer_.is_lacked(segments_[order_.front()])) {
    overwrites_lacked_ = false;
    return order_.front();
  }
  const bool cannot_wait = &lane == &from_agents_ || (&lane == &from_repair_ && overwrites_lacked_);
  if (grows()) return std::nullopt;
  if (refuses_when_full_) return &lane != &from_repair_ ? choose_spent() : std::nullopt;
  if (!cannot_wait) return std::nullopt;
  overwrites_lacked_ = true;
  observer_.on_overwriting_lacked(segments_[order_.front()]);
  host_.count("ring_overwrote_lacked_frames");
  return order_.front();
}

// A backlog is written after frames that its recorder will need later, so its room comes free out of turn.
std::optional<uint64_t> Ring::choose_spent() {
  for (; !spent_.empty(); spent_.pop_front()) {
    const uint64_t number = spent_.front();
    if (segments_[number].shelved || !is_finished(number) || observer_.is_lacked(segments_[number])) continue;
    host_.count("ring_reused_out_of_turn");
    return number;
  }
  return std::nullopt;
}

// It has had its share of the ring.
std::optional<uint64_t> Ring::choose_for_old_backlog() {
  // While the disk has room, the ring grows by what the backlog takes.
  if (!unused_.empty() && can_grow()) return unused_.front();
  if (grows()) return std::nullopt;
  const auto own =
      std::ranges::find_if(old_backlog_segments_, [this](uint64_t number) { return !segments_[number].shelved; });
  if (own == old_backlog_segments_.end() || *own == old_backlog_.segment) {
    old_backlog_segments_.pop_front();  // the others are out of reach, so it may take another
    return std::nullopt;
  }
  const bool is_in_use = std::ranges::find(commits_, *own, &Commit::segment) != commits_.end();
  if (is_in_use || observer_.is_lacked(segments_[*own])) return std::nullopt;
  host_.count("ring_old_backlog_overwrote_itself");
  return *own;
}

// Copies can wait for the ring to grow. They never push out newer frames: the history ends where they no longer fit.
bool Ring::is_worth_a_segment(WriteQueue& copies) {
  const ClusterTime overwritten = segments_[order_.front()].newest;
  const auto is_old_but_lacked = [&](const Write& copy) {
    return copy.entry.header.bundle_time <= overwritten && observer_.may_be_lacked(copy);
  };
  // One peer may bring its oldest copies before another begins with its newest.
  const bool is_wanted = segments_[order_.front()].is_of_copies || newest_ - overwritten < kDefaultHistory ||
                         observer_.is_lacked(segments_[order_.front()]) ||
                         std::ranges::any_of(copies.queue.all(), is_old_but_lacked);
  if (is_wanted && grows()) return false;
  const std::vector<Write> declined =
      copies.queue.take_if([&](const Write& write) { return write.entry.header.bundle_time <= overwritten; });
  for (const Write& write : declined) {
    copies.queued_bytes -= cost_of(write.entry);
    copies.waiting_bytes -= cost_of(write.entry);
    note_horizon(write.entry.header.bundle_time);
  }
  observer_.on_declined(declined);
  return !copies.queue.empty();
}

void Ring::open_segment(WriteQueue& lane, uint64_t number) {
  if (lane.segment) segments_[*lane.segment].stretches.shrink_to_fit();
  std::deque<uint64_t>& pool = !unused_.empty() && unused_.front() == number ? unused_ : order_;
  pool.erase(std::ranges::find(pool, number));
  std::erase(old_backlog_segments_, number);
  std::erase(spent_, number);
  if (&lane == &old_backlog_) old_backlog_segments_.push_back(number);
  for (WriteQueue* each : lanes()) {
    if (each->segment == number) each->segment.reset();
  }
  lane.segment = number;
  const Segment old = std::exchange(segments_[number], Segment{.sequence = ++last_sequence_,
                                                               .last_checksum = std::make_shared<uint64_t>(0),
                                                               .is_of_copies = &lane == &from_repair_});
  order_.push_back(number);
  horizon_ = std::max(horizon_, old.newest);
  if (old.used > 0) host_.count("ring_segment_reused");
  observer_.on_overwriting(old.stretches, number);
  observer_.on_new_segment(number);
  assess_risk();
}

bool Ring::is_reused_before(uint64_t segment, uint64_t other) const {
  const auto key = [this](uint64_t number) { return std::pair(segments_[number].rank, segments_[number].sequence); };
  return key(segment) < key(other);
}

void Ring::raise_rank(uint64_t segment, ClusterTime rank) {
  if (rank <= segments_[segment].rank && segments_[segment].used > 0) return;
  segments_[segment].rank = rank;
  order_.erase(std::ranges::find(std::views::reverse(order_), segment).base() - 1);
  add_to_order(segment);
}

// The newest time that writing so many more segments would overwrite, or zero.
ClusterTime Ring::newest_within(size_t segments) const {
  ClusterTime newest{};
  for (size_t age = 0; age + unused_.size() < segments; ++age) newest = std::max(newest, segments_[order_[age]].newest);
  return newest;
}

size_t Ring::segments_before(ClusterTime rank) const {
  const auto rank_of = [this](uint64_t number) { return segments_[number].rank; };
  return unused_.size() + static_cast<size_t>(std::ranges::lower_bound(order_, rank, {}, rank_of) - order_.begin());
}

uint64_t Ring::room_before(ClusterTime rank) const {
  const uint64_t most_bytes = std::max(disk_.size(), capacity() + room_to_grow());
  return (segments_before(rank) + (most_bytes / kSegmentBytes) - segments_.size()) * kSegmentBytes;
}

uint64_t Ring::reserve() const {
  return refuses_when_full_ ? std::max(segments_.size() / kRiskyShare, size_t{1}) * kSegmentBytes : 0;
}

// It leaves room for what is queued, which would otherwise wait unacknowledged.
uint64_t Ring::room_for_agents() const {
  if (!guards_a_hold()) return UINT64_MAX;
  const uint64_t room = room_before(lacked_from_.value_or(newest_)) + (spent_.size() * kSegmentBytes);
  return room - std::min(room, from_agents_.queued_bytes + old_backlog_.queued_bytes);
}

bool Ring::is_in_its_reserve() const { return room_for_agents() <= reserve(); }

bool Ring::has_no_room() const { return room_for_agents() == 0; }

// At the show's rate this takes half of what is left, so some room always stays for the very next frames.
ClusterTime Ring::needed_until() const {
  const double share =
      static_cast<double>(std::min(room_for_agents(), reserve())) / static_cast<double>(capacity()) / 2;
  return needed_from_ + std::max(from_seconds(to_seconds(newest_ - needed_from_) * share), kLeastLead);
}

void Ring::note_hold_times(ClusterTime kept_from, ClusterTime needed_from) {
  needed_from_ = std::max(kept_from, needed_from);
  spent_.clear();
  if (!guards_a_hold()) return;
  for (const uint64_t number :
       order_ | std::views::drop(segments_before(lacked_from_.value_or(newest_)) - unused_.size())) {
    const Segment& segment = segments_[number];
    if (segment.newest < kept_from && !segment.shelved && is_finished(number)) spent_.push_back(number);
  }
}

// The last quarter of a large disk can take hours to fill, for which new frames must not stay on one disk.
// In a lull any room seems to last, so they also leave the recording a share of the ring.
bool Ring::copies_must_wait() const {
  if (!pressed_ || overwrites_lacked_) return false;
  const uint64_t kept = std::max(capacity() / kRiskyShare, kGrowthBytes);
  return time_left_ < kDefaultHistory ||
         room_before(lacked_from_.value_or(newest_)) <= kept + from_repair_.queued_bytes;
}

void Ring::note_lacked_from(std::optional<ClusterTime> rank, Duration time_left) {
  lacked_from_ = rank;
  time_left_ = time_left;
  keep_what_is_lacked();
}

void Ring::keep_what_is_lacked() {
  const size_t grown = (disk_.size() / kSegmentBytes) - segments_.size();  // and not yet taken into use
  const bool is_near = lacked_from_ && segments_before(*lacked_from_) + grown < segments_.size() / kWatchedShare;
  if (is_near) disk_.grow_by(kGrowthBytes);
  pressed_ = is_near && !can_grow();
}

void Ring::assess_risk() {
  if (!recovered_) return;
  keep_what_is_lacked();
  at_risk_ = std::max(horizon_, newest_within(segments_.size() / kRiskyShare));
  const ClusterTime soon_at_risk = newest_within(segments_.size() / kWatchedShare);
  if (soon_at_risk != ClusterTime{} && newest_ - soon_at_risk < kDefaultHistory - kDefaultHistory / kWatchedShare) {
    disk_.grow_by(kGrowthBytes);
  }
}

Duration Ring::oldest_wait(MachineTime now, Origin origin) const {
  const WriteQueue& lane = lane_of(origin);
  if (const auto first = std::ranges::find(commits_, &lane, &Commit::lane); first != commits_.end())
    return now - first->first_queued_at;
  return lane.queue.empty() ? Duration{} : now - lane.queue.front().queued_at;
}

// Recorders would stop waiting, and agents would skip ahead, for fear of what a refusing ring never does.
ClusterTime Ring::at_risk() const {
  return guards_a_hold() && (pressed_ || at_risk_ >= needed_from_) ? ClusterTime{} : at_risk_;
}

ClusterTime Ring::oldest() const {
  if (order_.empty()) return {};
  const Segment& first = segments_[order_.front()];
  return std::min(first.oldest, first.newest);  // zero until its first write is done
}

}  // namespace framealign
