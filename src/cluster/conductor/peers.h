#pragma once

#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <string>

#include "base/core/host.h"
#include "cluster/conductor/lease.h"
#include "cluster/conductor/messages.h"

namespace framealign::conductor {

inline constexpr size_t kMaxMembers = 1024;
inline constexpr Duration kWarningInterval = 60s;

struct Peer {
  Status status;
  Stamp stamp;  // of the newest beacon believed
  MachineTime heard{};
  // Calls go to the address that it advertises, so whoever answers is really there. This is the last such call.
  Stamp answered{.time = MachineTime::min()};
  uint16_t newest_version = 0;

  bool live(MachineTime now) const { return now - heard < kLease; }
};

// Exchanges beacons, and remembers the last word of each node that both hears and is heard.
class Peers {
 public:
  using Table = std::map<std::string, Peer, std::less<>>;
  struct Heard {
    Beacon beacon;
    bool believed = false;
    bool newest = false;  // believed, and not overtaken by a later beacon
  };

  Peers(Host& host, std::string own_name);

  uint64_t instance() const { return instance_; }
  // Later than every stamp before it.
  Stamp stamp();

  // Empty for anything that is not a beacon from another node.
  std::optional<Heard> hear(const Datagram& datagram);
  void answer(const Datagram& datagram, const Beacon& call, const Status& own, bool granted);
  // By each network that the member has, from that network's socket.
  void call(const std::array<DatagramSocket*, kMostNetworks>& sockets, const Member& member, const Status& own);
  void forget_the_long_silent();

  const Peer* find(std::string_view name) const;
  const Peer* find_live(std::string_view name) const;
  auto live() const {
    return table_ | std::views::values | std::views::filter([now = host_.now()](auto& peer) { return peer.live(now); });
  }
  const Table& all() const { return table_; }
  std::vector<Member> namesakes() const;            // that are ignored, since another node that runs has the name
  std::vector<uint64_t> ignored_instances() const;  // of those, the ones that also claim its address

 private:
  struct Namesake {
    Address address;
    MachineTime first_heard;
    MachineTime last_heard;
    uint64_t instance = 0;
  };

  bool admit(const Beacon& beacon, MachineTime now);
  const Namesake& note_namesake(const Beacon& beacon, MachineTime now);
  bool runs_beside(const Peer& holder, const Namesake& namesake) const;

  Host& host_;
  std::string own_name_;
  uint64_t instance_;
  MachineTime last_stamp_ = MachineTime::min();
  MachineTime next_warning_ = MachineTime::min();
  Table table_;
  std::map<std::string, Namesake> namesakes_;
};

}  // namespace framealign::conductor
