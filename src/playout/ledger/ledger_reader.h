#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/reports.h"
#include "playout/ledger/listing.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

struct LedgerOptions {
  std::string name = "reader";
  std::vector<Address> nodes;  // any of them leads to the rest
  bool replay = false;         // its fetches give way to recorders' as well as to live frames
  ClockOptions clock{.coarse = true};
  uint64_t instance = 0;                 // by which status knows its reports; a random one by default
  std::vector<RecordKind> also_follows;  // of the catalog, beside what a listing needs
};

// Says what the cluster has, and fetches it by position. It decides nothing from silence, and gives nothing up.
// Callbacks come from the host's loop, never from inside a call, and must not destroy the reader.
class LedgerReader {
 public:
  using Fetched = std::function<void(std::vector<Entry>)>;
  using FetchedSome = std::function<void(std::vector<Entry>, bool is_last)>;

  // `on_change` follows each change of the listing, the view or the problem.
  static Result<std::unique_ptr<LedgerReader>> open(Host& host, LedgerOptions options, std::function<void()> on_change);
  virtual ~LedgerReader() = default;

  // Replaces the query. The listing is not ready until the nodes have answered it, and then follows the show.
  virtual void list(LedgerQuery query) = 0;
  virtual const Listing& listing() const = 0;
  // The caller has all of this run, so the listing may leave it out until the next query.
  virtual void drop(const RunKey& /*run*/) {}

  // `done` is called once, with intact entries in decode order. It lacks those that no node that answers could give,
  // and the listing then no longer calls them held. Earlier fetches go first. The entries gather in memory, so ask
  // for a few megabytes in each, and keep some tens of megabytes open to fill a fast link.
  virtual void fetch(const std::string& camera, Range entries, Fetched done) = 0;
  // The same for one who needs all cameras at once. The oldest entries of all such fetches come first, and are handed
  // over as they do, so a slow link makes the reader slow, and never stops it.
  virtual void fetch_in_step(const std::string& camera, Range entries, FetchedSome take);

  virtual const Catalog& catalog() const;
  // It takes a node's key. Each member is told now, and again whenever its link opens.
  virtual void publish(const CatalogRecord& /*record*/) {}

  virtual void set_replay(bool replay) = 0;
  // A replay that has yet to show anything fetches as a recorder does, and so passes those that are far ahead.
  virtual void set_starting(bool /*is_starting*/) {}
  virtual void report(const OutputReport& report) = 0;    // to status
  virtual void add_paths_to(OutputReport& /*report*/) {}  // how its links have fared since the last call

  virtual std::optional<ClockReading> now() const = 0;
  // For whoever puts frames in order across jumps of the time. See ClusterClock.
  virtual std::optional<Skip> measure_skip() const { return {}; }
  virtual void note_used(uint32_t /*era*/, ClusterTime /*time*/) {}
  virtual const View& view() const = 0;
  virtual uint64_t cluster() const = 0;  // 0 while no node answers
  // Whether the cluster is that one, or has adopted its history. Empty until enough nodes have answered.
  virtual std::optional<bool> continues(uint64_t cluster) const = 0;
  virtual std::string problem() const = 0;  // empty, or why no node can be used, such as a refused key
};

}  // namespace framealign
