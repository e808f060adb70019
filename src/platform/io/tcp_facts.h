#pragma once

#include <optional>

#include "base/core/host.h"

struct tcp_info;  // NOLINT(readability-identifier-naming): the kernel's

namespace framealign::io {

size_t bytes_in_flight(const tcp_info& info);

// Asks the kernel about one TCP socket.
class TcpFacts {
 public:
  const LinkFacts& read(int socket, MachineTime now);
  const LinkFacts& recent(int socket, MachineTime now);  // saves the system call if it has just been made

 private:
  LinkFacts latest_;
  MachineTime read_at_ = MachineTime::min();
  uint32_t out_of_order_ = 0;  // packets received
  std::optional<MachineTime> out_of_order_at_;
};

}  // namespace framealign::io
