#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/wire/hold.h"
#include "node/catalog/node_catalog.h"
#include "node/store/ring/retention.h"
#include "time/clock/era_map.h"

namespace framealign {

// Has a node's store honour the holds in its catalog, and knows which of their authors are connected.
class HoldDesk : private NodeCatalog::Watcher {
 public:
  static constexpr size_t kMostOpenForAKey = 1024;
  static constexpr size_t kMostEnded = 1024;   // the others are forgotten, released ones first
  using Clock = std::function<ClusterTime()>;  // zero if the node has no cluster time

  HoldDesk(NodeCatalog& catalog, Retention& retention, const View& view, Clock clock);
  HoldDesk(const HoldDesk&) = delete;
  HoldDesk& operator=(const HoldDesk&) = delete;
  ~HoldDesk() override { catalog_.remove_watcher(*this); }

  Result<> take(Hold hold, const Identity& sender);
  HoldAnswer answer(HoldId id, const Identity& asker) const;
  Duration time_left_for(HoldId id) const { return retention_.time_left_for(id); }
  std::vector<HoldStanding> standings() const;
  NodeCatalog& catalog() const { return catalog_; }

  void note_author_came(HoldId id) { authors_.insert(id); }
  void note_author_went(HoldId id) { authors_.erase(authors_.find(id)); }
  void note_author_died(HoldId id, uint64_t version);  // after it had spoken that one

 private:
  void on_record(RecordKey key, NodeCatalog::From from) override;
  void on_watermark(SourceId /*source*/, NodeCatalog::From /*from*/) override {}
  void flush() override;
  void keep_misdated_runs();
  bool may_take_over(HoldId id, const Identity& author) const;

  NodeCatalog& catalog_;
  Retention& retention_;
  const View& view_;
  Clock clock_;
  EraMap eras_;
  std::map<HoldId, Hold> open_;                           // and any others that are honoured
  std::map<HoldId, std::pair<bool, ClusterTime>> ended_;  // the lowest is forgotten first
  std::multiset<HoldId> authors_;
  bool has_changed_ = false;
  bool must_date_runs_ = false;
};

}  // namespace framealign
