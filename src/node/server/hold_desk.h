#pragma once

#include <functional>
#include <map>
#include <set>

#include "node/catalog/node_catalog.h"
#include "node/server/marked_holds.h"
#include "node/server/misdated_runs.h"

namespace framealign {

// Has a node's store honour the holds in its catalog, and knows which of their authors are connected.
class HoldDesk : private NodeCatalog::Watcher {
 public:
  // A gateway's clients have as many again, so that they cannot crowd out its recordings, nor one of them the others.
  static constexpr size_t kMostOpenForAKey = 1024;
  static constexpr size_t kMostOpenForAClient = kMostOpenForAKey * 3 / 4;
  // Beyond these, an ended hold that `finish` would pass is cut down to a released one, and those are then forgotten.
  static constexpr size_t kMostEnded = 1024;
  static constexpr size_t kMostEndedBytes = size_t{4} << 20;
  using Clock = std::function<ClusterTime()>;  // zero if the node has no cluster time

  struct Author {
    virtual ~Author() = default;
    virtual bool is_heard() const = 0;
    virtual void probe() = 0;
    virtual bool has_passed_its_probe() const = 0;  // the last one
  };

  HoldDesk(NodeCatalog& catalog, Retention& retention, const View& view, Clock clock);
  HoldDesk(const HoldDesk&) = delete;
  HoldDesk& operator=(const HoldDesk&) = delete;
  ~HoldDesk() override { catalog_.remove_watcher(*this); }

  Result<> take(Hold hold, const Identity& sender);
  HoldAnswer answer(HoldId id, const Identity& asker, bool is_its_author = false) const;
  void add_what_it_lacks(HoldAnswer& answer);  // for a question `in_full`
  Duration time_left_for(HoldId id) const { return retention_.time_left_for(id); }
  std::vector<HoldStanding> standings() const;
  NodeCatalog& catalog() const { return catalog_; }

  uint64_t last_author_of(HoldId id) const { return known_.contains(id) ? known_.at(id).terms.author : 0; }
  std::vector<Author*> authors_of(HoldId id) const;  // that are connected
  void note_author_came(HoldId id, Author* author) { authors_.emplace(id, author); }
  void note_author_went(HoldId id, Author* author);
  void note_author_died(HoldId id, uint64_t version, bool is_certain);  // after it had spoken that one
  void note_client_hung_up(HoldId id, uint64_t session, const Identity& gateway);

 private:
  struct Known {
    Hold terms;  // without its progress
    size_t bytes = 0;
    bool is_unsettled = false;  // it has ended, and was found to lack something
  };

  void on_record(RecordKey key, NodeCatalog::From from) override;
  void on_watermark(SourceId /*source*/, NodeCatalog::From /*from*/) override {}
  void flush() override;
  bool needs(SourceId closed) override;
  bool may_take_over(HoldId id, const Identity& author) const;
  Result<> check_share(const Hold& hold, size_t bytes) const;
  bool is_settled(HoldId id);
  void release_reminders();
  void set_aside_if_ended(const Hold& next);
  void release_settled();
  void release_folderless();
  void release(const Hold& hold);
  void forget_released();

  NodeCatalog& catalog_;
  Retention& retention_;
  Clock clock_;
  MisdatedRuns misdated_;
  MarkedHolds marked_{catalog_, retention_, misdated_};
  std::map<HoldId, Known> known_;
  std::set<std::pair<HoldId, HoldId>> reminders_;  // a hold, and an open one that `reminds_of` it
  std::set<HoldId> folderless_;
  HoldId last_folderless_ = 0;  // that was judged
  std::multimap<HoldId, Author*> authors_;
  std::map<SourceId, ClusterTime> needed_until_;  // when each is worth judging again
  bool has_newly_ended_ = false;
};

}  // namespace framealign
