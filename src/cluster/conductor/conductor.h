#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/view.h"
#include "cluster/conductor/messages.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

struct ConductorOptions {
  std::string name;
  Address listen;             // it binds the UDP port here
  Address advertise;          // how others reach this node
  std::vector<Member> seats;  // the 1, 3 or 5 voters; a node that is not among them just joins
  uint8_t probe_dscp = kProbeDscp;
  std::optional<Duration> declared_asymmetry;  // of its paths to other nodes
  std::optional<Duration> declared_round_trip;
  std::optional<ReferenceOptions> reference;
  DayMap day;                   // from this node's disk
  std::vector<Member> members;  // as its disk remembers them
  ClusterTime members_as_of{};
  conductor::Succession succession;    // from this node's disk
  std::vector<Member> replaced_seats;  // the same
  conductor::Enrolment enrolment;      // the same
  std::string rack;
  Address second_address;
  std::optional<Address> second_listen;  // unless `listen` takes both networks
  History history;                       // from this node's disk
  bool has_lost_its_history = false;     // that disk is blank or rolled back, so `day` is at most a keepsake's
  bool may_found = true;
  bool is_arbiter = false;
  std::optional<BuildingLine> building_line;
};

// Every node's part in the lease, the timebase, the member list and the beats. It also answers clock probes.
class Conductor {
 public:
  static Result<std::unique_ptr<Conductor>> start(Host& host, const ConductorOptions& options,
                                                  std::function<void(const View&)> on_view);
  virtual ~Conductor() = default;

  // The newest era and time on this node's disk. It does not vote before the first call.
  virtual void note_stored(uint32_t era, ClusterTime newest) = 0;
  virtual void note_history_is_whole() = 0;                  // its disk only seemed to be blank
  virtual void note_horizon(ClusterTime horizon) = 0;        // its ring has overwritten the frames before this
  virtual void note_skips(std::span<const Skip> skips) = 0;  // that its disk has kept
  virtual void on_phase_report(uint64_t agent_instance, const PhaseReport& report, const KeyId& key) = 0;
  // They count only while no disk and no conductor has told this node of the members.
  virtual void recall_members(std::span<const Member> members) = 0;
  // Takes over a link whose Hello said Purpose::conduct; its peer may act as a node. Null if the link was dropped.
  virtual Link::Handler* adopt(std::unique_ptr<Link> link, const Hello& hello) = 0;

  virtual void move_to_rack(std::string rack) = 0;
  virtual void begin_draining() = 0;  // shows as draining, and hands the lease over if it has it
  virtual void begin_retiring() = 0;  // the same, but it will not be back, so a spare node gets its seat
  virtual void leave() = 0;           // asks to be taken off the member list, once there is a conductor to do that
  virtual bool has_left() const = 0;
  virtual Result<> promote() = 0;         // an engineer's order to lead without a majority
  virtual void allow_founding() = 0;      // an engineer's word that seats which remember nothing are a new cluster's
  virtual Result<> raise_protocol() = 0;  // to this release's newest, if it leads and every member speaks that

  virtual const View& view() const = 0;
  virtual const DayMap& day() const = 0;          // the view's, and whatever else this node knows of the past
  virtual bool view_is_current() const = 0;       // the conductor is heard, and has no newer one
  virtual std::vector<Member> seats() const = 0;  // those who hold them now
  virtual Votes votes() const = 0;
  virtual std::vector<Member> namesakes() const = 0;  // nodes that run under the name of another
  virtual conductor::Succession succession() const = 0;
  virtual const std::vector<Member>& replaced_seats() const = 0;  // at the addresses that they have moved from
  virtual const conductor::Enrolment& enrolment() const = 0;
  virtual void note_enrolment_kept(uint64_t charter_version) = 0;  // it is on this node's disk
  // It is a member, with the view and the time, and agrees on the seats. If it has a seat, it can also vote, and
  // continue that time.
  virtual bool could_take_over() const = 0;
  virtual bool leading() const = 0;
  virtual std::optional<ClockReading> now() const = 0;
  virtual ClockReport clock_report() const = 0;
};

}  // namespace framealign
