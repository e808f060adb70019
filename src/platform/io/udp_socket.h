#pragma once

#include <memory>

#include "platform/io/authorizer.h"
#include "platform/io/lane_table.h"
#include "platform/io/loop.h"

namespace framealign::io {

// `authorizer` is null for a host with no key.
Result<std::unique_ptr<DatagramSocket>> open_udp_socket(Loop& loop, Authorizer* authorizer, LaneTable& lanes,
                                                        const DatagramOptions& options,
                                                        DatagramSocket::Receive receive);

}  // namespace framealign::io
