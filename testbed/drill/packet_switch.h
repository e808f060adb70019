#pragma once

#include <memory>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "testbed/drill/namespaces.h"
#include "testbed/drill/network.h"

namespace framealign::drill {

// Gives each station a network namespace, and carries their IP packets as the stations' wiring says. What is sent to
// any other address goes nowhere.
class PacketSwitch {
 public:
  // After gain_right_to_make_networks(). The stations outlive it. `second` is empty, or has them all on a second
  // network.
  static Result<std::unique_ptr<PacketSwitch>> create(std::span<Station> stations, uint64_t seed,
                                                      std::span<Station> second = {});
  PacketSwitch(std::span<Station> first, std::span<Station> second) : stations_{first, second} {}
  PacketSwitch(const PacketSwitch&) = delete;
  PacketSwitch& operator=(const PacketSwitch&) = delete;
  ~PacketSwitch();

  static std::string host_of(StationId station);
  int network_of(StationId station) const { return hosts_.at(station).network.get(); }
  // A kernel that lost power knows none of its old connections.
  Result<> reboot(StationId station);

 private:
  class Port;

  Result<TestHost> make_host(StationId station) const;

  std::array<std::span<Station>, kMostNetworks> stations_;
  std::vector<TestHost> hosts_;
  std::vector<std::jthread> threads_;  // one for what each station sends
};

}  // namespace framealign::drill
