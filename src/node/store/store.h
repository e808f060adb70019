#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>

#include "base/core/lifetime.h"
#include "base/wire/reports.h"
#include "node/sending/send_scheduler.h"
#include "node/store/index/chapters.h"
#include "node/store/index/stored_camera.h"
#include "node/store/ring/retention.h"
#include "node/store/ring/ring.h"
#include "node/store/ring/saving_line.h"
#include "node/store/trailing_readers.h"

namespace framealign {

// Holds entries in memory for live outputs and in the ring for history. It says only what it has.
class Store : private Ring::Observer {
 public:
  static constexpr Duration kCommitInterval = 20ms;  // it commits at multiples of this

  // Whoever sends entries to be saved.
  struct Writer {
    virtual ~Writer() = default;
    virtual void on_outcome(uint32_t slot, Position position, bool saved) = 0;
    virtual void on_forgotten(uint32_t /*slot*/, Range /*entries*/) {}  // of a camera that it is a sender of
    virtual void on_commit() = 0;
    virtual void on_tick(MachineTime now) = 0;
  };
  struct Wanted {
    StoredCamera* camera = nullptr;
    Position position;
  };
  // Only a reader of many cameras is ever refused one that is unknown.
  enum class Use : uint8_t { reading, reading_many, writing };
  using ReadDone = std::function<void(std::vector<std::optional<Entry>>)>;

  Store(Host& host, Disk& disk, size_t memory_bytes, std::function<void(Result<>)> on_recovered, RingOwner owner = {});

  // Fails for a bad name, or past the limit. A camera stays in place once it is opened for writing, or while watched.
  Result<StoredCamera*> open_camera(const std::string& name, Use use);
  void forget_if_unused(StoredCamera& camera);
  StoredCamera* find_camera(const std::string& name);
  std::deque<StoredCamera>& cameras() { return cameras_; }

  uint64_t add_writer(Writer& writer);
  Duration intake_interval() const;  // how often it reads an agent whose frames nobody waits for
  void remove_writer(uint64_t id) { writers_.erase(id); }
  void note_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot);
  void forget_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot);
  // `age`: of the entry's bundle, now.
  void put(StoredCamera& camera, Entry entry, bool live, uint64_t writer, uint32_t slot, Duration age = {});
  // From a repairing store, with the age at which that one got it.
  void put_copy(StoredCamera& camera, Entry entry, uint64_t writer, uint32_t slot, ArrivalAge age = kNoAge);
  void hold(StoredCamera& camera, Entry entry, bool live, Duration age);  // in memory only
  // Reads saved entries from disk. One that is damaged is forgotten, so that repair replaces it.
  void read(std::vector<Wanted> wanted, ReadDone done);
  Holdings holdings(const std::vector<std::string>& cameras);
  Chapters& chapters() { return chapters_; }
  Retention& retention() { return retention_; }
  const Retention& retention() const { return retention_; }
  TrailingReaders& trailing_readers() { return trailing_readers_; }

  void begin_draining() { draining_ = true; }
  bool draining() const { return draining_; }
  bool saving() const { return saving_; }
  bool disk_has_room_for_repair() const;  // so that repair never pushes live frames' commits into a backlog
  bool disk_has_room_for_backlog() const;
  std::optional<ClusterTime> saves_until() const { return line_.until(); }  // set while the disk is behind the show
  // Unless zero: frames up to here are older than the history, and had better stay in their spools for now.
  ClusterTime saves_after() const { return ring_.old_backlog_must_wait() ? ring_.end_of_old() : ClusterTime{}; }
  const std::string& disk_problem() const { return disk_problem_; }
  const DiskWatch& disk() const { return watch_; }
  void when_readable(std::function<void()> retry) { watch_.when_readable(std::move(retry)); }
  // Its file is gone, or its disk has failed. It still serves what it can read, but none of that counts as a copy.
  bool ring_is_lost() const { return !watch_.problem().empty(); }
  // All that it lists has been written or read back since it started, and since its disk last failed.
  bool is_checked() const { return checked_after_ == watch_.outages(); }
  void note_checked() { checked_after_ = watch_.outages(); }
  bool found_damage() const { return found_damage_ || ring_.has_gaps() || !unreadable_.empty(); }
  ClusterTime found_until() const { return found_until_; }  // the newest frame that was on disk when it started
  // It takes frames, and sends them live, before it has read its ring. Whoever would count on what it lacks must wait.
  Result<> require_history() const;
  // Until then, a frame that it lacks may be one that it has lost.
  bool caught_up() const { return caught_up_; }
  void note_caught_up() { caught_up_ = true; }
  Duration listening_for() const;
  uint64_t ring_limit() const { return disk_.size_limit(); }
  void note_skips(std::span<const Skip> skips) { ring_.note_skips(skips); }
  void note_horizon(ClusterTime horizon) { ring_.note_horizon(horizon); }
  const Ring& ring() const { return ring_; }
  uint64_t load() const { return load_; }  // bytes a second that live outputs have it send
  void note_sent(size_t bytes) { sent_bytes_ += bytes; }
  SendScheduler& scheduler() { return scheduler_; }
  StoreReport report() const;

 private:
  struct InMemory {
    Entry entry;
    StoredCamera* camera = nullptr;
    MachineTime arrived;
  };

  struct Duplicate {
    StoredCamera* camera = nullptr;
    Entry entry;
    uint64_t writer = 0;
    uint32_t slot = 0;
  };

  uint32_t id_of_found(const std::string& camera) override;
  void on_found(uint32_t camera_id, Position first, std::span<const Held> entries) override;
  void on_found_again(uint32_t camera_id, Position first, std::span<const Held> entries) override;
  void on_found_shelved(const ChapterDigest& digest) override;
  void on_new_segment(uint64_t segment) override { chapters_.note_new_segment(segment); }
  void on_writable() override { listening_since_ = host_.now(); }
  void on_recovered(Result<> result) override { on_recovered_(std::move(result)); }
  void on_committed(std::span<const Ring::Write> writes, const Result<>& result) override;
  void on_declined(std::span<const Ring::Write> writes) override;
  void on_overwriting(uint32_t camera_id, Range entries, uint64_t segment) override;
  bool is_lacked(const Ring::Segment& segment) override { return retention_.lacks_any_of(segment); }

  void note_found(StoredCamera& camera, Range entries, ClusterTime newest);
  StoredCamera& add_camera(const std::string& name);
  void note_written(StoredCamera& camera);
  void save(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot);
  void write(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot);
  void confirm_duplicates();
  bool admit(const Entry& entry, Ring::Origin origin);
  void review_disk(MachineTime now, Duration elapsed);
  void read_again(const std::vector<Wanted>& wanted, const std::vector<size_t>& places,
                  std::vector<std::optional<Entry>> entries, const ReadDone& done);
  void tick();
  void measure_demand(MachineTime now);
  void evict_before(MachineTime time, std::deque<InMemory>& queue);
  void evict_oldest(std::deque<InMemory>& queue);
  bool turn_to_another_copy(const Wanted& wanted, uint64_t offset, bool was_read);
  bool may_be_read_later(const StoredCamera& camera, Position position, Held& held);
  void forget_damaged(StoredCamera& camera, Position position, Held& held);
  void tell_forgotten(const StoredCamera& camera, const RangeSet& entries);
  void note_disk_problem(std::string problem);
  void tell_writer(uint64_t writer, uint32_t slot, Position position, bool saved);

  Host& host_;
  Disk& disk_;
  size_t memory_limit_;
  std::function<void(Result<>)> on_recovered_;
  std::deque<StoredCamera> cameras_;
  std::unordered_map<std::string, StoredCamera*> by_name_;
  std::vector<uint32_t> free_ids_;
  size_t written_names_ = 0;
  std::map<uint64_t, Writer*> writers_;
  uint64_t last_writer_ = 0;
  std::unordered_map<uint32_t, std::set<std::pair<uint64_t, uint32_t>>> senders_;  // by camera id: writer and slot
  std::map<std::pair<uint32_t, Position>, MachineTime> unreadable_;  // by camera id and position: since when
  TrailingReaders trailing_readers_;
  std::deque<InMemory> live_;
  std::deque<InMemory> passing_;       // backlog and repair, kept only briefly
  std::vector<Duplicate> duplicates_;  // of copies from before the start, which have yet to be read back
  uint64_t duplicate_bytes_ = 0;       // with those that are being read
  size_t memory_bytes_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t load_ = 0;
  bool draining_ = false;
  bool saving_ = true;
  bool caught_up_ = false;
  bool ring_was_lost_ = false;
  bool found_damage_ = false;
  std::optional<uint64_t> checked_after_;  // so many outages of the disk
  ClusterTime saved_until_{};
  ClusterTime found_until_{};
  std::string disk_problem_;
  MachineTime last_disk_problem_;
  MachineTime last_tick_;
  MachineTime last_measured_;
  MachineTime listening_since_;
  SendScheduler scheduler_{host_};
  SavingLine line_;
  DiskWatch watch_{host_, disk_};
  Ring ring_;
  Chapters chapters_{host_, ring_, cameras_};
  Retention retention_{ring_, chapters_, cameras_};
  std::unique_ptr<Timer> tick_timer_;
  Lifetime lifetime_;
};

// An estimate for those that are on a shelf.
size_t size_on_disk(const std::vector<Store::Wanted>& entries);

}  // namespace framealign
