#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/wire/reports.h"
#include "node/store/ring/ring_owner.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

inline constexpr uint64_t kMinRingBytes = uint64_t{256} << 20;
inline constexpr uint64_t kFirstRingBytes = uint64_t{3840} << 20;  // of one that grows with the show

// What gives way once a disk is full of frames that a recording lacks: the oldest of those, or new ones.
enum class WhenFull : uint8_t { overwrite, refuse };

struct NodeOptions {
  std::string name;
  Address listen;
  Address advertise;
  std::vector<Member> seats;  // the voters, the same on every node; a node that is not among them just joins
  // The most for frames that can still be live, which is all that it holds. Those that do not fit depend on the disk.
  size_t memory_bytes = size_t{8} << 30;
  uint8_t probe_dscp = kProbeDscp;
  std::optional<Duration> declared_asymmetry;
  std::optional<Duration> declared_round_trip;
  std::optional<ReferenceOptions> reference;
  RingOwner ring_owner;
  WhenFull when_full = WhenFull::overwrite;
  Capacity capacity;  // only reported
  std::string rack;
  Address second_address;                // on a second network; with no host if it has none
  std::optional<Address> second_listen;  // unless `listen` takes both networks
  Disk* keepsake = nullptr;              // outlasts the ring's disk; only its side file is used
  bool may_found = true;                 // otherwise seats that remember no cluster wait for `promote`
  bool is_arbiter = false;
  std::optional<BuildingLine> building_line;
};

enum class Departure : uint8_t {
  restart,   // hands over live work, in a few seconds, and keeps its place and history
  for_good,  // also waits until its history has two copies elsewhere, then leaves the member list
};

// One process of the cluster: a store and a conductor.
class Node {
 public:
  // `on_stop` is called once a drain is over, or with the error that makes the node unable to go on.
  static Result<std::unique_ptr<Node>> start(Host& host, Disk& disk, const NodeOptions& options,
                                             std::function<void(Result<>)> on_stop);
  virtual ~Node() = default;

  virtual void move_to_rack(const std::string& rack) = 0;
  virtual void drain(Departure departure) = 0;
  virtual bool put_on_air(const PutOnAir& request) = 0;  // whether it could tell that source
  virtual bool leading() const = 0;
  virtual std::optional<ClockReading> cluster_now() const = 0;
  virtual WallTime time_of_day() const = 0;   // the cluster's, or else its machine's
  virtual size_t streams_served() const = 0;  // pairs of output and camera that this node sends frames for
  virtual CameraList cameras_since(ClusterTime time) = 0;
  virtual NodeReport report() const = 0;
};

}  // namespace framealign
