#pragma once

#include "base/wire/catalog.h"
#include "cluster/links/node_link.h"
#include "show/rig.h"

namespace framealign::rig {

// Follows one node's catalog.
class CatalogWatch : public NodeLink {
 public:
  CatalogWatch(Rig& rig, size_t node)
      : NodeLink(rig.world.add_computer(fmt::format("watch-of-{}-at-{}", node, to_ns(rig.world.now()))).start_process(),
                 rig.seats[node].computer->address(), Hello{.name = "watch"}),
        upkeep_(host(), 200ms, [this] { maintain(host().now()); }) {}

  Catalog catalog;
  std::vector<RecordVersion> kept;

 private:
  void on_up() override {
    send(FollowCatalog{.kinds = {RecordKind::manifest, RecordKind::source_closure}, .known = catalog.versions()});
  }

  Result<> handle(Message& message) override {
    return wire::dispatch<CatalogNews, CatalogKept>(message, [this]<class T>(const T& body) {
      if constexpr (std::is_same_v<T, CatalogNews>) {
        invariant(catalog.merge(body, host().now()).has_value());
      } else {
        kept.insert(kept.end(), body.records.begin(), body.records.end());
      }
      return Result<>();
    });
  }

  Ticker upkeep_;
};

}  // namespace framealign::rig
