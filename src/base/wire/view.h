#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/wire/genlock.h"
#include "base/wire/session.h"

namespace framealign {

enum class MemberState : uint8_t {
  up = 0,
  absent = 1,    // the conductor does not hear it; it may still hold frames, and others may still reach it
  draining = 2,  // serves what it has, but wants nothing new
};

// A plant may have two networks. A member's `address` is on network 0, and its `second_address` on network 1.
using Network = uint8_t;
inline constexpr size_t kMostNetworks = 2;
inline constexpr std::array<Network, kMostNetworks> kNetworks{0, 1};
constexpr Network other_than(Network network) { return network == 0 ? 1 : 0; }

struct Member {
  std::string name;  // placement hashes this, so it outlives restarts and changes of address
  Address address;
  MemberState state = MemberState::up;
  std::string rack;  // empty if none is declared
  bool has_seat = false;
  Address second_address;   // with no host if it has none
  bool is_arbiter = false;  // it votes and keeps the catalog, but stores no frames and never conducts
  FRAMEALIGN_FIELDS(name, address, state, wire::kPeersOnly, rack, has_seat, wire::kMayEnd, second_address,
                    wire::kMayEnd, is_arbiter)
  bool operator==(const Member&) const = default;

  bool takes_frames() const { return state == MemberState::up && !is_arbiter; }
  bool has_two_networks() const { return !second_address.host.empty(); }
  const Address& address_on(Network network) const {
    return network > 0 && has_two_networks() ? second_address : address;
  }
  bool is_at(const Address& either) const { return either == address || either == address_on(1); }
};

// A straight stretch of a beat: it has a tick at `origin`, and one every `period` before and after that.
struct BeatSegment {
  ClusterTime start{};  // in force from here until the next segment's start
  ClusterTime origin{};
  uint64_t period = 0;  // in units of 2^-32 ns
  bool settled = true;  // false while only the phase has been measured, and not yet the rate
  Duration unused{};
  FRAMEALIGN_FIELDS(start, origin, period, settled, unused)
  bool operator==(const BeatSegment&) const = default;
};

// Where a beat stood in the view's order, for the instants before `until`.
struct FormerPlace {
  ClusterTime until{};
  uint8_t place = 0;
  FRAMEALIGN_FIELDS(until, place)
  bool operator==(const FormerPlace&) const = default;
};

// When the cameras of one family of rates expose. Rates that differ by a power of two are one family.
struct Beat {
  uint64_t family = 0;                // the nominal period of its rate above 32 and up to 64 fps, in units of 2^-32 ns
  ClusterTime since{};                // before this, the family keeps to its nominal grid
  std::vector<BeatSegment> segments;  // by start; the first reaches back to `since`, and the last has no end
  std::vector<FormerPlace> former_places;  // oldest first
  FRAMEALIGN_FIELDS(family, since, segments, wire::kPeersOnly, wire::kMayEnd, former_places)
  bool operator==(const Beat&) const = default;
};

// What the conductor makes of a family's cameras, for their agents to report. No instant depends on it.
struct BeatFindings {
  bool in_doubt = false;      // the beat rests on a guess that may be wrong
  bool disputed = false;      // it follows one declared camera, which keeps step with no other genlocked one
  bool free_in_step = false;  // more declared free-running cameras keep to it than chance explains
  FRAMEALIGN_FIELDS(in_doubt, disputed, free_in_step)
  bool operator==(const BeatFindings&) const = default;
};

// From `start` until its family's next such entry, how a beat's ticks join those of other beats.
struct Sharing {
  uint64_t family = 0;
  ClusterTime start{};
  uint8_t level = 0;                    // its fastest cameras expose 2^level times in each period
  Duration doubt{};                     // how far lopsided paths may have moved its ticks from the true exposures
  Duration earliest{};                  // how far a tick can move and still suit every camera
  Duration latest{};                    // both are zero if the beat may be following free-running cameras alone
  Genlock basis = Genlock::undeclared;  // of the cameras that the beat follows
  Duration utmost_earliest{};           // how far a tick can move and still suit those that are surely genlocked
  Duration utmost_latest{};
  bool is_sure = false;  // declarations, a party or the house signal show that the beat follows genlocked cameras
  BeatFindings findings;
  Duration most_allowance = Duration::max();  // beyond the usual one, with which its cameras still fit their ticks
  Duration even_room = Duration::max();       // a tick that moves further crowds free-running cameras into five groups
  bool is_anchored = false;    // some declared genlocked camera is timed by more than its timecodes, or lately was
  int32_t anchored_level = 0;  // of the slowest of those
  FRAMEALIGN_FIELDS(family, start, level, doubt, earliest, latest, basis, utmost_earliest, utmost_latest, is_sure,
                    findings, most_allowance, wire::kPeersOnly, wire::kMayEnd, even_room, wire::kMayEnd, is_anchored,
                    anchored_level)
  bool operator==(const Sharing&) const = default;
};

// From `start` until the next segment's, the time of day runs on from `wall`.
struct DaySegment {
  ClusterTime start{};
  WallTime wall{};
  int32_t gain_ppb = 0;  // on cluster time
  FRAMEALIGN_FIELDS(start, wall, gain_ppb)
  bool operator==(const DaySegment&) const = default;
};

// The day's segments from `start` until the next line's belong to one unbroken stretch of cluster time.
struct DayLine {
  ClusterTime start{};
  ClusterTime reaches_back_to{};  // into the time that was skipped before it
  ClusterTime revised{};          // when a conductor last changed it, or took it over
  uint32_t era = 0;               // that it began in
  bool is_fresh_start = false;    // no node remembered an earlier time
  FRAMEALIGN_FIELDS(start, reaches_back_to, revised, era, is_fresh_start)
  bool operator==(const DayLine&) const = default;
};

struct DayMap {
  std::vector<DaySegment> segments;
  std::vector<DayLine> lines;
  FRAMEALIGN_FIELDS(segments, lines)
  bool operator==(const DayMap&) const = default;
};

struct Handover {
  ClusterTime at{};
  Duration jumps_before{};  // of the lineage
  Duration jumps_after{};
  Duration unsteady{};  // the part of this jump that only a change of rate could have used
  FRAMEALIGN_FIELDS(at, jumps_before, jumps_after, unsteady)
};

// Cluster time that never passed: a new era began at `to`, this far above the time before.
struct Skip {
  ClusterTime to{};
  Duration length{};
  uint32_t era = 0;
  bool measured = false;  // by a clock that knew both times; until then `length` is a guess
  Duration longest{};     // that it can be, by the latest time that the conductor knew to have been used
  FRAMEALIGN_FIELDS(to, length, era, measured, longest)
  bool operator==(const Skip&) const = default;
};

// What the conductor publishes. Any node passes it on, and the newest wins.
struct View {
  static constexpr auto kType = MessageType::view;
  uint32_t era = 0;      // 0: there is no timebase yet
  uint64_t epoch = 0;    // one conductor's time in office
  uint64_t version = 0;  // within the epoch; before any, how recent the `day` from a node's disk is
  std::string conductor;
  std::vector<Member> members;      // before any election, a node lists the seats that it was configured with
  std::vector<Beat> beats;          // oldest first; where ticks nearly coincide, the older beat's wins
  Duration allowance{};             // for handovers, in the bound of a clock that is out of touch; fixed for the era
  std::vector<DaySegment> day;      // by start; the first also reaches back
  std::vector<Handover> handovers;  // the recent ones, oldest first
  std::vector<Sharing> sharing;     // each family's by start; its first also reaches back
  std::vector<Skip> skips;          // the recent ones, oldest first
  std::vector<DayLine> day_lines;   // by start
  History history;
  FRAMEALIGN_FIELDS(era, epoch, version, conductor, members, beats, allowance, day, handovers, sharing, skips,
                    day_lines, wire::kPeersOnly, wire::kMayEnd, history)

  bool newer_than(const View& other) const {
    return std::tie(era, epoch, version) > std::tie(other.era, other.epoch, other.version);
  }
};

// As a gateway sends it to a plain client.
struct PublicView : View {
  static constexpr auto kLayout = wire::Layout::packed;
};

struct CameraPhase {
  FrameRate rate;
  ClusterTime exposure{};  // a recent capture time
  Duration bound{};
  Genlock genlock = Genlock::undeclared;
  uint64_t camera = 0;  // a hash of its name
  bool is_labelled = false;
  FRAMEALIGN_FIELDS(rate, exposure, bound, genlock, camera, wire::kMayEnd, is_labelled)
};

// From an agent to any one node, a few times a second, for the conductor to fit the beats to.
struct PhaseReport {
  static constexpr auto kType = MessageType::phase_report;
  uint32_t era = 0;
  std::vector<CameraPhase> cameras;
  uint32_t untimed = 0;  // cameras that are left out, for want of an anchor or a clock lock
  FRAMEALIGN_FIELDS(era, cameras, untimed)
};

}  // namespace framealign
