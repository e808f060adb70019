#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/core/host.h"
#include "base/wire/crystal_stamps.h"
#include "time/clock/estimator.h"
#include "time/clock/reference_options.h"

namespace framealign::timing {

// A time that this machine shares with others by some other means, such as GNSS or PTP. Cluster time does not depend on
// it. It only tells how long each direction of a round trip took.
class OutsideReference {
 public:
  OutsideReference(Host& host, ReferenceOptions options);
  Result<> open();

  std::optional<ReferenceStamp> at(MachineTime time) const;  // near the present, while it can be believed
  // The same trip with its time on the path taken out, given the node's stamp of its answer. Empty if either reference
  // is missing or in doubt.
  std::optional<RoundTrip> shorten(const RoundTrip& trip, const Address& node,
                                   const std::optional<ReferenceStamp>& theirs);
  bool disagrees() const { return host_.now() < disagrees_until_; }  // with the round trips
  std::string problem() const;

 private:
  // The least that each direction took by the references, and that a round trip did.
  struct Least {
    Duration up = Duration::max();
    Duration down = Duration::max();
    Duration round_trip = Duration::max();
    Duration error{};  // the greatest
  };
  struct PathRecord {
    std::optional<Least> best;  // of the spell with the quickest round trip
    Least spell;
    MachineTime spell_ends{};

    bool add(const Least& trip, MachineTime now);  // true if it ends a spell in which a reference had moved
    bool seems_moved() const;
  };

  void ask();
  void receive(const Datagram& datagram);
  void note(MachineTime asked, WallTime received, WallTime sent, MachineTime returned, Duration error);
  std::optional<ReferenceStamp> reading_at(MachineTime time) const;

  Host& host_;
  ReferenceOptions options_;
  std::unique_ptr<DatagramSocket> socket_;
  Ticker ticker_;
  uint64_t nonce_ = 0;
  MachineTime asked_{};
  Duration least_spacing_{};  // of questions, since the server has refused some
  std::string_view servers_fault_;

  std::optional<OffsetRange> range_;
  MachineTime origin_{};
  WallTime its_origin_{};
  MachineTime heard_{};
  MachineTime settles_at_ = MachineTime::min();  // after a step

  std::map<std::pair<Address, Network>, PathRecord> paths_;
  MachineTime disagrees_until_ = MachineTime::min();
  bool node_has_none_ = false;
};

}  // namespace framealign::timing
