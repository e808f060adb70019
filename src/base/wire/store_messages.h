#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/wire/range_set.h"
#include "base/wire/relief.h"
#include "base/wire/session.h"

// The client picks a `slot` for each camera. It stands for the camera's name on that link.
namespace framealign {

struct SlotRange {
  static constexpr bool kNeverGrows = true;
  uint32_t slot = 0;
  Range range;
  FRAMEALIGN_FIELDS(slot, range)
};

// How old a frame was, in milliseconds, once all of its bundle had reached a store. It tells whose fault a gap is.
// Gaps go by seq, so an entry bears the age of the frame whose seq is that entry's index.
using ArrivalAge = uint16_t;
inline constexpr ArrivalAge kNoAge = UINT16_MAX;  // too old, not whole, or from before a restart
constexpr ArrivalAge arrival_age(Duration age) {
  return static_cast<ArrivalAge>(std::clamp<int64_t>(age / 1ms, 0, kNoAge));
}
Duration age_of_bundle(const EntryHeader& header, ArrivalAge age);  // that of its oldest frame
// The seqs of the entry's bundle that were younger than `limit`. They are its last ones.
Range part_in_time(const EntryHeader& header, ArrivalAge age, ArrivalAge limit);

// Writing: agents (Purpose::publish) and repairing stores (Purpose::repair).

// Binds a slot. From an agent it also asks for the name, or says that it has it.
struct Claim {
  static constexpr auto kType = MessageType::claim;
  uint32_t slot = 0;
  std::string camera;
  RunId run = 0;      // the agent's latest; one below its tenure's first before it has any; 0 while it only asks
  bool sole = false;  // no other store answers the agent
  // It is one of the camera's two sources. While it has no run, it waits to take over and wants no grant.
  bool standby = false;
  FRAMEALIGN_FIELDS(slot, camera, run, sole, wire::kMayEnd, standby)
};

enum class ClaimVerdict : uint8_t {
  granted = 0,
  too_soon = 1,    // the store has not listened long enough to know that the name is free
  taken = 2,       // another agent has it, and is alive
  superseded = 3,  // another agent has had it since; frames of the older runs are still saved
  forbidden = 4,
  stand_by = 5,  // as `taken` or `superseded`, but the camera is meant to have two sources, so AirNews follows
};

struct ClaimAnswer {
  static constexpr auto kType = MessageType::claim_answer;
  uint32_t slot = 0;
  RunId run = 0;  // as in the claim
  ClaimVerdict verdict = ClaimVerdict::granted;
  RunId newest_run = 0;
  std::string reason;
  bool namesake = false;  // an agent of the asker's own name has taken it
  FRAMEALIGN_FIELDS(slot, run, verdict, newest_run, reason, namesake)
};

// To a source that stands by, whenever it changes.
struct AirNews {
  static constexpr auto kType = MessageType::air_news;
  uint32_t slot = 0;
  RunId newest_run = 0;
  bool is_silent = false;  // no frames of the source on air are reaching this store
  bool has_gone = false;   // nor is its agent heard to hold the name
  bool is_called = false;  // an operator wants this source on air
  ClusterTime reached{};   // while it is silent: the instant of its last frame
  FRAMEALIGN_FIELDS(slot, newest_run, is_silent, has_gone, is_called, reached)
  bool operator==(const AirNews&) const = default;
};

// Gives up the name and frees the slot.
struct Release {
  static constexpr auto kType = MessageType::release;
  uint32_t slot = 0;
  std::string camera;  // with `run`, if it repeats one that an earlier connection may have lost
  RunId run = 0;       // as in the last Claim
  FRAMEALIGN_FIELDS(slot, camera, run)
};

// With the frame as its payload.
struct Put {
  static constexpr auto kType = MessageType::put;
  uint32_t slot = 0;
  bool live = true;  // young enough for a live output, so worth keeping in memory; from a node, only there
  EntryHeader header;
  // Of a repaired copy: at the store that sends it. Of a live frame: as it left its agent, for a node with no time.
  ArrivalAge age = kNoAge;
  bool put_off = false;  // it is only for live outputs, and will come again to be saved
  FRAMEALIGN_FIELDS(slot, live, header, age, wire::kMayEnd, put_off)
};

// A Put that an agent's store also passes to another, which saves it as if the agent had sent it.
struct Relay {
  static constexpr auto kType = MessageType::relay;
  Put put;
  std::string to;  // a member's name; empty between the two stores
  FRAMEALIGN_FIELDS(put, to)
};

// To that other store, which then names the entry in a Receipt to the agent, once it is saved.
struct Expect {
  static constexpr auto kType = MessageType::expect;
  uint32_t slot = 0;
  Position position;
  FRAMEALIGN_FIELDS(slot, position)
};

// The agent's backlog overflowed, and these will never come.
struct Dropped {
  static constexpr auto kType = MessageType::dropped;
  SlotRange frames;
  FRAMEALIGN_FIELDS(frames)
};

struct Receipt {
  static constexpr auto kType = MessageType::receipt;
  uint64_t received = 0;  // messages since the Hello
  bool saving = true;     // the disk keeps up
  bool draining = false;
  std::vector<SlotRange> saved;
  std::vector<SlotRange> unsaved;  // to be sent again, here or elsewhere
  std::string problem;
  ClusterTime at_risk{};                  // the ring will soon overwrite frames up to here
  bool room_to_spare = true;              // the disk could take more than live frames
  ClusterTime saves_until{};              // unless zero: the disk is behind the show, and takes only frames up to here
  bool knows_its_past = false;            // it has read its ring, so the next is complete
  std::vector<uint64_t> former_clusters;  // those that its ring was adopted from
  std::vector<SlotRange> forgotten;       // saved before, and since overwritten or lost
  ClusterTime saves_after{};  // unless zero: frames up to here are older than the history, and must wait for room
  bool in_haste = false;      // some reader is, so frames should not wait to be sent together
  bool cannot_relay = false;  // no other store answers it
  ArrivalAge in_time_below = kNoAge;  // for the live reader with the shortest delay
  Relief relief = Relief::none;       // from `saving` on, it asks for live frames to be `put_off`
  FRAMEALIGN_FIELDS(received, saving, draining, saved, unsaved, problem, at_risk, room_to_spare, saves_until,
                    knows_its_past, former_clusters, forgotten, saves_after, in_haste, cannot_relay, wire::kMayEnd,
                    in_time_below, relief)
};

struct Survey {
  static constexpr auto kType = MessageType::survey;
  std::vector<std::string> cameras;
  FRAMEALIGN_FIELDS(cameras)
};

struct CameraHoldings {
  std::string camera;
  std::vector<Range> saved;
  FRAMEALIGN_FIELDS(camera, saved)
};

// Only what a checked ring lists counts as a copy.
enum class RingState : uint8_t { checked = 0, unchecked = 1, unreadable = 2, gone = 3 };

struct Holdings {
  static constexpr auto kType = MessageType::holdings;
  ClusterTime horizon{};
  std::vector<CameraHoldings> cameras;
  ClusterTime saved_until{};  // the newest frame that it has had on disk
  RingState ring = RingState::checked;
  Duration read_ago{};  // since its disk was last seen to work
  bool caught_up = true;
  bool can_grow = false;           // so it takes copies from before its horizon, if a recording lacks them
  bool has_room_for_held = false;  // it takes such copies, whether or not it can grow
  FRAMEALIGN_FIELDS(horizon, cameras, saved_until, ring, read_ago, caught_up, can_grow, wire::kMayEnd,
                    has_room_for_held)
};

// From a node that has started to each other member, on a link opened with Purpose::control.
struct CatchUpRequest {
  static constexpr auto kType = MessageType::catch_up_request;
  FRAMEALIGN_FIELDS()
};

struct CatchUpAnswer {
  static constexpr auto kType = MessageType::catch_up_answer;
  bool all_copied = false;        // all that this store held at that process's first request has a second copy
  ClusterTime had_saved_until{};  // the newest frame that earlier processes of that name had on disk
  uint64_t had_disk = 0;          // and that disk's identity, if known
  ClusterTime had_horizon{};
  bool has_read_its_ring = true;      // otherwise the rest says nothing yet
  std::vector<std::string> outlived;  // members that are gone, and had nothing that is still within the history
  bool knows_no_past = false;         // it began with an empty disk too, so it cannot tell what any member had
  FRAMEALIGN_FIELDS(all_copied, had_saved_until, had_disk, had_horizon, has_read_its_ring, outlived, knows_no_past)
};

// Reading: live outputs (Purpose::read). A store walks each subscribed log in order, as far as the link's `until`
// and one bundle more. It delivers an entry if it is that camera's source and has it in memory, and otherwise notices
// it. Entries that turn up behind that place are noticed too.

struct Subscribe {
  static constexpr auto kType = MessageType::subscribe;
  uint32_t slot = 0;
  std::string camera;
  Position from;
  ClusterTime from_time{};     // start no earlier than the last bundle before this time
  bool from_keyframe = false;  // or than the last keyframe before it
  bool source = false;
  bool relayed = false;  // this store does not hold the camera, and is to pull it from those that do
  FRAMEALIGN_FIELDS(slot, camera, from, from_time, from_keyframe, source, wire::kMayEnd, relayed)
};

struct Unsubscribe {
  static constexpr auto kType = MessageType::unsubscribe;
  uint32_t slot = 0;
  FRAMEALIGN_FIELDS(slot)
};

struct ChooseSource {
  static constexpr auto kType = MessageType::choose_source;
  uint32_t slot = 0;
  bool source = false;
  FRAMEALIGN_FIELDS(slot, source)
};

// The reader's credit. Notices answers it, after the deliveries that it allows and that the link has room for.
struct Advance {
  static constexpr auto kType = MessageType::advance;
  uint64_t number = 0;
  ClusterTime since{};  // earlier frames are of no use: their headers will do
  ClusterTime until{};
  ArrivalAge in_time_below = 0;
  int8_t priority = 0;   // among live readers, where the node's wire is too small for them all
  uint32_t padding = 0;  // bytes to send if there is room, in place of any asked for before
  uint64_t pace = 0;     // bytes a second: this link's part of a path that is too small, or 0 for no limit
  // The same, for all that the node sends to recorders and replays on the reader's machine.
  uint64_t recorders_pace = 0;
  uint16_t late_reach_ms = 0;  // its decoders still need frames that are this far past due, if none waits for them
  FRAMEALIGN_FIELDS(number, since, until, in_time_below, priority, padding, pace, wire::kMayEnd, recorders_pace,
                    late_reach_ms)

  // Each process on a frame's way lets input gather for some milliseconds, which so short a delay cannot afford.
  bool in_haste() const { return in_time_below <= arrival_age(100ms); }
};

// With a payload of no meaning.
struct Padding {
  static constexpr auto kType = MessageType::padding;
  FRAMEALIGN_FIELDS()
};

// Which of a camera's payloads a live reader has no use for.
struct Want {
  static constexpr auto kType = MessageType::want;
  static constexpr int32_t kNoOpinion = INT32_MIN;  // from a relay to its partner, which has the same readers
  uint32_t slot = 0;
  bool shed = false;       // none, since its link is too small
  Position broken_from;    // nor those from here to the next keyframe
  int32_t importance = 0;  // among the reader's cameras, for a node that must leave some out
  FRAMEALIGN_FIELDS(slot, shed, broken_from, wire::kMayEnd, importance)
};

// Each entry is delivered, or noticed as `gone`.
struct Fetch {
  static constexpr auto kType = MessageType::fetch;
  SlotRange entries;
  FRAMEALIGN_FIELDS(entries)
};

enum class LeftOut : uint8_t { too_late = 0, undecodable = 1, shed = 2 };

// When a store had a message ready to leave, in milliseconds of its own clock. It wraps, and only differences count.
using SendStamp = uint32_t;
inline constexpr SendStamp kNoStamp = 0;  // from a release that gives none
constexpr SendStamp send_stamp(MachineTime time) {
  return std::max<SendStamp>(static_cast<SendStamp>(time.time_since_epoch() / 1ms), kNoStamp + 1);
}

struct Delivery {
  static constexpr auto kType = MessageType::delivery;
  uint32_t slot = 0;
  bool with_payload = true;
  EntryHeader header;
  ArrivalAge age = kNoAge;
  LeftOut left_out = LeftOut::too_late;  // why it comes without its payload
  uint32_t payload_bytes = 0;            // even then
  SendStamp stamp = kNoStamp;
  FRAMEALIGN_FIELDS(slot, with_payload, header, age, left_out, payload_bytes, wire::kMayEnd, stamp)
};

// What only the sending side of a link can know.
struct SenderFigures {
  Duration queue{};           // how long the oldest frame that it owes has waited to leave
  uint64_t carried = 0;       // bytes a second, lately
  uint32_t loss_ppm = 0;      // of packets, lately
  bool speeding_up = false;   // by TCP, so the queue says nothing of what the path can carry
  bool yielded = false;       // it has lately been held back, for more urgent traffic on the node's wire
  bool wire_full = false;     // the node's, lately, so any room on this link may be another output's too
  uint64_t backlog = 0;       // bytes of live frames that have yet to leave
  uint64_t train_rate = 0;    // bytes a second, at which its bursts have lately arrived; 0 by TCP
  uint64_t to_recorders = 0;  // bytes a second, lately, to recorders and replays on the same machine
  FRAMEALIGN_FIELDS(queue, carried, loss_ppm, speeding_up, yielded, wire_full, backlog, wire::kMayEnd, train_rate,
                    to_recorders)

  double loss() const { return loss_ppm * 1e-6; }
  bool lossy() const { return loss_ppm >= 3000; }
};

// How far a relay's word is behind the nodes'. It is zero at a node.
struct RelayLag {
  Duration wait{};   // a frame that reached a node this long ago may not be here yet
  Duration extra{};  // how much longer than usual the nodes are taking to answer
  FRAMEALIGN_FIELDS(wait, extra)
};

// Between the two relays of a site, on a link opened with Purpose::control. It is answered in kind.
struct RelayState {
  static constexpr auto kType = MessageType::relay_state;
  bool pulls = false;   // from the nodes
  uint64_t term = 0;    // rises whenever one of them begins to; if both do, the higher goes on
  Duration deaf_for{};  // since it heard any node
  FRAMEALIGN_FIELDS(pulls, term, deaf_for)
};

struct Notices {
  static constexpr auto kType = MessageType::notices;
  uint64_t answered = 0;  // the latest Advance
  ClusterTime horizon{};  // the ring has overwritten frames up to here
  bool draining = false;
  std::vector<SlotRange> held;
  std::vector<SlotRange> gone;     // not here after all; another store may have them
  std::vector<SlotRange> dropped;  // by the agent
  std::vector<SlotRange> in_time;  // of those held or queued, the seqs that arrived in time for this reader
  uint64_t load = 0;               // bytes a second that live outputs have it send
  SenderFigures link;
  std::vector<SlotRange> shed;  // held, but not on offer, since the node is short of CPU
  RelayLag upstream;
  SendStamp stamp = kNoStamp;
  // Frames up to here may have come while the node had no time. Their ages then leave out the way to it.
  ClusterTime ages_unsure_through{};
  Relief relief = Relief::none;
  FRAMEALIGN_FIELDS(answered, horizon, draining, held, gone, dropped, load, in_time, link, wire::kMayEnd, shed,
                    upstream, stamp, ages_unsure_through, relief)
};

// In the order in which one store's word outweighs another's.
enum class AgentState : uint8_t { unknown = 0, silent = 1, released = 2, alive = 3, forbidden = 4 };

// A source that is out of touch may have begun runs of a camera that no node knows of.
struct UnlistedRuns {
  ClusterTime from = ClusterTime::max();  // that source's watermark
  bool of_its_own_source = false;         // the camera's newest run is that source's
  FRAMEALIGN_FIELDS(from, of_its_own_source)
  bool operator==(const UnlistedRuns&) const = default;

  bool may_exist() const { return from != ClusterTime::max(); }
};

// Answers Subscribe, and follows each change.
struct Presence {
  static constexpr auto kType = MessageType::presence;
  uint32_t slot = 0;
  AgentState agent = AgentState::unknown;  // `forbidden`: the reader's key does not cover this camera
  RunId newest_run = 0;
  uint32_t spread = 0;   // how many stores serve it, if it is too hot for two
  bool sole = false;     // as in the agent's last Claim
  Duration listening{};  // since the store started or was last paused
  UnlistedRuns unlisted;
  bool has_standby = false;  // so a source may be displaced while its frames still come in time
  FRAMEALIGN_FIELDS(slot, agent, newest_run, spread, sole, listening, unlisted, wire::kMayEnd, has_standby)
  bool operator==(const Presence&) const = default;
};

inline constexpr size_t kMaxOpenLookups = 16;

// One frame by its number in capture order.
struct Lookup {
  static constexpr auto kType = MessageType::lookup;
  uint64_t ticket = 0;
  std::string camera;
  RunId run = 0;
  uint64_t seq = 0;
  FRAMEALIGN_FIELDS(ticket, camera, run, seq)
};

struct Found {
  static constexpr auto kType = MessageType::found;
  uint64_t ticket = 0;
  bool held = false;
  PublicHeader header;
  FRAMEALIGN_FIELDS(ticket, held, header)
};

// Adds to a list that is about to be sent, joining it to a recent item where it can.
void append_range(std::vector<SlotRange>& list, uint32_t slot, Range range);

}  // namespace framealign
