#pragma once

#include <memory>

#include "testbed/drill/vantage.h"

namespace framealign::drill {

// A real UDP socket whose datagrams are lost, queued and delayed as the scenario's network would do it.
Result<std::unique_ptr<DatagramSocket>> open_impaired_datagrams(Vantage& vantage, const DatagramOptions& options,
                                                                DatagramSocket::Receive receive);

}  // namespace framealign::drill
