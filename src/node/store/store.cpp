#include "node/store/store.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

constexpr Duration kPassingHold = 100ms;
constexpr Duration kDemandInterval = 100ms;
constexpr Duration kBusyDisk = 150ms;
constexpr Duration kSlowDisk = 500ms;
constexpr Duration kDiskRest = 1s;        // before it asks for frames again
constexpr Duration kDiskWellAgain = 10s;  // before the problem is no longer reported
constexpr Duration kOwnPause = 1s;
constexpr Duration kStartOnRepair = 10s;
constexpr Duration kUnreadableForGood = 1min;  // on a disk whose other reads work
constexpr size_t kManyWriters = 128;
// Agents' frames may always queue up to this. A large show's go past it for as long as they are in memory anyway.
constexpr uint64_t kQueueBytes = uint64_t{96} << 20;
constexpr Duration kLongestQueue = 1s;
constexpr uint64_t kRepairQueueBytes = uint64_t{48} << 20;
constexpr std::string_view kTooSlow = "the disk is too slow for the show";
static_assert(kLongestQueue < kMaxLiveAge && kMaxFrameBytes < kRepairQueueBytes);

Held describe(const Entry& entry) {
  return {.time = entry.header.bundle_time,
          .payload_bytes = static_cast<uint32_t>(entry.payload.size()),
          .key = entry.header.key};
}

}  // namespace

Store::Store(Host& host, Disk& disk, size_t memory_bytes, std::function<void(Result<>)> on_recovered, RingOwner owner)
    : host_(host),
      disk_(disk),
      memory_limit_(memory_bytes),
      on_recovered_(std::move(on_recovered)),
      last_tick_(host.now()),
      last_measured_(last_tick_),
      listening_since_(last_tick_),
      ring_(host, disk, watch_, std::move(owner), *this),
      tick_timer_(host.make_timer([this] { tick(); })) {
  tick_timer_->set(next_multiple(last_tick_, kCommitInterval));
}

StoredCamera* Store::find_camera(const std::string& name) {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second;
}

StoredCamera& Store::add_camera(const std::string& name) {
  if (free_ids_.empty()) {
    free_ids_.push_back(static_cast<uint32_t>(cameras_.size()));
    cameras_.emplace_back();
  }
  StoredCamera& camera = cameras_[free_ids_.back()] = {.name = name, .id = free_ids_.back()};
  free_ids_.pop_back();
  by_name_[name] = &camera;
  return camera;
}

Result<StoredCamera*> Store::open_camera(const std::string& name, Use use) {
  StoredCamera* camera = find_camera(name);
  if (camera == nullptr) {
    if (auto valid = check_log_name(name); !valid) return failure("{}", valid.error());
    // The two kinds of name are counted apart, so that neither can crowd out the other.
    if (use == Use::reading_many && by_name_.size() - written_names_ >= kMaxCamerasPerNode)
      return failure("outputs already wait at this node for {} cameras that it does not know", kMaxCamerasPerNode);
  }
  if (use == Use::writing && (camera == nullptr || !camera->written) && written_names_ >= kMaxCamerasPerNode)
    return failure("this node already knows {} camera names", kMaxCamerasPerNode);
  if (camera == nullptr) camera = &add_camera(name);
  if (use == Use::writing) note_written(*camera);
  return camera;
}

void Store::note_written(StoredCamera& camera) {
  if (!std::exchange(camera.written, true)) ++written_names_;
}

void Store::forget_if_unused(StoredCamera& camera) {
  if (camera.written || !camera.watchers.empty()) return;
  by_name_.erase(camera.name);
  free_ids_.push_back(camera.id);
}

uint64_t Store::add_writer(Writer& writer) {
  writers_[++last_writer_] = &writer;
  return last_writer_;
}

// In a large cluster an agent brings a frame or two to a commit, and its read and receipt cost more than the frames.
Duration Store::intake_interval() const { return kCommitInterval * (writers_.size() > kManyWriters ? 2 : 1); }

void Store::tell_writer(uint64_t writer, uint32_t slot, Position position, bool saved) {
  if (const auto found = writers_.find(writer); found != writers_.end())
    found->second->on_outcome(slot, position, saved);
}

void Store::note_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot) {
  auto& senders = senders_[camera.id];
  std::erase_if(senders, [this](const auto& sender) { return !writers_.contains(sender.first); });
  senders.emplace(writer, slot);
}

void Store::forget_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot) {
  senders_[camera.id].erase({writer, slot});
}

void Store::tell_forgotten(const StoredCamera& camera, const RangeSet& entries) {
  for (const auto& [id, slot] : senders_[camera.id]) {
    const auto writer = writers_.find(id);
    if (writer == writers_.end()) continue;
    for (const Range& range : entries.ranges()) writer->second->on_forgotten(slot, range);
  }
}

void Store::put(StoredCamera& camera, Entry entry, bool live, uint64_t writer, uint32_t slot, Duration age) {
  save(camera, entry, Ring::Origin::agent, writer, slot);
  if (live && camera.mirror) camera.mirror(entry);
  hold(camera, std::move(entry), live, age);
}

void Store::put_copy(StoredCamera& camera, Entry entry, uint64_t writer, uint32_t slot, ArrivalAge age) {
  save(camera, entry, Ring::Origin::repair, writer, slot);
  const Duration bundles_age = age_of_bundle(entry.header, age);
  hold(camera, std::move(entry), false, bundles_age);
}

void Store::save(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot) {
  const Position position = entry.header.position();
  const Held* held = camera.index.find(position);
  const bool is_new = held == nullptr;
  const bool is_listed = !is_new && held->saved() && !ring_is_lost();
  if (is_listed && !held->recovered) {
    tell_writer(writer, slot, position, true);
  } else if (is_listed && origin == Ring::Origin::agent && duplicate_bytes_ < kQueueBytes) {
    duplicate_bytes_ += sizeof(Duplicate) + entry.payload.size();
    duplicates_.push_back({&camera, entry, writer, slot});
  } else {
    write(camera, entry, origin, writer, slot);
  }
  if (!is_new) host_.count("store_duplicate");
}

void Store::write(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot) {
  if (ring_is_lost() || !admit(entry, origin)) return tell_writer(writer, slot, entry.header.position(), false);
  ring_.append({&camera.name, camera.id, entry, writer, slot, host_.now()}, origin);
}

// Agents send their whole backlog again after each start. Writing it again each time would push the history out.
void Store::confirm_duplicates() {
  if (duplicates_.empty()) return;
  std::vector<Wanted> wanted;
  wanted.reserve(duplicates_.size());
  for (const Duplicate& duplicate : duplicates_)
    wanted.push_back({duplicate.camera, duplicate.entry.header.position()});
  read(std::move(wanted),
       [this, duplicates = std::exchange(duplicates_, {})](const std::vector<std::optional<Entry>>& found) {
         for (size_t i = 0; i < duplicates.size(); ++i) {
           const auto& [camera, entry, writer, slot] = duplicates[i];
           const Position position = entry.header.position();
           duplicate_bytes_ -= sizeof(Duplicate) + entry.payload.size();
           if (found[i] && camera->saved.contains(Range::of(position)) && !ring_is_lost()) {
             tell_writer(writer, slot, position, true);
           } else {
             write(*camera, entry, Ring::Origin::agent, writer, slot);
           }
         }
         for (const auto& [id, writer] : writers_) writer->on_commit();
       });
}

bool Store::admit(const Entry& entry, Ring::Origin origin) {
  const uint64_t bytes = ring_.queued_bytes(origin) + entry.payload.size();
  if (origin == Ring::Origin::repair) return bytes <= kRepairQueueBytes;
  if (ring_.is_older_than_history(entry.header.bundle_time) && ring_.queued_old_backlog() > kQueueBytes) return false;
  const bool fits =
      bytes <= kQueueBytes || (bytes <= memory_limit_ && ring_.oldest_wait(host_.now(), origin) < kLongestQueue);
  if (!fits) note_disk_problem(std::string(kTooSlow));
  return line_.admit(entry.header.bundle_time, fits);
}

void Store::hold(StoredCamera& camera, Entry entry, bool live, Duration age) {
  const Position position = entry.header.position();
  received_bytes_ += entry.payload.size();
  Held* held = camera.index.find(position);
  const bool is_new = held == nullptr;
  if (is_new) {
    held = &camera.index.insert(position, describe(entry));
    camera.index.note_arrival(entry.header, age);
    camera.note_era(entry.header);
  }
  if (is_new && live) camera.demand.note_frame(entry.payload.size());
  if (held->in_memory != nullptr) return;

  memory_bytes_ += sizeof(InMemory) + entry.payload.size();
  held->in_memory = &(live ? live_ : passing_).emplace_back(InMemory{std::move(entry), &camera, host_.now()}).entry;
  if (is_new) camera.announce(position, held->time);
  while (memory_bytes_ > memory_limit_) evict_oldest(passing_.empty() ? live_ : passing_);
}

void Store::evict_oldest(std::deque<InMemory>& queue) {
  const InMemory& oldest = queue.front();
  const Position position = oldest.entry.header.position();
  Held* held = oldest.camera->index.find(position);
  invariant(held != nullptr && held->in_memory == &oldest.entry);
  held->in_memory = nullptr;
  if (!held->saved()) oldest.camera->index.erase(position);
  memory_bytes_ -= sizeof(InMemory) + oldest.entry.payload.size();
  queue.pop_front();
}

void Store::evict_before(MachineTime time, std::deque<InMemory>& queue) {
  size_t count = 0;
  for (auto next = queue.begin(); next != queue.end() && next->arrived < time; ++next, ++count) {
    __builtin_prefetch(next->camera->index.find(next->entry.header.position()));
  }
  while (count-- > 0) evict_oldest(queue);
}

void Store::tick() {
  const MachineTime now = host_.now();
  tick_timer_->set(next_multiple(now, kCommitInterval));
  const Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > kOwnPause) listening_since_ = now;
  ring_.commit();
  confirm_duplicates();
  chapters_.maintain();
  retention_.maintain(now);
  evict_before(now - kMaxLiveAge, live_);
  evict_before(now - kPassingHold, passing_);
  review_disk(now, elapsed);
  for (const auto& [id, writer] : writers_) writer->on_tick(now);
  if (now - last_measured_ < kDemandInterval) return;
  measure_demand(now);
  watch_.probe(ring_.written_places(), listening_for());
  if (std::exchange(ring_was_lost_, ring_is_lost()) || !ring_is_lost()) return;
  unreadable_.clear();  // the scrub goes through all again
  for (const StoredCamera& camera : cameras_) tell_forgotten(camera, camera.saved);
}

void Store::review_disk(MachineTime now, Duration elapsed) {
  const Duration wait = ring_.oldest_wait(now, Ring::Origin::agent);
  const bool was_behind = line_.until().has_value();
  line_.advance(elapsed, wait);
  if (line_.until() || (wait > kSlowDisk && now - listening_since_ > kSlowDisk)) {
    note_disk_problem(std::string(kTooSlow));
  } else if (was_behind || now - last_disk_problem_ > kDiskRest) {
    saving_ = true;
  }
  if (ring_is_lost()) note_disk_problem(watch_.problem());
  if (now - last_disk_problem_ > kDiskWellAgain) disk_problem_.clear();
}

void Store::measure_demand(MachineTime now) {
  const Duration elapsed = now - std::exchange(last_measured_, now);
  double load = 0;
  for (StoredCamera& camera : cameras_) {
    const uint32_t spread = camera.demand.spread();
    camera.demand.update(elapsed, camera.watchers.size());
    if (camera.demand.spread() != spread) camera.tell_presence();
    load += camera.demand.bytes_per_second();
  }
  load_ = static_cast<uint64_t>(load);
}

void Store::note_disk_problem(std::string problem) {
  if (disk_problem_.empty() && !ring_is_lost()) host_.log(Severity::warning, problem);
  if (saving_) host_.count("store_stopped_saving");
  saving_ = false;
  disk_problem_ = std::move(problem);
  last_disk_problem_ = host_.now();
}

bool Store::disk_has_room_for_repair() const {
  // Copies would overwrite the history faster than such a reader can get away. It needs a start too, since the ring
  // also turns faster while another node is down.
  if (trailing_readers_.any_before(ring_.at_risk() + kStartOnRepair, host_.now())) return false;
  return !ring_.is_pressed() && !line_.until() && disk_has_room_for_backlog() &&
         ring_.oldest_wait(host_.now(), Ring::Origin::repair) < kBusyDisk &&
         ring_.queued_bytes(Ring::Origin::repair) <= kRepairQueueBytes / 2;
}

bool Store::disk_has_room_for_backlog() const {
  const Duration wait = ring_.oldest_wait(host_.now(), Ring::Origin::agent);
  return line_.until() ? wait < kSlowDisk && !ring_is_lost() : saving_ && wait < kBusyDisk;
}

Duration Store::listening_for() const {
  const MachineTime now = host_.now();
  return now - last_tick_ > kOwnPause ? Duration{} : now - listening_since_;
}

uint32_t Store::id_of_found(const std::string& camera) {
  StoredCamera* known = find_camera(camera);
  StoredCamera& found = known != nullptr ? *known : add_camera(camera);
  note_written(found);
  return found.id;
}

void Store::note_found(StoredCamera& camera, Range entries, ClusterTime newest) {
  found_until_ = std::max(found_until_, newest);
  saved_until_ = std::max(saved_until_, newest);
  camera.saved.add(entries);
  camera.note_entry({entries.run, entries.end - 1}, newest);
}

void Store::on_found(uint32_t camera_id, Position first, std::span<const Held> entries) {
  StoredCamera& camera = cameras_[camera_id];
  note_found(camera, {first.run, first.index, first.index + entries.size()},
             std::ranges::max(entries, {}, &Held::time).time);
  camera.add_copies(first, entries);
}

// Any that were found damaged stay forgotten.
void Store::on_found_again(uint32_t camera_id, Position first, std::span<const Held> entries) {
  StoredCamera& camera = cameras_[camera_id];
  const Position limit{first.run, first.index + entries.size()};
  for (auto kept = camera.saved.first_from(first); kept && kept->start() < limit;
       kept = camera.saved.first_from(kept->limit()))
    camera.add_copies(kept->start(),
                      entries.subspan(kept->first - first.index, std::min(kept->end, limit.index) - kept->first));
}

void Store::on_found_shelved(const ChapterDigest& digest) {
  std::vector<uint32_t> ids;
  for (const auto& [name, passages] : digest.cameras) {
    StoredCamera& camera = cameras_[ids.emplace_back(id_of_found(name))];
    for (const Passage& passage : passages) note_found(camera, passage.entries, passage.newest);
  }
  chapters_.adopt(digest, ids);
}

Result<> Store::require_history() const {
  return ring_.recovered() ? Result<>() : failure("the node is still reading its disk");
}

void Store::on_committed(std::span<const Ring::Write> writes, const Result<>& result) {
  if (!result) note_disk_problem(fmt::format("the disk refuses writes: {}", result.error()));
  for (const Ring::Write& write : writes) cameras_[write.camera_id].prefetch_ends();
  for (const Ring::Write& write : writes) {
    const Position position = write.entry.header.position();
    tell_writer(write.writer, write.slot, position, result.has_value());
    if (!result) continue;
    StoredCamera& camera = cameras_[write.camera_id];
    camera.saved.add(Range::of(position));
    saved_until_ = std::max(saved_until_, write.entry.header.bundle_time);
    Held* held = camera.index.find(position);
    const bool was_evicted = held == nullptr;
    if (was_evicted) held = &camera.index.insert(position, describe(write.entry));
    held->offset = write.offset;
    held->recovered = false;
    unreadable_.erase({camera.id, position});
    held->payload_bytes = static_cast<uint32_t>(write.entry.payload.size());
    if (was_evicted) camera.announce(position, held->time);
  }
  for (const auto& [id, writer] : writers_) writer->on_commit();
}

void Store::on_declined(std::span<const Ring::Write> writes) {
  for (const Ring::Write& write : writes) tell_writer(write.writer, write.slot, write.entry.header.position(), false);
}

void Store::on_overwriting(uint32_t camera_id, Range entries, uint64_t segment) {
  StoredCamera& camera = cameras_[camera_id];
  camera.forget_copies_in(segment, entries);
  unreadable_.erase(unreadable_.lower_bound({camera_id, entries.start()}),
                    unreadable_.lower_bound({camera_id, entries.limit()}));
  RangeSet gone;
  gone.add(entries);
  tell_forgotten(camera, gone.without(camera.saved));
  if (!camera.saved.empty()) camera.dropped.remove_before({camera.saved.ranges().front().run, 0});
}

void Store::read(std::vector<Wanted> wanted, ReadDone done) {
  std::vector<Disk::Extent> extents;
  extents.reserve(2 * wanted.size());
  std::set<uint64_t> shelved;
  for (const auto& [camera, position] : wanted) {
    const Held* held = camera->index.find(position);
    if (held != nullptr && held->saved()) {
      chapters_.note_use(held->offset / kSegmentBytes);
      extents.push_back({held->offset, static_cast<uint32_t>(kRecordHeaderBytes)});
      extents.push_back({held->offset + kRecordHeaderBytes, held->payload_bytes});
      continue;
    }
    if (const Shelf::Piece* piece = camera->shelf.find(position)) shelved.insert(piece->segment);
    extents.resize(extents.size() + 2);  // or it went while others were being loaded
  }
  if (!shelved.empty()) return chapters_.load(shelved, [this, wanted, done] { read(wanted, done); });
  auto finish = [this, wanted = std::move(wanted), extents, began = host_.now(),
                 done = std::move(done)](std::vector<Bytes> pieces) {
    std::vector<std::optional<Entry>> entries;
    entries.reserve(wanted.size());
    std::vector<size_t> elsewhere;
    for (size_t i = 0; i < wanted.size(); ++i) {
      const auto [camera, position] = wanted[i];
      const bool was_read = !pieces[2 * i].empty() && pieces[2 * i + 1].size() == extents[2 * i + 1].size;
      if (was_read) watch_.note_read(began);
      entries.push_back(decode_record(pieces[2 * i].view(), std::move(pieces[2 * i + 1]), camera->name, position));
      if (entries.back()) {
        unreadable_.erase({camera->id, position});
      } else if (turn_to_another_copy(wanted[i], extents[2 * i].offset, was_read)) {
        elsewhere.push_back(i);
      }
    }
    read_again(wanted, elsewhere, std::move(entries), done);
  };
  disk_.read(std::move(extents), lifetime_.guard(std::move(finish)));
}

// The copy at `offset` gave nothing. Returns whether this disk has another.
bool Store::turn_to_another_copy(const Wanted& wanted, uint64_t offset, bool was_read) {
  const auto [camera, position] = wanted;
  Held* held = camera->index.find(position);
  if (held != nullptr && held->offset == offset) {
    if (!was_read && may_be_read_later(*camera, position, *held)) return false;
    forget_damaged(*camera, position, *held);
  }
  return camera->saved.contains(Range::of(position));
}

// It may be the only copy, so it is kept. But it is not listed, so that it gets another.
bool Store::may_be_read_later(const StoredCamera& camera, Position position, Held& held) {
  if (!watch_.readable()) return !watch_.file_is_gone();
  host_.count("store_record_unreadable");
  held.recovered = true;
  const MachineTime since = unreadable_.try_emplace({camera.id, position}, host_.now()).first->second;
  return host_.now() - since < kUnreadableForGood && !watch_.file_is_gone();
}

void Store::forget_damaged(StoredCamera& camera, Position position, Held& held) {
  host_.count("store_record_damaged");
  const bool was_whole = !ring_.may_be_torn(held.offset);
  unreadable_.erase({camera.id, position});
  camera.forget_copy(position, held);
  if (camera.saved.contains(Range::of(position))) return;
  found_damage_ |= was_whole;
  RangeSet gone;
  gone.add(Range::of(position));
  tell_forgotten(camera, gone);
}

Holdings Store::holdings(const std::vector<std::string>& cameras) {
  Holdings holdings{.horizon = ring_.horizon(),
                    .saved_until = saved_until_,
                    .ring = is_checked() ? RingState::checked : RingState::unchecked,
                    .read_ago = std::max<Duration>(host_.now() - watch_.last_read(), 1ns),
                    .caught_up = caught_up_};
  if (ring_is_lost()) holdings.ring = watch_.file_is_gone() ? RingState::gone : RingState::unreadable;
  for (const std::string& name : cameras) {
    RangeSet copies;
    if (const StoredCamera* camera = ring_is_lost() ? nullptr : find_camera(name)) {
      copies = camera->saved;
      for (auto next = unreadable_.lower_bound({camera->id, {}});
           next != unreadable_.end() && next->first.first == camera->id; ++next)
        copies.remove(Range::of(next->first.second));
    }
    holdings.cameras.push_back({name, copies.ranges()});
  }
  return holdings;
}

void Store::read_again(const std::vector<Wanted>& wanted, const std::vector<size_t>& places,
                       std::vector<std::optional<Entry>> entries, const ReadDone& done) {
  if (places.empty()) return done(std::move(entries));
  std::vector<Wanted> again;
  again.reserve(places.size());
  for (const size_t place : places) again.push_back(wanted[place]);
  read(std::move(again), [places, entries = std::move(entries), done](std::vector<std::optional<Entry>> found) mutable {
    for (size_t i = 0; i < places.size(); ++i) entries[places[i]] = std::move(found[i]);
    done(std::move(entries));
  });
}

StoreReport Store::report() const {
  StoreReport report;
  report.recovering = !ring_.recovered();
  report.saving = ring_.writable() && disk_problem_.empty();
  report.ring_loss = watch_.problem();
  report.ring_bytes = ring_.capacity();
  report.used_bytes = ring_.used();
  report.memory_bytes = memory_bytes_;
  report.received_bytes = received_bytes_;
  report.sent_bytes = sent_bytes_;
  report.written_bytes = ring_.written();
  report.commit_time = ring_.commit_time();
  report.oldest = ring_.oldest();
  report.horizon = ring_.horizon();
  for (const StoredCamera& camera : cameras_)
    report.cameras += camera.last_time() && !is_off_air_log(camera.name) ? 1 : 0;
  return report;
}

size_t size_on_disk(const std::vector<Store::Wanted>& entries) {
  size_t bytes = 0;
  for (const auto& [camera, position] : entries)
    bytes += kRecordHeaderBytes + camera->about_saved(position).value_or(Held{}).payload_bytes;
  return bytes;
}

}  // namespace framealign
