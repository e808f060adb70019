#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/core/camera_choice.h"
#include "base/core/lifetime.h"
#include "base/wire/ledger_messages.h"
#include "node/store/store.h"

namespace framealign {

// A store's answers to one query. Each tells only of the runs that have changed since the last.
class RunInventory {
 public:
  RunInventory(Store& store, const Identity& peer, ListRuns query);

  std::vector<Inventory> answer(uint64_t number, ClusterTime released_through);

 private:
  struct Told {
    std::optional<PinnedCamera> log;  // until the reader has been told that it holds nothing
    bool selected = false;            // the key may watch it, and the query takes it in
    ClusterTime from{};
    std::vector<Range> saved;
    Range sample;  // whose last entries have that mean size
    uint32_t usual_bytes = 0;
    Position withheld_from;             // it never goes back
    std::map<RunId, RunPlaces> starts;  // that no further entry can move, so that their chapters may be shelved again
  };

  void introduce_new_logs(Inventory& summary);
  bool forget_if_empty(uint32_t id);  // says whether it did
  static uint32_t usual_bytes(StoredCamera& camera, Told& told, const Range& last);
  void introduce(StoredCamera& camera, Told& told, Inventory& summary);
  Position first_too_young(const StoredCamera& camera);
  bool add_changes(StoredCamera& camera, Told& told, std::vector<RunHolding>& runs);  // false while it has to load
  std::optional<RunHolding> describe(StoredCamera& camera, Told& told, std::span<const Range> saved);
  // Each is empty while a chapter is being loaded.
  std::optional<RunPlaces> find_start(StoredCamera& camera, const RunHolding& run, ClusterTime from);
  std::optional<uint64_t> first_reaching(StoredCamera& camera, const RunHolding& run, ClusterTime time);
  void load(uint64_t segment);

  Store& store_;
  const Identity& peer_;
  ListRuns query_;
  ClusterTime released_through_{};
  CameraChoice choice_;
  std::map<std::string, ClusterTime> starts_;
  std::vector<Told> told_;          // by camera id
  std::vector<uint32_t> selected_;  // an answer costs nothing for the logs that the query leaves out
  std::vector<uint32_t> untold_;    // they had nothing on disk when the store had begun so many
  uint64_t logs_begun_ = 0;
  uint32_t last_looked_at_ = 0;  // of the rest
  std::vector<Range> spare_ranges_;
  std::set<uint64_t> loading_;
  Lifetime lifetime_;
};

}  // namespace framealign
