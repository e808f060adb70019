#pragma once

#include <map>
#include <set>

#include "node/catalog/node_catalog.h"

namespace framealign {

// The catalog's side of one link to a node: takes what an author publishes, and feeds a follower.
// A key sees and lists only the cameras that it is for.
class CatalogPort : private NodeCatalog::Watcher {
 public:
  CatalogPort(NodeCatalog& catalog, Link& link) : catalog_(catalog), link_(link) {}
  CatalogPort(const CatalogPort&) = delete;
  CatalogPort& operator=(const CatalogPort&) = delete;
  ~CatalogPort() override;

  static bool handles(const Message& message);
  Result<> on_message(const Message& message);
  NodeCatalog& catalog() const { return catalog_; }

 private:
  void on_record(RecordKey key, NodeCatalog::From from) override;
  void on_watermark(SourceId source, NodeCatalog::From from) override;
  void flush() override;

  Result<> handle(CatalogNews& news);
  Result<> handle(const FollowCatalog& request);
  Result<> handle(HoldReminders& reminders);
  Result<> take(CatalogRecord& record);
  Result<> take(const Watermark& watermark);
  bool is_told(RecordKind kind, NodeCatalog::From from) const;
  bool may_see(const std::string& camera) const;
  CatalogRecord visible_part_of(const CatalogRecord& record) const;
  void begin_answer(const FollowCatalog& request);
  CatalogNews take_some_news();
  void send_news();
  void confirm_records();

  NodeCatalog& catalog_;
  Link& link_;
  bool follows_as_node_ = false;
  bool has_answered_ = false;
  bool is_watching_ = false;
  SourceId source_ = 0;                        // that publishes on this link
  std::map<RecordKey, uint64_t> unconfirmed_;  // the versions that it published, and that are not yet on the disk
  std::vector<RecordKind> kinds_;              // that are followed
  std::optional<FollowCatalog> request_;       // until the node has read its file
  uint64_t unanswered_ = 0;
  uint64_t hold_terms_told_ = 0;  // their edition
  std::set<RecordKey> owed_records_;
  std::set<SourceId> owed_watermarks_;
};

}  // namespace framealign
