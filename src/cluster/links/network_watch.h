#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "base/core/host.h"
#include "base/wire/reports.h"

namespace framealign {

// Finds out whether this machine really has both networks, for status. Nothing on a frame's path waits for it.
// It sends one member after another a probe on each, and holds it against a network if only the other is answered.
class NetworkWatch {
 public:
  NetworkWatch(Host& host, const View& view, std::string own_node = {})
      : host_(host), view_(view), own_node_(std::move(own_node)) {}

  void maintain(MachineTime now);  // a few times a second
  NetworkReport report() const;

 private:
  struct Round {
    uint64_t first_nonce = 0;
    MachineTime sent;
    std::array<bool, kMostNetworks> answered{};
  };
  struct Silence {
    MachineTime since;
    int rounds = 0;
  };

  std::vector<const Member*> members_on_both() const;
  void probe(const Member& member, MachineTime now);
  void on_reply(const Datagram& datagram);
  void judge(const Round& round);
  std::string find_shared_interface(const std::vector<const Member*>& members) const;

  Host& host_;
  const View& view_;
  std::string own_node_;
  std::unique_ptr<DatagramSocket> socket_;
  std::deque<Round> rounds_;
  std::array<Silence, kMostNetworks> silences_{};
  std::string shared_interface_;
  uint64_t turn_ = 0;
  MachineTime next_round_ = MachineTime::min();
  MachineTime next_look_at_routes_ = MachineTime::min();
};

}  // namespace framealign
