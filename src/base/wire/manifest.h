#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/wire/range_set.h"
#include "base/wire/session.h"

// What agents say exists, and how it travels. Each record has one author and a version, so the highest version wins,
// and an old copy is less useful but never false. `Catalog` applies the rules.
namespace framealign {

// A source is one process of an agent. Its id is random, and is never 0.
using SourceId = uint64_t;

// The time of day at one instant of a run's headers, so that a run can be dated when its era has been forgotten.
struct DayAnchor {
  static constexpr bool kNeverGrows = true;
  ClusterTime instant{};
  WallTime wall{};  // zero if it is not known
  FRAMEALIGN_FIELDS(instant, wall)
  bool operator==(const DayAnchor&) const = default;

  ClusterTime time_at(WallTime time_of_day) const { return instant + (time_of_day - wall); }
};

// A moment in terms that can be put into any era's time, by `EraMap`. One that is all zero says nothing.
struct Occasion {
  uint32_t era = 0;
  ClusterTime time{};  // on that era's line, which may be drawn back to before the era began
  WallTime day{};
  FRAMEALIGN_FIELDS(era, time, day)
  bool operator==(const Occasion&) const = default;

  bool well_formed() const { return plausible_time(time) && plausible_time(ClusterTime(day.time_since_epoch())); }
};

// A source's clock went from one era to another, whose time was this far ahead.
struct Jump {
  static constexpr Duration kLongest{int64_t{1} << 60};
  uint32_t from_era = 0;
  uint32_t to_era = 0;
  Duration length{};
  FRAMEALIGN_FIELDS(from_era, to_era, length)
  bool operator==(const Jump&) const = default;
};

// Entries whose times are guesses. A guess is the earliest that a frame can have been captured.
struct Guesses {
  ClusterTime from{};   // the first one's time
  ClusterTime until{};  // none was captured after this; zero while more may come
  Duration doubt{};     // nor later than this after its time
  FRAMEALIGN_FIELDS(from, until, doubt)
  bool operator==(const Guesses&) const = default;
};

// The entries of a run that have their times from one era.
struct RunEra {
  static constexpr size_t kMostGuesses = 8;

  uint32_t era = 0;
  DayAnchor first;
  ClusterTime latest{};          // none was captured after this; zero while more may come
  Duration doubt{};              // they may have been captured this much later than their headers say
  std::vector<Guesses> guesses;  // in order; the first may stand for several
  FRAMEALIGN_FIELDS(era, first, latest, doubt, wire::kMayEnd, guesses)
  bool operator==(const RunEra&) const = default;
};

struct ManifestRun {
  static constexpr uint64_t kOpen = UINT64_MAX;
  static constexpr size_t kMostDropped = 256;
  static constexpr size_t kMostEras = 16;

  std::string camera;
  RunId run = 0;
  bool on_air = true;  // otherwise live outputs never follow it, and it is not in the camera's log: see log_name()
  Position follows;    // the last frame of the run that this one goes on from without a break; run 0 if none
  // Each frame was captured between these. They are zero while the agent has no cluster time to say that in.
  ClusterTime earliest{};
  ClusterTime latest{};        // also zero while the run is open
  std::vector<RunEra> eras;    // the last kMostEras, in order
  uint64_t end = kOpen;        // how many entries it has, its `end` entry included
  bool cut_short = false;      // its source died, so it has no such entry, and stores may hold some beyond `end`
  bool saved = false;          // it has ended, and each entry has been acknowledged or dropped
  std::vector<Range> dropped;  // by the agent, so they will never come; the first kMostDropped ranges
  uint64_t spool = 0;          // that it began on, where a copy is another spool; 0 if that is not known
  FRAMEALIGN_FIELDS(camera, run, on_air, follows, earliest, latest, eras, end, cut_short, saved, dropped, wire::kMayEnd,
                    spool)
  bool operator==(const ManifestRun&) const = default;

  bool open() const { return end == kOpen; }
  bool may_overlap(ClusterTime from, ClusterTime to) const {
    return earliest <= to && (latest == ClusterTime{} || from <= latest);
  }
};

// The highest number that a source can have given a watermark, if it ended where its spool does.
struct LastWord {
  static constexpr uint64_t kUnknown = UINT64_MAX;  // it left no note
  static constexpr uint64_t kNoProof = 0;           // nor does anything else show that this is its spool and no copy
  SourceId source = 0;
  uint64_t watermark = 0;
  FRAMEALIGN_FIELDS(source, watermark)
  bool operator==(const LastWord&) const = default;
};

// Frames that an encoder or a pipe may still bring, from further back than a watermark allows for.
struct ExpectedFrames {
  std::string camera;
  ClusterTime from{};  // they are captured between these
  ClusterTime to{};
  ClusterTime lapses{};  // unless zero: its source stops, and only a successor that begins by then can get them
  FRAMEALIGN_FIELDS(camera, from, to, lapses)
  bool operator==(const ExpectedFrames&) const = default;
};

// Changes when a run begins, ends or is saved, and not as frames flow.
struct Manifest {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr size_t kMostSavedRuns = 1024;
  static constexpr size_t kMostJumps = 64;

  SourceId source = 0;
  uint64_t version = 0;  // from 1
  std::string machine;   // the agent's name, for people
  // The sources that had its spool before it, oldest first. It lists the runs of theirs that it finds there.
  std::vector<SourceId> predecessors;
  uint64_t generation = 0;           // how many there have been; old ones that the nodes know to be closed are left out
  bool predecessors_listed = false;  // it has listed all that they left, and answers for it, which closes them
  bool said_goodbye = false;         // all of its runs are saved, and it will begin no other
  std::vector<uint64_t> outlived;    // the successors and closures that it has heard call it closed, while it ran
  ClusterTime began{};               // no frame of a predecessor is later; zero while it has no cluster time
  ClusterTime unlisted_until{};      // saved runs that ended by then may have been left out, to bound its size
  std::vector<ManifestRun> runs;
  std::vector<Jump> jumps;                  // the last kMostJumps
  std::vector<std::string> may_begin{"*"};  // cameras, by its show file or else by its key
  // The patterns of its key. The node that takes the manifest from it fills them in, whatever it said.
  std::vector<std::string> key_cameras{"*"};
  // For predecessors whose spool it may have only a copy of. It does not close one that has said more than this.
  std::vector<LastWord> last_words;
  bool spool_unusable = false;  // it cannot read a spool that may hold frames
  uint64_t spool_secret = 0;    // by which a successor with another key proves itself; nodes tell it only to nodes
  std::vector<ExpectedFrames> expected;
  FRAMEALIGN_FIELDS(source, version, machine, predecessors, generation, predecessors_listed, said_goodbye, outlived,
                    began, unlisted_until, runs, jumps, may_begin, wire::kMayEnd, key_cameras, last_words,
                    spool_unusable, wire::kMayEnd, spool_secret, wire::kMayEnd, expected)
  bool operator==(const Manifest&) const = default;

  bool well_formed() const;
};

// How far a run that is not yet `saved` has come.
struct RunProgress {
  static constexpr size_t kMostUnsaved = 16;

  std::string camera;
  RunId run = 0;
  uint64_t entries = 0;        // so far
  std::vector<Range> unsaved;  // of those. The last range may also cover saved ones, to bound their number.
  bool is_still = false;       // its encoder says that it holds no frame, so the watermark is as sure as for no run
  FRAMEALIGN_FIELDS(camera, run, entries, unsaved, wire::kMayEnd, is_still)
  bool operator==(const RunProgress&) const = default;
};

// Nodes keep each source's latest.
struct Watermark {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr Duration kInterval = 1s;

  SourceId source = 0;
  uint64_t version = 0;  // of the manifest that it goes with
  uint64_t number = 0;   // counts the source's watermarks from 1
  // Each frame that was captured before this is counted in `progress`, or is in a saved run. Zero says nothing.
  // But for those that its manifest expects, one that its encoder held for longer is `late` at ordered outputs.
  ClusterTime through{};
  Duration age{};  // since the source sent it, as of when a node passes it on
  std::vector<RunProgress> progress;
  ClusterTime sent{};  // at the latest, so no entry that it counts was captured later. Zero says nothing.
  FRAMEALIGN_FIELDS(source, version, number, through, age, progress, wire::kMayEnd, sent)
  bool operator==(const Watermark&) const = default;

  bool well_formed() const;
};

// An operator's word that a source is gone for good.
struct SourceClosure {
  static constexpr auto kLayout = wire::Layout::growable;
  uint64_t id = 0;  // random
  SourceId source = 0;
  FRAMEALIGN_FIELDS(id, source)
};

// Nodes keep and pass on the kinds that they do not know as well.
enum class RecordKind : uint8_t {
  manifest = 1,
  source_closure = 2,
  hold = 3,
  hold_closure = 4,
  mark = 5,
  playlist = 6,
  hold_vacancy = 7,
  seal = 8,
  archive = 16,
  cuts = 17
};

struct RecordKey {
  static constexpr bool kNeverGrows = true;
  RecordKind kind = RecordKind::manifest;
  uint64_t author = 0;  // a source, a closure's id or a recording's id
  FRAMEALIGN_FIELDS(kind, author)
  auto operator<=>(const RecordKey&) const = default;
};

struct RecordVersion {
  static constexpr bool kNeverGrows = true;
  RecordKey key;
  uint64_t version = 0;
  FRAMEALIGN_FIELDS(key, version)
  bool operator==(const RecordVersion&) const = default;
};

struct CatalogRecord {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr size_t kMostBodyBytes = size_t{8} << 20;

  RecordKey key;
  uint64_t version = 0;  // from 1
  std::string body;      // the encoding of what its kind names
  FRAMEALIGN_FIELDS(key, version, body)
  bool operator==(const CatalogRecord&) const = default;
};

template <class T>
CatalogRecord make_record(RecordKey key, uint64_t version, const T& body) {
  return {key, version, std::string(text_of(wire::encode(body)))};
}
template <class T>
std::optional<T> body_of(const CatalogRecord& record) {
  return wire::decode<T>(bytes_of(record.body));
}
CatalogRecord record_of(const Manifest& manifest);
CatalogRecord record_of(const SourceClosure& closure);

// To a node, from an author. From a node, to whoever follows its catalog. Records are applied before watermarks.
struct CatalogNews {
  static constexpr auto kType = MessageType::catalog_news;
  std::vector<CatalogRecord> records;
  std::vector<Watermark> watermarks;
  uint64_t answers = 0;  // unless 0: the FollowCatalog whose answer this completes
  FRAMEALIGN_FIELDS(records, watermarks, answers)
};

// Asks a node for all that it has beyond `known`, and then for each change. It may be repeated on one link.
struct FollowCatalog {
  static constexpr auto kType = MessageType::follow_catalog;
  uint64_t number = 1;
  std::vector<RecordKind> kinds;  // watermarks go with manifests
  std::vector<RecordVersion> known;
  // A node follows every kind, but only the changes that come straight from authors. Otherwise each would cross the
  // link of every pair of nodes.
  bool as_node = false;
  FRAMEALIGN_FIELDS(number, kinds, known, as_node)
};

// To an author: these records of its CatalogNews, or later versions of them, are on the node's disk.
struct CatalogKept {
  static constexpr auto kType = MessageType::catalog_kept;
  std::vector<RecordVersion> records;
  FRAMEALIGN_FIELDS(records)
};

// To a source that a node hears, though these successors or closures call it closed. It adds them to `outlived`.
struct CalledClosed {
  static constexpr auto kType = MessageType::called_closed;
  std::vector<uint64_t> by;
  FRAMEALIGN_FIELDS(by)
};

// The name that stores know a run's log by, for Claim, Subscribe, Lookup and Survey. A store's index needs times that
// rise with position, so each tenure's off-air runs have a log of their own. Placement and keys go by camera_of_log().
std::string log_name(const std::string& camera, RunId run, bool on_air);
inline std::string log_name(const ManifestRun& run) { return log_name(run.camera, run.run, run.on_air); }
std::string_view camera_of_log(std::string_view log);
inline bool is_off_air_log(std::string_view log) { return camera_of_log(log).size() != log.size(); }
Result<> check_log_name(std::string_view log);

}  // namespace framealign
