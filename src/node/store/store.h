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
#include "node/store/index/chapters.h"
#include "node/store/index/frame_memory.h"
#include "node/store/live_store.h"
#include "node/store/ring/retention.h"
#include "node/store/ring/ring.h"
#include "node/store/ring/write_gate.h"

namespace framealign {

// Holds entries in memory for live outputs and in the ring for history. It says only what it has.
class Store : public LiveStore, private Ring::Observer {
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

  Store(Host& host, Disk& disk, size_t memory_bytes, std::function<void(Result<>)> on_recovered, RingOwner owner = {});

  uint64_t add_writer(Writer& writer);
  // How often it answers an agent that is in no hurry, and reads one whose frames nobody waits for.
  Duration intake_interval() const;
  void remove_writer(uint64_t id) { writers_.erase(id); }
  void note_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot);
  void forget_sender(const StoredCamera& camera, uint64_t writer, uint32_t slot);
  // `age`: of the entry's bundle, now. Whoever brings many entries reads the clock once, and gives `now`.
  void put(StoredCamera& camera, Entry entry, bool live, uint64_t writer, uint32_t slot, Duration age = {},
           std::optional<MachineTime> now = {});
  // From a repairing store, with the age at which that one got it.
  void put_copy(StoredCamera& camera, Entry entry, uint64_t writer, uint32_t slot, ArrivalAge age = kNoAge,
                std::optional<MachineTime> now = {});
  // In memory only.
  void hold(StoredCamera& camera, Entry entry, bool live, Duration age, std::optional<MachineTime> now = {}) {
    memory_.hold(camera, std::move(entry), live, age, now ? *now : host_.now());
  }
  void read(std::vector<Wanted> wanted, RecordReader::Done done) override {
    reader_.read(std::move(wanted), std::move(done));
  }
  Holdings holdings(const std::vector<std::string>& cameras);
  uint64_t logs_begun() const { return logs_begun_; }  // rises whenever a log with nothing on disk gets an entry there
  Chapters& chapters() { return chapters_; }
  Retention& retention() { return retention_; }
  const Retention& retention() const { return retention_; }

  void begin_draining() { draining_ = true; }
  bool draining() const { return draining_; }
  const WriteGate& gate() const { return gate_; }
  const DiskWatch& disk() const { return watch_; }
  void when_readable(std::function<void()> retry) { watch_.when_readable(std::move(retry)); }
  // Its file is gone, or its disk has failed. It still serves what it can read, but none of that counts as a copy.
  bool ring_is_lost() const { return !watch_.problem().empty(); }
  // All that it lists has been written or read back since it started, and since its disk last failed.
  bool is_checked() const { return checked_after_ == watch_.outages(); }
  void note_checked() { checked_after_ = watch_.outages(); }
  bool found_damage() const { return reader_.found_damage() || ring_.has_gaps(); }
  ClusterTime found_until() const { return found_until_; }  // the newest frame that was on disk when it started
  // It takes frames, and sends them live, before it has read its ring. Whoever would count on what it lacks must wait.
  Result<> require_history() const;
  // Until then, a frame that it lacks may be one that it has lost.
  bool caught_up() const { return caught_up_; }
  void note_caught_up() { caught_up_ = true; }
  // Readers need wait only for this. Catching up takes repair too, which their own holds may leave no room for.
  bool has_all_it_had() const { return caught_up_ || has_lost_nothing_; }
  void note_lost_nothing(bool is_so) { has_lost_nothing_ = is_so; }
  Duration listening_for() const override;
  void describe_itself(Notices& notices, const Advance& credit) const override;
  void note_ages_unsure_through(ClusterTime time) { ages_unsure_through_ = time; }  // as in Notices
  uint64_t ring_limit() const { return disk_.size_limit(); }
  void note_skips(std::span<const Skip> skips) { ring_.note_skips(skips); }
  void note_horizon(ClusterTime horizon) { ring_.note_horizon(horizon); }
  void refuse_when_full() { ring_.refuse_when_full(); }
  const Ring& ring() const { return ring_; }
  StoreReport report() const;

 private:
  struct Duplicate {
    StoredCamera* camera = nullptr;
    Entry entry;
    uint64_t writer = 0;
    uint32_t slot = 0;
  };

  uint32_t id_of_found(const std::string& camera) override { return cameras_.open_found(camera).id; }
  void on_found(uint32_t camera_id, Position first, std::span<const Held> entries) override;
  void on_found_again(uint32_t camera_id, Position first, std::span<const Held> entries) override;
  void on_found_shelved(const ChapterDigest& digest) override;
  void on_new_segment(uint64_t segment) override { chapters_.note_new_segment(segment); }
  void on_writable() override { listening_since_ = host_.now(); }
  void on_recovered(Result<> result) override { on_recovered_(std::move(result)); }
  void on_committed(std::span<const PlacedWrite> writes, const Result<>& result) override;
  void on_declined(std::span<const Ring::Write> writes) override;
  void on_overwriting(std::span<const Ring::Stretch> stretches, uint64_t segment) override;
  bool may_be_lacked(const Ring::Write& copy) override {
    return retention_.may_lack(cameras()[copy.camera_id], copy.entry.header);
  }
  bool is_lacked(const Ring::Segment& segment) override { return retention_.lacks_any_of(segment); }
  void on_overwriting_lacked(const Ring::Segment& segment) override { retention_.note_overwriting(segment); }

  void add_saved(StoredCamera& camera, Range entries);
  void note_found(StoredCamera& camera, Range entries, ClusterTime newest);
  void save(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot,
            MachineTime now);
  void write(StoredCamera& camera, const Entry& entry, Ring::Origin origin, uint64_t writer, uint32_t slot,
             MachineTime now);
  void confirm_duplicates();
  void note_committed(StoredCamera& camera, const PlacedWrite& write);
  void note_overwriting(StoredCamera& camera, Range entries, uint64_t segment);
  void tick();
  void review_cameras(MachineTime now);
  void tell_forgotten(const StoredCamera& camera, const RangeSet& entries);
  void tell_writer(uint64_t writer, uint32_t slot, Position position, bool saved);

  Host& host_;
  Disk& disk_;
  std::function<void(Result<>)> on_recovered_;
  std::map<uint64_t, Writer*> writers_;
  uint64_t last_writer_ = 0;
  std::unordered_map<uint32_t, std::set<std::pair<uint64_t, uint32_t>>> senders_;  // by camera id: writer and slot
  FrameMemory memory_;
  std::vector<Duplicate> duplicates_;  // of copies from before the start, which have yet to be read back
  uint64_t duplicate_bytes_ = 0;       // with those that are being read
  bool draining_ = false;
  ClusterTime ages_unsure_through_{};
  bool caught_up_ = false;
  bool has_lost_nothing_ = false;
  bool ring_was_lost_ = false;
  std::optional<uint64_t> checked_after_;  // so many outages of the disk
  uint64_t logs_begun_ = 0;
  ClusterTime saved_until_{};
  ClusterTime found_until_{};
  MachineTime last_tick_;
  MachineTime last_measured_;
  MachineTime listening_since_;
  DiskWatch watch_{host_, disk_};
  Ring ring_;
  WriteGate gate_;
  Chapters chapters_{host_, ring_, cameras_.all()};
  RecordReader reader_{host_, disk_, watch_, ring_, chapters_, std::bind_front(&Store::tell_forgotten, this)};
  Retention retention_{ring_, chapters_, cameras_.all()};
  std::unique_ptr<Timer> tick_timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
