#pragma once

#include <string>
#include <vector>

#include "base/wire/range_set.h"
#include "base/wire/relief.h"
#include "base/wire/session.h"

// Listing and fetching by position, on a link opened with Purpose::ledger. A store says only what it has on disk.
namespace framealign {

struct CameraStart {
  std::string camera;
  ClusterTime from{};
  FRAMEALIGN_FIELDS(camera, from)
};

// Replaces the link's query. It is answered like PollRuns, with every run of these cameras.
struct ListRuns {
  static constexpr auto kType = MessageType::list_runs;
  static constexpr size_t kMostPatterns = 4096;
  uint64_t number = 0;
  std::vector<std::string> cameras;  // names or patterns
  ClusterTime from{};
  ClusterTime to = ClusterTime::max();
  std::vector<CameraStart> starts;  // in place of `from`
  FRAMEALIGN_FIELDS(number, cameras, from, to, starts)

  Result<> check() const;
};

// Asks what has changed since the last Inventory.
struct PollRuns {
  static constexpr auto kType = MessageType::poll_runs;
  uint64_t number = 0;
  FRAMEALIGN_FIELDS(number)
};

struct SavedSpan {
  uint64_t first = 0;
  uint64_t end = 0;
  ClusterTime earliest{};  // the bundle times of its first and last entries, or bounds on them
  ClusterTime latest{};
  FRAMEALIGN_FIELDS(first, end, earliest, latest)
};

// Where a query's times fall among the entries that one store has of a run.
struct RunPlaces {
  static constexpr uint64_t kNone = UINT64_MAX;
  static constexpr uint64_t kLongestLeadIn = 18'000;  // entries that are searched for a keyframe
  uint64_t keyframe_before = kNone;                   // the last from which the frames at `from` can be decoded
  uint64_t bundle_before = kNone;                     // where the last bundle before `from` starts
  uint64_t first_within = kNone;                      // the first entry at or after `from`
  uint64_t first_beyond = kNone;                      // and at or after `to`
  FRAMEALIGN_FIELDS(keyframe_before, bundle_before, first_within, first_beyond)
};

// It replaces the store's last word on that run in that log.
struct RunHolding {
  std::string log;
  RunId run = 0;
  std::vector<SavedSpan> saved;  // in order; empty once it has none
  RunPlaces places;
  bool opens_without_keyframe = false;  // so it goes on from an earlier run
  uint32_t usual_entry_bytes = 0;
  uint64_t overwritten_before = 0;  // its ring has overwritten the entry before this index, since the store started
  uint64_t withheld_from = RunPlaces::kNone;  // it has more from here on, which are too young for the reader's key
  FRAMEALIGN_FIELDS(log, run, saved, places, opens_without_keyframe, usual_entry_bytes, wire::kMayEnd,
                    overwritten_before, wire::kMayEnd, withheld_from)
};

enum class Coverage : uint8_t {
  whole = 0,    // what it does not list, it does not have
  loading = 1,  // it is reading its disk, to start or to place some runs, and leaves runs out meanwhile
  partial = 2,  // its disk has failed, or may have lost frames
};

// What a node last heard from a member.
struct MemberHistory {
  std::string name;
  ClusterTime horizon{};   // its ring had overwritten frames up to here; zero if that is not known
  Duration unheard_for{};  // at least
  FRAMEALIGN_FIELDS(name, horizon, unheard_for)
};

// The members in one node's view. A reader's own view may be older, and lack some that hold frames.
struct Membership {
  uint32_t era = 0;  // these three: of that view
  uint64_t epoch = 0;
  uint64_t version = 0;
  std::vector<MemberHistory> members;
  FRAMEALIGN_FIELDS(era, epoch, version, members)
};

struct Inventory {
  static constexpr auto kType = MessageType::inventory;
  uint64_t number = 0;  // of the request
  bool is_last = true;  // a long answer comes in parts
  Coverage coverage = Coverage::whole;
  bool draining = false;
  ClusterTime horizon{};  // its ring has overwritten frames up to here
  ClusterTime at_risk{};  // and soon will up to here
  ClusterTime oldest{};
  ClusterTime found_until{};  // the newest frame that was on its disk when it started
  std::vector<RunHolding> runs;
  std::vector<std::string> new_cameras;  // any that it has frames of and the key may watch, each told once a query
  std::vector<std::string> forbidden;    // the query's names that the key may not watch
  Membership membership;
  Duration least_delay{};        // of the key
  Relief relief = Relief::none;  // from `history` on, it puts fetches off, so another holder is better
  FRAMEALIGN_FIELDS(number, is_last, coverage, draining, horizon, at_risk, oldest, found_until, runs, new_cameras,
                    forbidden, wire::kMayEnd, membership, wire::kMayEnd, least_delay, relief)
};

inline constexpr size_t kMaxOpenEntryFetches = 8192;  // on one link

// Each entry that the store can give comes as a FetchedEntry, in any order, and FetchEnded follows.
struct FetchEntries {
  static constexpr auto kType = MessageType::fetch_entries;
  uint64_t ticket = 0;  // unique on a link; the lowest is served first
  std::string log;
  Range entries;
  bool replay = false;   // it gives way to recorders
  bool in_step = false;  // with the link's other such fetches: the oldest entry goes first, whatever its ticket
  FRAMEALIGN_FIELDS(ticket, log, entries, replay, wire::kMayEnd, in_step)
};

// Some of its entries may still be on their way.
struct CancelFetch {
  static constexpr auto kType = MessageType::cancel_fetch;
  uint64_t ticket = 0;
  FRAMEALIGN_FIELDS(ticket)
};

// With the frame as its payload.
struct FetchedEntry {
  static constexpr auto kType = MessageType::fetched_entry;
  uint64_t ticket = 0;
  EntryHeader header;
  FRAMEALIGN_FIELDS(ticket, header)
};

struct FetchEnded {
  static constexpr auto kType = MessageType::fetch_ended;
  uint64_t ticket = 0;
  bool has_withheld = false;  // some proved too young for the reader's key, which only their headers could show
  FRAMEALIGN_FIELDS(ticket, wire::kMayEnd, has_withheld)
};

}  // namespace framealign
