#pragma once

#include <cstdint>

#include "base/files/descriptor.h"

namespace framealign::drill {

inline constexpr int kMtu = 1500;

// A network namespace whose one cable is a tun device. It lasts while these are open, or a process is in it.
struct TestHost {
  Descriptor network;
  Descriptor cable;  // never blocks
};

// `address` is in host order, and the cable leads to the rest of its /16.
Result<TestHost> make_test_host(uint32_t address);

// A process that lacks the privilege moves into a user namespace of its own, so it must not have started a thread.
// On failure it is left as it was.
Result<> gain_right_to_make_networks();

}  // namespace framealign::drill
