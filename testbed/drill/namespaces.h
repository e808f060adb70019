#pragma once

#include <cstdint>
#include <vector>

#include "base/files/descriptor.h"

namespace framealign::drill {

inline constexpr int kMtu = 1500;

// A network namespace whose cables are tun devices. It lasts while these are open, or a process is in it.
struct TestHost {
  Descriptor network;
  std::vector<Descriptor> cables;  // they never block
};

// Each address is in host order, and has a cable that leads to the rest of its /16.
Result<TestHost> make_test_host(const std::vector<uint32_t>& addresses);

// A process that lacks the privilege moves into a user namespace of its own, so it must not have started a thread.
// On failure it is left as it was.
Result<> gain_right_to_make_networks();

}  // namespace framealign::drill
