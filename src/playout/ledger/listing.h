#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/wire/range_set.h"
#include "time/clock/era_map.h"

namespace framealign {

// A camera has a set of runs, and only a run is a log.
struct RunKey {
  std::string camera;
  RunId run = 0;
  FRAMEALIGN_FIELDS(camera, run)
  auto operator<=>(const RunKey&) const = default;
};

// Time only picks where each run begins and ends. From there on, what is owed goes by position.
struct LedgerQuery {
  std::vector<std::string> cameras;  // names or patterns
  ClusterTime from{};
  ClusterTime to = ClusterTime::max();
  bool from_keyframe = true;  // a run begins at its last keyframe before `from`, or else at its last bundle before it
  std::map<RunKey, uint64_t> places;  // these runs are listed from these indexes, whatever their times
  // More names or patterns, such as a camera's sound. They mostly do not exist, so a source that has had none of
  // them does not matter on their account, and they are never called forbidden.
  std::vector<std::string> companions;
  std::map<std::string, ClusterTime> starts;  // for these cameras, in place of `from`
  bool is_urgent = false;                     // so a provisional listing will do

  ClusterTime start_of(const std::string& camera) const {
    const auto own = starts.find(camera);
    return own == starts.end() ? from : own->second;
  }
};

enum class Standing : uint8_t {
  held,         // a node that answers has it on disk, so it can be fetched
  pending,      // its source has yet to save it, or the stores have yet to say that they have it
  unavailable,  // no node that answers has it, and nothing proves that it is gone
  dropped,      // its agent's spool overflowed
  expired,      // the rings have overwritten it
  lost,         // its source will never send it, and every member has said that it lacks it
};
// Nothing more is to be waited for. It may still become `held`, if a disk that was given up comes back.
constexpr bool is_gone(Standing standing) { return standing >= Standing::dropped; }

// Why entries that no source has yet to save are neither held nor gone. Where a stretch has several, the last counts.
enum class Hindrance : uint8_t {
  none,
  forgotten,    // their source was open when an archive last heard of it, and no node knows of it
  overwritten,  // the rings that answer have overwritten them, but a silent member's may not have
  silence,      // of members that may have them
  refusal,      // by the stores that list them
  unconfirmed,  // the stores have yet to be asked again, which takes a moment
};

// Indexes [first, end) of a run.
struct Stretch {
  static constexpr uint64_t kToEndOfRun = UINT64_MAX;  // nobody knows how many entries there are, if any
  uint64_t first = 0;
  uint64_t end = 0;
  Standing standing = Standing::held;
  ClusterTime earliest{};  // its entries' bundle times lie within these, which are loose unless it is held
  ClusterTime latest = ClusterTime::max();
  Hindrance hindrance = Hindrance::none;
  bool operator==(const Stretch&) const = default;
};

// The part of a run that the query takes in. Its last entry may be of the kind `end`, which is no frame.
struct ListedRun {
  uint64_t source = 0;  // 0 if no manifest lists it
  bool on_air = true;   // live outputs could follow it
  Position follows;     // unless its run is 0: this run carries on the stream whose last frame is there
  // They follow each other without holes, and neighbours differ in standing. While more may come, the last is pending
  // or unavailable to the end of the run. The first index may rise as the entries around `from` turn up. There is at
  // least one, and they may reach a little past `to`.
  std::vector<Stretch> stretches;
  uint32_t usual_entry_bytes = 0;  // for sizing fetches
  uint64_t entries = 0;            // the run has, or had, at least this many
  // Some held entry is from after the query's start. Its time need not show that, if it is of an earlier era.
  bool reaches_the_start = false;
  ClusterTime earliest{};  // by its manifest, or zero
  // Held entries from this index on may be from after the query's start, whatever their times say.
  uint64_t first_within = Stretch::kToEndOfRun;
  bool awaits_its_manifest = false;  // it is held off air, so it is not from a release that had none
  bool is_still = false;             // its encoder holds no frame, so its last stretch surely begins no earlier
  bool operator==(const ListedRun&) const = default;

  uint64_t first() const { return stretches.front().first; }
  // The one that has this index, or null.
  const Stretch* stretch_at(uint64_t index) const {
    for (const Stretch& stretch : stretches) {
      if (stretch.first <= index && index < stretch.end) return &stretch;
    }
    return nullptr;
  }
};

// One process of an agent.
struct ListedSource {
  std::string machine;
  bool closed = false;                      // it will list and save nothing more
  bool heard = false;                       // it, or its successor, by some node that answers
  ClusterTime through{};                    // every frame that it captured before this is listed
  std::vector<std::string> cameras;         // those of the query's that it has had
  bool matters = false;                     // it has had one of them, or could begin one that no other source has
  uint64_t backlog = 0;                     // entries that it has yet to save, of any camera
  std::optional<MachineTime> silent_since;  // unless it is heard, or no node knows
  bool operator==(const ListedSource&) const = default;
};

// A source has left runs out of its manifest, to bound its size, and the rings may have overwritten them too.
struct UntraceableRuns {
  ClusterTime until{};
  std::vector<std::string> may_begin;  // these two: as in that manifest
  std::vector<std::string> key_cameras;
  bool operator==(const UntraceableRuns&) const = default;
};

// What exists, as far as the nodes that answer can tell.
// Where a run was captured. Either is 0 if it is not known.
struct RunOrigin {
  uint64_t machine = 0;  // a hash of its name
  uint64_t spool = 0;    // as in ManifestRun
};

struct Listing {
  // Each member has answered this query, or has had its chance. Until then the rest is empty.
  bool ready = false;
  // It is ready early, without members that can hide no source. Nothing is ruled out until they have had their chance.
  bool is_provisional = false;
  std::map<RunKey, ListedRun> runs;
  // By their manifests' loose times these could be in the query, but the nodes show that no entry of theirs is.
  std::set<RunKey> passed_over;
  // The query has places in these, but no node that answers has an entry or a manifest of theirs.
  std::set<RunKey> vanished;
  std::map<uint64_t, ListedSource> sources;         // by id
  std::vector<std::string> silent_members;          // they do not answer, or cannot yet say all that they hold
  std::optional<MachineTime> members_silent_since;  // no node has heard any of those since
  bool may_lack_sources = false;                    // that only those members know of
  std::vector<std::string> forbidden;               // the query's names that this key may not watch
  // No further run, and no further entry of a listed run, can be from before this. It is zero while so many members
  // are silent that a whole source could be unknown. A silent source that matters holds it back.
  ClusterTime through{};
  ClusterTime heard_through{};           // the same, were the silent sources closed
  ClusterTime unknown_through{};         // and were all the listed ones
  std::vector<ExpectedFrames> expected;  // of the query's cameras, in spite of those three

  // To find runs whose times put them outside the query, though they were captured within it.
  std::map<RunKey, std::vector<RunEra>>
      eras_of_runs;  // each of its cameras' that a manifest lists, as far as it is held
  EraMap eras;
  std::map<RunKey, RunOrigin> origins_of_runs;  // for those too
  std::vector<UntraceableRuns> unlisted;

  // To tell a user what does exist, whatever the query.
  std::vector<std::string> known_cameras;          // that this key may watch
  ClusterTime horizon{};                           // frames up to here may have been overwritten
  ClusterTime at_risk{};                           // and up to here they soon will be
  ClusterTime oldest{};                            // the oldest frame that is held; zero if there is none
  ClusterTime archived_from = ClusterTime::max();  // and by an archive that answers
  std::vector<std::string> silent_archives;        // they may have what is called expired or lost
  Duration least_delay{};                          // of this key; younger entries are pending

  // Runs of that camera from before this may have come and gone with no trace, unless an earlier listing had them.
  ClusterTime untraceable_until(const std::string& camera) const;
  ClusterTime start_of_history() const {
    return oldest == ClusterTime{} && archived_from != ClusterTime::max()
               ? archived_from
               : std::min(std::max(oldest, horizon), archived_from);
  }
};

}  // namespace framealign
