#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire/manifest.h"

namespace framealign {

// No timer closes a source. A successor or an operator may, until the source itself says that it has outlived that.
enum class SourceState : uint8_t { open, said_goodbye, succeeded, closed_by_operator };

struct KnownSource {
  Manifest manifest;
  Watermark watermark;                  // the latest; its number is 0 if there is none
  std::optional<MachineTime> heard_at;  // when it sent that
};

uint64_t machine_id_of(std::string_view name);  // never 0

// All that is known of one run, from its source and from any successor that found it in the spool.
struct RunStanding {
  ManifestRun listed;     // a successor's word replaces its predecessor's, unless that had saved it all
  SourceId source = 0;    // who is to save the rest, or else whose word that is
  uint64_t entries = 0;   // at least this many exist, or did
  bool may_grow = false;  // others may follow, which `entries` does not count
  RangeSet to_come;       // of those that it counts, the ones that an open source may have yet to save
  // Usually one. A successor may save the rest of a run off air.
  std::vector<std::string> logs;
  uint64_t machine = 0;   // a hash of the name of the source's; never 0
  bool is_still = false;  // as in RunProgress

  // Whether no more of it will reach a store. If it was cut short, stores may hold more than `entries`.
  bool is_final() const { return !may_grow && to_come.empty(); }
};

// What one process knows of the records, from whichever nodes. The order in which it is told makes no difference.
class Catalog {
 public:
  Catalog() = default;
  Catalog(const Catalog&) = delete;
  Catalog& operator=(const Catalog&) = delete;
  Catalog(Catalog&&) = default;
  Catalog& operator=(Catalog&&) = default;
  ~Catalog() = default;

  // Each says whether that was news. A malformed one is an error, and changes nothing.
  Result<bool> merge(const CatalogRecord& record);
  Result<bool> merge(const Watermark& watermark, MachineTime now);  // no news without its manifest
  Result<bool> merge(const CatalogNews& news, MachineTime now);     // goes on past a malformed part
  void forget(RecordKey key);

  const std::map<RecordKey, CatalogRecord>& records() const { return records_; }
  std::vector<const CatalogRecord*> records_of(RecordKind kind) const;
  uint64_t version_of(RecordKey key) const;  // 0 if it has none
  std::vector<RecordVersion> versions() const;
  // Counts the changes to records, for whoever keeps something that is worked out from them.
  uint64_t revision() const { return revision_; }

  const std::map<SourceId, KnownSource>& sources() const { return sources_; }
  SourceState state_of(SourceId source) const;
  bool is_open(SourceId source) const { return state_of(source) == SourceState::open; }
  // The successors and closures that call it closed, and that it has not outlived.
  std::vector<uint64_t> claims_to_close(SourceId source) const;
  // Those that do close it. A successor does not, if the source has said more than that one's copy of its spool knows.
  std::vector<uint64_t> closers_of(SourceId source) const;
  // No frame of that source that was captured before this is missing from runs(). The greatest time once it is closed.
  ClusterTime through(SourceId source) const;
  // Since the source's latest watermark, or the most possible if none has come.
  Duration silence(SourceId source, MachineTime now) const;
  // For people, and for whoever must choose whom to wait for. It decides nothing about what exists.
  bool is_heard(SourceId source, MachineTime now) const { return silence(source, now) <= 3 * Watermark::kInterval; }
  // The source that has said that it has this one's spool, and that was the last to do so.
  std::optional<SourceId> successor_of(SourceId source) const;

  using CameraFilter = std::function<bool(const std::string& camera)>;
  // By camera, and then by run id. Its cost grows with the cameras and with the runs that it returns.
  std::vector<RunStanding> runs(const CameraFilter& wanted) const;
  std::vector<RunStanding> runs_of(const std::string& camera) const;
  std::optional<RunStanding> run(const std::string& camera, RunId run) const;

 private:
  struct Listing {
    const KnownSource* source = nullptr;
    const ManifestRun* run = nullptr;

    bool gives_way_to(const Listing& other) const;
    bool knows_more_than(const Listing& other) const;
  };
  using ListingsByRun = std::map<RunId, std::vector<Listing>>;

  void index(const KnownSource& source);
  void unindex(const KnownSource& source);
  void cut_short(RunStanding& standing) const;
  RunStanding standing_of(const std::vector<Listing>& listings) const;

  std::map<RecordKey, CatalogRecord> records_;
  uint64_t revision_ = 0;
  std::map<SourceId, KnownSource> sources_;
  std::map<std::string, ListingsByRun> listings_;    // by camera; they point into `sources_`
  std::map<SourceId, std::set<SourceId>> heirs_;     // those that list it as a predecessor
  std::map<SourceId, std::set<uint64_t>> closures_;  // by operators
};

}  // namespace framealign
