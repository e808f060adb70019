#pragma once

#include <string>
#include <vector>

#include "base/wire/manifest.h"

// A hold tells the nodes what a recording still lacks. Its messages go on a link opened with Purpose::control.
namespace framealign {

class Catalog;

using HoldId = uint64_t;  // 0 is none

// Of a show file's recording, by its machine and what it is known as there. Any other recording picks a random id.
HoldId show_hold_id(std::string_view machine, std::string_view name);

enum class HoldState : uint8_t {
  expected = 0,  // a gateway has registered or changed it, and its recorder has yet to speak
  recording = 1,
  complete = 2,   // it has an end, and its recorder has all that will ever exist up to there
  given_up = 3,   // by an operator; its recorder's next word overrules that
  released = 4,   // its author wants nothing more, as when a library's output closes
  abandoned = 5,  // by a node's word: its author's process has died, and no other can go on from it
  replaying = 6,  // its author has yet to catch up with the present; `finish` waits for it, but nodes keep nothing
  put_down = 7,   // a library's output has ended on purpose, with a cursor; nodes keep its frames, but `finish` goes on
  marked = 8,     // a node's own, for operators' marks; it is in no catalog, and lapses while the disk is full
};

enum class Loss : uint8_t {
  dropped = 0,
  expired = 1,
  lost = 2,
  unwritten = 3,  // its chunk is kept, but no file can take it
  forbidden = 4,  // to the recorder's key
};
std::string_view name_of(Loss loss);

struct MissedRange {
  Range entries;
  Loss loss = Loss::lost;
  FRAMEALIGN_FIELDS(entries, loss)
  bool operator==(const MissedRange&) const = default;
};

// That machine's finished runs which began before this may have been left out of a cursor.
struct MachineFloor {
  static constexpr uint64_t kAny = 0;
  static constexpr size_t kMostMachines = 64;  // any others share a floor
  uint64_t machine = kAny;
  ClusterTime before{};
  uint64_t spool = kAny;  // as in ManifestRun
  FRAMEALIGN_FIELDS(machine, before, wire::kMayEnd, spool)
  bool operator==(const MachineFloor&) const = default;
};

// Whether a run of that machine and spool may be one of those.
bool may_be_forgotten(const std::vector<MachineFloor>& floors, uint64_t machine, uint64_t spool, ClusterTime began);

struct HeldCamera {
  std::string name;
  std::vector<Range> kept;          // safe on the recorder's disk, or no part of the recording
  std::vector<MissedRange> missed;  // wanted, and gone for good
  ClusterTime from{};               // its own start, if that is later than the hold's
  // The rest of each run that was silent across the hold's end. If that was no still but a stalled encoder, some of
  // them will have earlier times, and only the nodes will see that.
  std::vector<Range> presumed_later;
  std::vector<Range> in_chunks;  // of `kept`, but in no file yet: nodes may let them go, and `finish` awaits them
  // Where an older cursor would take up each of these runs. Nodes keep all from there on, and `finish` goes by `kept`.
  std::vector<Position> resumes_from;
  RunId floor = 0;                // each run below it counts as kept, so `kept` need not list those
  bool missed_uncounted = false;  // it also lacks for good some runs that nobody lists any more
  // If there are any, `from` has moved on past forgotten runs. Any other run since `first_from` is still owed.
  std::vector<MachineFloor> forgotten;
  ClusterTime first_from{};
  FRAMEALIGN_FIELDS(name, kept, missed, wire::kMayEnd, from, presumed_later, wire::kMayEnd, in_chunks, resumes_from,
                    floor, missed_uncounted, wire::kMayEnd, forgotten, first_from)
  bool operator==(const HeldCamera&) const = default;

  RangeSet settled() const;  // kept or missed
};

// A source that may still have frames for a recording.
struct AwaitedSource {
  SourceId source = 0;
  std::string machine;
  FRAMEALIGN_FIELDS(source, machine)
  bool operator==(const AwaitedSource&) const = default;
};

// Cameras that a recording is owed, by name or pattern and with their sound, and for which time.
struct Debt {
  std::string cameras;
  ClusterTime since{};
  ClusterTime until = ClusterTime::max();
  uint64_t machine = 0;  // unless 0: only of the cameras that this machine has had
  FRAMEALIGN_FIELDS(cameras, since, until, wire::kMayEnd, machine)
  bool operator==(const Debt&) const = default;
};

// Some folder has those of these entries that are from `since` on.
struct WrittenRange {
  std::string log;
  Range entries;
  ClusterTime since{};
  FRAMEALIGN_FIELDS(log, entries, since)
  bool operator==(const WrittenRange&) const = default;
};

// Where a hold's author runs, so that a newcomer can tell whether it has ended. Each part is 0 if it is not known.
struct AuthorPlace {
  uint64_t machine = 0;  // these three are as in Host
  uint64_t boot = 0;
  uint64_t process = 0;
  uint64_t session = 0;    // random; unless it is 0, the author is a gateway's client, and the rest is of that client
  uint64_t client = 0;     // the instance in its Hello
  bool is_vacant = false;  // only in reminders: the author was seen to end
  FRAMEALIGN_FIELDS(machine, boot, process, session, client, is_vacant)
  bool operator==(const AuthorPlace&) const = default;

  bool is_at_a_gateway() const { return session != 0; }
};

// It has one author at a time, and the highest version wins. An old copy only makes a node keep more.
struct Hold {
  static constexpr auto kLayout = wire::Layout::growable;
  static constexpr ClusterTime kOpenEnded = ClusterTime::max();

  HoldId id = 0;
  uint64_t version = 0;
  std::string name;                  // the recording's, as status shows it
  std::vector<std::string> cameras;  // names or patterns, sound included
  ClusterTime from{};
  ClusterTime to = kOpenEnded;
  HoldState state = HoldState::recording;
  std::vector<HeldCamera> progress;  // by name; a camera that is not here has kept nothing
  // The node sets these two from the author's key. Only a gateway may give its client's.
  std::string key_name;
  std::vector<std::string> key_cameras{"*"};
  bool ends_with_author = false;  // no later process can take it up, so a node abandons it when that one dies
  Occasion start;                 // what `from` and `to` stand for, in runs that are timed by other eras
  Occasion end;
  ClusterTime written_through{};       // its files have all that came from before this; zero says nothing
  std::vector<AwaitedSource> awaited;  // `finish` awaits these too, even if the nodes have forgotten them
  uint64_t author = 0;                 // random, so that two who use one version can tell whose word a node has
  std::vector<Debt> debts;      // for whoever goes on in another folder; if empty, all `cameras` are owed since `from`
  HoldId reminds_of = 0;        // unless 0: it is an agent's word of that hold
  ClusterTime heard_through{};  // unless zero: its files reach this far, but for what is `behind`
  AuthorPlace place;
  std::vector<Debt> behind;
  // How far each log is written, here or in a folder that this one goes on from. Debts go by time, and so begin a
  // little earlier, in frames that the nodes may have let go.
  std::vector<WrittenRange> written;
  FRAMEALIGN_FIELDS(id, version, name, cameras, from, to, state, progress, key_name, key_cameras, wire::kMayEnd,
                    ends_with_author, start, end, wire::kMayEnd, written_through, awaited, wire::kMayEnd, author, debts,
                    reminds_of, wire::kMayEnd, heard_through, wire::kMayEnd, place, wire::kMayEnd, behind,
                    wire::kMayEnd, written)
  bool operator==(const Hold&) const = default;

  bool is_open() const {
    return state == HoldState::expected || state == HoldState::recording || state == HoldState::put_down;
  }
  // A node has it only from an agent. Any word of its recorder has a higher version.
  bool is_reminder() const { return version == 1 && state == HoldState::recording; }
  std::vector<std::string> cameras_silent_at_the_end() const;
  bool is_honoured() const;  // nodes keep what it lacks
  bool covers(const std::string& camera) const;
  bool overlaps(ClusterTime earliest, ClusterTime latest) const { return earliest <= to && from <= latest; }
  const HeldCamera* progress_of(const std::string& camera) const;
  ClusterTime start_of(const std::string& camera) const;
  Result<> check() const;  // that it is well formed
};

CatalogRecord record_of(const Hold& hold);
// An operator's word that this version of the hold is not worth waiting for.
CatalogRecord closure_of(const Hold& hold);
// A node's word that the author of this version has ended.
CatalogRecord vacancy_of(const Hold& hold);
bool is_vacant(const Catalog& catalog, const Hold& hold);
// With the closures applied. One that is malformed is an error, which names its id.
Result<Hold> hold_in(const Catalog& catalog, HoldId id);  // of version 0 if there is none
std::vector<Hold> holds_in(const Catalog& catalog);       // the sound ones

inline constexpr Duration kNoEndInSight = Duration::max();

// What a full disk has done about a hold.
enum class Squeeze : uint8_t { unknown = 0, none = 1, refuses_new_frames = 2, overwrites_its_frames = 3 };

// What one node keeps for an open hold.
struct HoldStanding {
  HoldId id = 0;
  std::string name;
  HoldState state = HoldState::recording;
  uint64_t lacked_entries = 0;
  ClusterTime oldest_lacked{};
  Duration lacked_for{};               // how much of the show has been saved since the first of them was
  Duration time_left = kNoEndInSight;  // until the disk is full and that one is overwritten, at the recent rate
  bool author_is_heard = false;
  bool lacks_room_for_copies = false;  // some of them are short of copies, and no other node has room
  Squeeze squeeze = Squeeze::unknown;
  FRAMEALIGN_FIELDS(id, name, state, lacked_entries, oldest_lacked, lacked_for, time_left, author_is_heard,
                    wire::kMayEnd, lacks_room_for_copies, wire::kMayEnd, squeeze)
};

// HoldAnswer answers it.
struct AskHold {
  static constexpr auto kType = MessageType::ask_hold;
  HoldId id = 0;
  bool probes_author = false;  // for `author_is_alive`, which can take a second to find out
  uint64_t ended_session = 0;  // unless 0: a gateway's word that this session's client has hung up
  bool in_full = false;        // with its progress, `arrears` and `sealed_at`
  FRAMEALIGN_FIELDS(id, wire::kMayEnd, probes_author, wire::kMayEnd, ended_session, wire::kMayEnd, in_full)
};

// What a recording lacks and could still get, as far as a node can tell.
enum class Arrears : uint8_t {
  untold = 0,
  none = 1,
  none_yet = 2,  // a machine or an encoder may still bring frames of its time
  some = 3,
};

struct HoldAnswer {
  static constexpr auto kType = MessageType::hold_answer;
  Hold hold;                         // without its progress; of version 0 if the node has none
  ClusterTime now{};                 // zero if the node does not know
  bool author_is_connected = false;  // to this node, on another link
  bool author_has_ended = false;     // this node saw the author of that version hang up; silence is no such fact
  bool author_is_alive =
      false;  // its machine has acknowledged a word to it since the question, so it is at most paused
  // If the hold has no `written_through`: what this node can tell of that. Zero if it cannot.
  ClusterTime lacks_from{};
  Arrears arrears = Arrears::untold;
  ClusterTime sealed_at{};  // unless zero: `finish` found it whole then, and it has recorded nothing since
  FRAMEALIGN_FIELDS(hold, now, wire::kMayEnd, author_is_connected, author_has_ended, wire::kMayEnd, author_is_alive,
                    lacks_from, wire::kMayEnd, arrears, sealed_at)
};

// HoldReceipt answers it.
struct PutHold {
  static constexpr auto kType = MessageType::put_hold;
  Hold hold;
  bool by_proxy = false;  // from a gateway, which can outlive its client
  FRAMEALIGN_FIELDS(hold, wire::kMayEnd, by_proxy)
};

struct HoldReceipt {
  static constexpr auto kType = MessageType::hold_receipt;
  HoldId id = 0;
  uint64_t version = 0;                // the node's; if it is not the author's, the author must go above it
  uint64_t version_on_disk = 0;        // a receipt is sent again once this has caught up
  Duration time_left = kNoEndInSight;  // until this node's disk is full, and it overwrites what the hold lacks
  std::string refusal;                 // empty if it was taken
  uint64_t author = 0;                 // of that version; 0 if unknown
  uint16_t protocol = kOldestVersion;  // that the cluster has committed to
  FRAMEALIGN_FIELDS(id, version, version_on_disk, time_left, refusal, wire::kMayEnd, author, wire::kMayEnd, protocol)
};

// Agents carry holds through the loss of every node's disk, on their publish links. A node tells of each change to
// their terms, and an agent repeats the open ones on each new link. None has any progress.
struct HoldReminders {
  static constexpr auto kType = MessageType::hold_reminders;
  static constexpr size_t kMost = 2048;
  std::vector<Hold> holds;
  FRAMEALIGN_FIELDS(holds)
};

}  // namespace framealign
