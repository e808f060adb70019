#pragma once

#include <set>

#include "node/catalog/node_catalog.h"
#include "node/server/misdated_runs.h"

namespace framealign {

// Has a store keep the frames of operators' marks. Each node works out these holds itself, so they are in no catalog.
class MarkedHolds {
 public:
  MarkedHolds(NodeCatalog& catalog, Retention& retention, MisdatedRuns& misdated)
      : catalog_(catalog), retention_(retention), misdated_(misdated) {}

  void note_change() { has_changed_ = true; }
  void flush();
  // To those who read the status, all marks are one hold.
  static void join_standings(std::vector<HoldStanding>& standings);

 private:
  NodeCatalog& catalog_;
  Retention& retention_;
  MisdatedRuns& misdated_;
  std::set<HoldId> followed_;
  bool has_changed_ = false;
};

}  // namespace framealign
