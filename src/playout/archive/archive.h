#pragma once

#include "base/wire/ledger_messages.h"
#include "playout/archive/index_reader.h"

namespace framealign {

// Finds and reads an archive's frames. Its calls block, and any thread may make them. An error is the store's.
// Damage is no error: it is named, and the archive no longer lists the entries that it cost.
class Archive {
 public:
  // What it held at one moment.
  struct Snapshot {
    archive::Context context;
    archive::Root root;
    ClusterTime oldest{};  // zero, as is `newest`, if it has no frames
    ClusterTime newest{};
  };

  static Result<std::shared_ptr<Archive>> open(std::shared_ptr<ObjectStore> store, archive::OnDamage on_damage);
  Archive(std::shared_ptr<ObjectStore> store, archive::OnDamage on_damage)
      : store_(std::move(store)), index_(*store_, std::move(on_damage)) {}

  Result<> refresh();                                // to see what has been added; by one thread at a time
  std::shared_ptr<const Snapshot> snapshot() const;  // this and edition() do not block
  uint64_t edition() const;                          // it rises whenever holding() may say something new

  // It withholds the entries from `young_from` on.
  Result<RunHolding> holding(const archive::IndexedRun& run, ClusterTime from, ClusterTime to,
                             ClusterTime young_from = ClusterTime::max());
  // Reads some entries from the front of `wanted`, and takes off it all that it has dealt with.
  Result<std::vector<Entry>> read_some(const std::string& camera, Range& wanted);
  Result<uint64_t> check();  // reads everything, and gives the number of entries that damage has cost

 private:
  struct Located {
    uint64_t index = 0;
    archive::Strip::Item item;
    archive::Part pack;
    uint64_t offset = 0;

    size_t bytes() const { return archive::kEntryHeadBytes + item.payload_bytes; }
  };

  Result<> locate(const archive::IndexedRun& run, Range entries, std::vector<Located>& found);
  Result<> locate_in(archive::Part part, const RunKey& run, Range entries, std::vector<Located>& found);
  Result<uint64_t> first_reaching(const archive::IndexedRun& run, uint64_t least_index, ClusterTime time);
  Result<> find_lead_in(const archive::IndexedRun& run, RunHolding& holding);
  Result<std::vector<SavedSpan>> undamaged_spans(const archive::IndexedRun& run, uint64_t end);
  Result<std::vector<Entry>> read_neighbours(const RunKey& run, std::span<const Located> places);
  RangeSet damaged_in(const RunKey& run) const;
  void note_damaged(const RunKey& run, const RangeSet& entries, const std::string& object, std::string_view why);

  std::shared_ptr<ObjectStore> store_;
  archive::IndexReader index_;
  std::vector<std::byte> start_of_root_;  // as of the snapshot
  mutable std::mutex mutex_;              // for what follows
  std::shared_ptr<const Snapshot> snapshot_;
  std::map<RunKey, RangeSet> damaged_;
  uint64_t edition_ = 0;
};

}  // namespace framealign
