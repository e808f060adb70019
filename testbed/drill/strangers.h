#pragma once

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "base/core/address.h"

namespace framealign::drill {

// Holds connections open to the drill's own nodes, on loopback, and opens again each one that a node closes. A third
// say nothing, a third begin a TLS handshake and stall, and a third send noise.
class Strangers {
 public:
  Strangers(std::span<const Address> nodes, size_t count);

  uint64_t connections_made() const { return connections_made_; }

 private:
  void hold(const std::stop_token& stop, const std::vector<uint16_t>& ports, size_t count);

  std::atomic<uint64_t> connections_made_{0};
  std::jthread thread_;
};

}  // namespace framealign::drill
