#pragma once

#include <memory>

#include "platform/io/gate.h"
#include "platform/io/loop.h"

namespace framealign::io {

// `gate` is null for a host with no key.
Result<std::unique_ptr<DatagramSocket>> open_udp_socket(Loop& loop, const Gate* gate, const DatagramOptions& options,
                                                        DatagramSocket::Receive receive);

}  // namespace framealign::io
