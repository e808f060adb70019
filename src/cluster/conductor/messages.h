#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "base/wire/time_messages.h"
#include "base/wire/view.h"
#include "time/beat/phase_sample.h"

// What nodes tell each other about the lease: beacons by datagram, and views and phases on `conduct` links.
namespace framealign::conductor {

// One moment of one process. Only that process reads meaning into `time`.
struct Stamp {
  uint64_t instance = 0;
  MachineTime time{};
  FRAMEALIGN_FIELDS(instance, time)
};

struct Edition {
  uint32_t era = 0;
  uint64_t epoch = 0;
  uint64_t version = 0;
  FRAMEALIGN_FIELDS(era, epoch, version)
  auto operator<=>(const Edition&) const = default;

  static Edition of(const View& view) { return {view.era, view.epoch, view.version}; }
  Edition first_of_epoch() const { return {era, epoch, 0}; }
};

// The highest era and the latest time that anyone is known to have used. They may come from different witnesses.
struct HighWater {
  uint32_t era = 0;
  ClusterTime time{};
  FRAMEALIGN_FIELDS(era, time)
};

// How good a conductor a seat would make, from worst to best.
enum class Fitness : uint8_t { unfit = 0, timeless = 1, departing = 2, fit = 3 };
enum class Office : uint8_t { none = 0, standing = 1, leading = 2 };
enum class Intent : uint8_t { stay = 0, drain = 1, leave = 2 };

inline constexpr int kBestTimeGrade = 64;
inline constexpr int kGoodTimeGrade = kBestTimeGrade - 2;

// A node that has taken over a seat.
struct Heir {
  uint8_t seat = 0;  // among the settings' seats, sorted by name
  std::string name;  // empty: the seat is vacant
  Edition named_in;  // the later naming wins
  FRAMEALIGN_FIELDS(seat, name, named_in)
  bool operator==(const Heir&) const = default;
};

inline Edition last_naming_of(std::span<const Heir> heirs) {
  return heirs.empty() ? Edition{} : std::ranges::max(heirs, {}, &Heir::named_in).named_in;
}

// Who holds the seats, for a node's disk.
struct Succession {
  uint64_t settings_hash = 0;  // of the seats that its settings named then
  uint64_t seats_hash = 0;
  std::vector<std::string> holders;
  std::vector<Heir> heirs;
  FRAMEALIGN_FIELDS(settings_hash, seats_hash, holders, heirs)
};

struct SeatMove {
  std::string from;
  Heir to;
  FRAMEALIGN_FIELDS(from, to)
  bool operator==(const SeatMove&) const = default;
};

// What the conductor is doing about the seats.
struct SeatPlan {
  Edition last_naming;
  bool vacancies_stay = false;  // there is no node to fill them, and none is named before a majority knows of one
  std::vector<SeatMove> moves;  // that it asks of their holders
  FRAMEALIGN_FIELDS(last_naming, vacancies_stay, moves)
  bool operator==(const SeatPlan&) const = default;
};

struct AdmittedDisk {
  std::string member;
  uint64_t disk = 0;
  FRAMEALIGN_FIELDS(member, disk)
  bool operator==(const AdmittedDisk&) const = default;
};

// A seat's latest holder. Holders of one seat have different turns, and so begin eras with different numbers.
struct Holding {
  uint64_t holder = 0;  // a hash of its name and address
  uint32_t turn = 0;    // how often the seat has changed hands
  FRAMEALIGN_FIELDS(holder, turn)
  bool operator==(const Holding&) const = default;
};

// Who the cluster is. Only a conductor writes it, every node keeps it on disk, and the highest version wins.
struct Charter {
  static constexpr auto kType = static_cast<MessageType>(176);
  uint64_t version = 0;
  uint16_t protocol = kOldestVersion;  // in use between the nodes
  std::vector<AdmittedDisk> disks;     // of the members, by name
  std::vector<std::string> seats;      // who holds them
  bool is_founding = false;            // no majority of admitted seats was there to witness it, so it needs none
  SeatPlan plan;
  std::vector<Holding> holdings;  // of each seat; none from a conductor of an earlier release
  FRAMEALIGN_FIELDS(version, protocol, disks, seats, is_founding, wire::kMayEnd, plan, wire::kPeersOnly, wire::kMayEnd,
                    holdings)
};

// A node's own place in the cluster, for its disk.
struct Enrolment {
  uint64_t disk = 0;  // random, and new whenever the disk has lost this record
  bool is_admitted = false;
  Charter charter;
  FRAMEALIGN_FIELDS(disk, is_admitted, charter)
};

// The version of the charter that a disk with these two bears out, or 0. It is the succession that refuses a seat's old
// holder, and that comes by another way than the charter.
inline uint64_t charter_kept_by(const Enrolment& enrolment, const Succession& succession) {
  return last_naming_of(succession.heirs) >= enrolment.charter.plan.last_naming ? enrolment.charter.version : 0;
}

struct Status {
  std::string name;
  Address address;
  uint64_t seats_hash = 0;  // votes count only between nodes that agree on the seats
  Edition edition;
  HighWater high_water;
  Office office = Office::none;
  Fitness fitness = Fitness::unfit;
  Intent intent = Intent::stay;
  bool disk_read = false;
  bool may_vote = false;
  uint8_t time_grade = 0;  // 0: it could not continue the time. Each grade above that halves the doubt.
  std::vector<Heir> heirs;
  MeasuredSkip skip;                                        // that a prober told this node of
  bool has_clear_link = false;                              // its calls have been answered quickly, again and again
  uint32_t jumped_era = 0;                                  // the latest that a prober told of
  ClusterTime highest_era_used_until = ClusterTime::max();  // as far as it knows
  ClusterTime horizon{};                                    // its ring has overwritten the frames before this
  bool knows_day_error = false;                             // it has the time, and a view
  Duration day_error{};                                     // of its wall clock, against the published time of day
  uint64_t holders_hash = 0;                                // of the names that hold the seats now
  std::vector<uint64_t> ignores;                            // instances that claim another node's name and address
  uint64_t disk = 0;
  bool is_admitted = false;
  uint64_t charter = 0;       // the version that it has
  uint64_t charter_kept = 0;  // and that is on its disk
  std::string rack;
  bool vacancies_stay = false;   // by its charter
  uint64_t settings_hash = 0;    // of the seats that its settings name
  bool misses_a_member = false;  // it does not hear one that its charter lists
  WallTime wall{};               // by its machine's clock
  bool retires = false;          // it drains for good, and not for a restart
  Address second_address;
  bool has_reference = false;  // `wall` and `day_error` are by an outside reference instead
  History history;
  bool has_lost_its_history = false;  // its disk is blank or rolled back, and it has had no conductor's view since
  bool is_arbiter = false;
  bool has_known_no_conductor = false;  // since its process started
  FRAMEALIGN_FIELDS(name, address, seats_hash, edition, high_water, office, fitness, intent, disk_read, may_vote,
                    time_grade, heirs, skip, has_clear_link, jumped_era, highest_era_used_until, horizon,
                    knows_day_error, day_error, holders_hash, ignores, disk, is_admitted, charter, charter_kept,
                    wire::kMayEnd, rack, vacancies_stay, settings_hash, wire::kMayEnd, misses_a_member, wire::kMayEnd,
                    wall, wire::kMayEnd, retires, wire::kMayEnd, second_address, has_reference, history,
                    has_lost_its_history, wire::kMayEnd, is_arbiter, has_known_no_conductor)

  bool has_time() const { return time_grade > 0; }
};

enum class BeaconType : uint8_t { call = 16, answer = 17 };

// A beacon is believed only if it echoes a recent stamp of its receiver. That defeats replays, and shows that the path
// works both ways.
struct Beacon {
  static constexpr auto kLayout = wire::Layout::growable;
  BeaconType type = BeaconType::call;
  uint16_t version = kOldestVersion;  // the oldest that the sender speaks
  uint16_t newest_version = kNewestVersion;
  Stamp stamp;
  Stamp echo;            // in an answer, the call's stamp; in a call, the last one heard
  bool granted = false;  // in an answer: the caller has this seat's vote for one lease
  Status status;
  FRAMEALIGN_FIELDS(type, version, newest_version, stamp, echo, granted, status)
};

// From a node toward the conductor.
struct PhaseRelay {
  static constexpr auto kType = static_cast<MessageType>(96);
  uint32_t era = 0;
  beat::PhaseBatch batch;
  std::vector<Skip> skips;  // from the follower's disk, if the view lacks any of them
  DayMap day;               // the same
  FRAMEALIGN_FIELDS(era, batch, skips, day)
};

}  // namespace framealign::conductor
