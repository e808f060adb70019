#include "node/store/store.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/wire/manifest.h"
#include "node/store/index/stretch_walk.h"
#include "node/store/overload/failover_room.h"

namespace framealign {
namespace {

constexpr Duration kDemandInterval = 100ms;
constexpr Duration kOwnPause = 1s;
constexpr size_t kManyWriters = 128;

}  // namespace

Store::Store(Host& host, Disk& disk, size_t memory_bytes, std::function<void(Result<>)> on_recovered, RingOwner owner)
    : LiveStore(host),
      host_(host),
      disk_(disk),
      on_recovered_(std::move(on_recovered)),
      memory_(memory_bytes),
      last_tick_(host.now()),
      last_measured_(last_tick_),
      listening_since_(last_tick_),
      ring_(host, disk, watch_, std::move(owner), *this),
      gate_(host, ring_, watch_, memory_bytes),
      tick_timer_(host.make_timer([this] { tick(); })) {
  tick_timer_->set(next_multiple(last_tick_, kCommitInterval));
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

void Store::put(StoredCamera& camera, Entry entry, bool live, uint64_t writer, uint32_t slot, Duration age,
                std::optional<MachineTime> now) {
  if (!now) now = host_.now();
  save(camera, entry, Ring::Origin::agent, writer, slot, *now);
  memory_.hold(camera, std::move(entry), live, age, *now);
}

void Store::put_copy(StoredCamera& camera, Entry entry, uint64_t writer, uint32_t slot, ArrivalAge age,
                     std::optional<MachineTime> now) {
  if (!now) now = host_.now();
  save(camera, entry, Ring::Origin::repair, writer, slot, *now);
  const Duration bundles_age = age_of_bundle(entry.header, age);
  memory_.hold(camera, std::move(entry), false, bundles_age, *now);
}

void Store::save(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot,
                 MachineTime now) {
  const Position position = entry.header.position();
  const Held* held = camera.index.find(position);
  const bool is_new = held == nullptr;
  const bool is_listed = !is_new && held->saved() && !ring_is_lost();
  if (is_listed && !held->recovered) {
    tell_writer(writer, slot, position, true);
  } else if (is_listed && origin == Ring::Origin::agent && duplicate_bytes_ < WriteGate::kQueueBytes) {
    duplicate_bytes_ += sizeof(Duplicate) + entry.payload.size();
    duplicates_.push_back({&camera, entry, writer, slot});
  } else {
    write(camera, entry, origin, writer, slot, now);
  }
  if (!is_new) host_.count("store_duplicate");
}

void Store::write(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot,
                  MachineTime now) {
  if (ring_is_lost() || !gate_.admit(entry, origin)) return tell_writer(writer, slot, entry.header.position(), false);
  ++camera.pins;  // until the ring has written or declined it
  if (!std::exchange(camera.is_named_in_ring, true)) ring_.name_log(camera.id, camera.name);
  ring_.append({camera.id, entry, writer, slot, now}, origin);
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
             write(*camera, entry, Ring::Origin::agent, writer, slot, host_.now());
           }
         }
         for (const auto& [id, writer] : writers_) writer->on_commit();
       });
}

void Store::tick() {
  const MachineTime now = host_.now();
  tick_timer_->set(next_multiple(now, kCommitInterval));
  const Duration elapsed = now - std::exchange(last_tick_, now);
  if (elapsed > kOwnPause) listening_since_ = now;
  watch_cpu();
  ring_.commit();
  confirm_duplicates();
  chapters_.maintain();
  retention_.maintain(now);
  memory_.evict_old(now);
  if (!retention_.has_an_open_hold()) gate_.note_no_hold_is_open();
  gate_.review(now, elapsed, listening_since_);
  for (const auto& [id, writer] : writers_) writer->on_tick(now);
  if (now - last_measured_ < kDemandInterval) return;
  review_cameras(now);
  host_.ready_memory(static_cast<size_t>(static_cast<double>(memory_.bytes()) * growth_at_a_failover(cameras_.all())));
  watch_.probe(ring_.written_places(), listening_for());
  if (std::exchange(ring_was_lost_, ring_is_lost()) || !ring_is_lost()) return;
  reader_.forget_failures();  // the scrub goes through all again
  for (const StoredCamera& camera : cameras_.all()) tell_forgotten(camera, camera.saved);
}

void Store::review_cameras(MachineTime now) {
  const Duration elapsed = now - std::exchange(last_measured_, now);
  double load = 0;
  for (StoredCamera& camera : cameras_.all()) {
    const uint32_t spread = camera.demand.spread();
    camera.demand.update(elapsed, camera.watchers.size());
    if (camera.demand.spread() != spread) camera.tell_presence();
    load += camera.demand.bytes_per_second();
    if (cameras_.forget_if_unused(camera)) host_.count("spent_log_forgotten");
  }
  load_ = static_cast<uint64_t>(load);
}

Duration Store::listening_for() const {
  const MachineTime now = host_.now();
  return now - last_tick_ > kOwnPause ? Duration{} : now - listening_since_;
}

void Store::describe_itself(Notices& notices, const Advance& credit) const {
  notices.horizon = ring_.horizon();
  notices.ages_unsure_through = std::min(ages_unsure_through_, credit.until);
  notices.draining = draining_;
}

void Store::add_saved(StoredCamera& camera, Range entries) {
  logs_begun_ += camera.saved.empty() ? 1 : 0;
  camera.saved.add(entries);
}

void Store::note_found(StoredCamera& camera, Range entries, ClusterTime newest) {
  found_until_ = std::max(found_until_, newest);
  saved_until_ = std::max(saved_until_, newest);
  add_saved(camera, entries);
  camera.note_entry({entries.run, entries.end - 1}, newest);
}

void Store::on_found(uint32_t camera_id, Position first, std::span<const Held> entries) {
  StoredCamera& camera = cameras()[camera_id];
  note_found(camera, {first.run, first.index, first.index + entries.size()},
             std::ranges::max(entries, {}, &Held::time).time);
  camera.add_copies(first, entries);
}

// Any that were found damaged stay forgotten.
void Store::on_found_again(uint32_t camera_id, Position first, std::span<const Held> entries) {
  StoredCamera& camera = cameras()[camera_id];
  const Position limit{first.run, first.index + entries.size()};
  for (auto kept = camera.saved.first_from(first); kept && kept->start() < limit;
       kept = camera.saved.first_from(kept->limit()))
    camera.add_copies(kept->start(),
                      entries.subspan(kept->first - first.index, std::min(kept->end, limit.index) - kept->first));
}

void Store::on_found_shelved(const ChapterDigest& digest) {
  std::vector<uint32_t> ids;
  for (const auto& [name, passages] : digest.cameras) {
    StoredCamera& camera = cameras()[ids.emplace_back(id_of_found(name))];
    for (const Passage& passage : passages) note_found(camera, passage.entries, passage.newest);
  }
  chapters_.adopt(digest, ids);
}

Result<> Store::require_history() const {
  return ring_.recovered() ? Result<>() : failure("the node is still reading its disk");
}

void Store::on_committed(std::span<const PlacedWrite> writes, const Result<>& result) {
  if (!result) gate_.note_problem(fmt::format("the disk refuses writes: {}", result.error()));
  const auto camera_of = [this](const PlacedWrite& write) -> StoredCamera& { return cameras()[write.camera_id]; };
  in_staggered_steps(
      writes, [&](const PlacedWrite& write) { camera_of(write).prefetch_index(); },
      [&](const PlacedWrite& write) { camera_of(write).prefetch_index_ends(); },
      [&](const PlacedWrite& write) { camera_of(write).index.prefetch_near_end(write.position); },
      [&](const PlacedWrite& write) {
        tell_writer(write.writer, write.slot, write.position, result.has_value());
        --camera_of(write).pins;
        if (result) note_committed(camera_of(write), write);
      });
  for (const auto& [id, writer] : writers_) writer->on_commit();
}

void Store::note_committed(StoredCamera& camera, const PlacedWrite& write) {
  const Position position = write.position;
  add_saved(camera, Range::of(position));
  saved_until_ = std::max(saved_until_, write.held.time);
  retention_.note_saved(write.held.time);
  Held* held = camera.index.find(position);
  const bool was_evicted = held == nullptr;
  if (was_evicted) held = &camera.index.insert(position, write.held);
  held->offset = write.held.offset;
  held->recovered = false;
  reader_.forget_failures(camera, Range::of(position));
  held->payload_bytes = write.held.payload_bytes;
  if (was_evicted) camera.announce(position, *held, host_.now());
}

void Store::on_declined(std::span<const Ring::Write> writes) {
  for (const Ring::Write& write : writes) {
    --cameras()[write.camera_id].pins;
    tell_writer(write.writer, write.slot, write.entry.header.position(), false);
  }
}

void Store::on_overwriting(std::span<const Ring::Stretch> stretches, uint64_t segment) {
  walk_stretches(cameras(), stretches, [&](StoredCamera& camera, const Ring::Stretch& stretch) {
    note_overwriting(camera, stretch.entries, segment);
  });
}

void Store::note_overwriting(StoredCamera& camera, Range entries, uint64_t segment) {
  camera.forget_copies_in(segment, entries);
  camera.overwritten_before = std::max(camera.overwritten_before, entries.limit());
  reader_.forget_failures(camera, entries);
  RangeSet gone;
  gone.add(entries);
  tell_forgotten(camera, gone.without(camera.saved));
  if (!camera.saved.empty()) camera.dropped.remove_before({camera.saved.ranges().front().run, 0});
}

Holdings Store::holdings(const std::vector<std::string>& cameras) {
  Holdings holdings{.horizon = ring_.horizon(),
                    .saved_until = saved_until_,
                    .ring = is_checked() ? RingState::checked : RingState::unchecked,
                    .read_ago = std::max<Duration>(host_.now() - watch_.last_read(), 1ns),
                    .caught_up = caught_up_,
                    .can_grow = ring_.can_grow(),
                    .has_room_for_held = ring_.has_room_for_held()};
  if (ring_is_lost()) holdings.ring = watch_.file_is_gone() ? RingState::gone : RingState::unreadable;
  for (const std::string& name : cameras) {
    const StoredCamera* camera = ring_is_lost() ? nullptr : find_camera(name);
    holdings.cameras.push_back({name, (camera != nullptr ? reader_.readable(*camera) : RangeSet()).ranges()});
  }
  return holdings;
}

StoreReport Store::report() const {
  StoreReport report;
  report.recovering = !ring_.recovered();
  report.saving = ring_.writable() && gate_.problem().empty();
  report.ring_loss = watch_.problem();
  report.ring_bytes = ring_.capacity();
  report.used_bytes = ring_.used();
  report.memory_bytes = memory_.bytes();
  report.received_bytes = memory_.received_bytes();
  report.sent_bytes = sent_bytes_;
  report.written_bytes = ring_.written();
  report.commit_time = ring_.commit_time();
  const CpuUse cpu = host_.cpu_use();
  std::tie(report.loop_time, report.cpu_time, report.cores) = std::tie(cpu.loop, cpu.all, cpu.cores);
  report.relief = overload_.relief();
  report.streams_left_out = overload_.streams_left_out();
  report.oldest = ring_.oldest();
  report.horizon = ring_.horizon();
  for (const StoredCamera& camera : cameras_.all())
    report.cameras += camera.last_time() && !is_off_air_log(camera.name) ? 1 : 0;
  return report;
}

}  // namespace framealign
