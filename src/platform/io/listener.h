#pragma once

#include <memory>

#include "platform/io/connection_table.h"

namespace framealign::io {

Result<std::unique_ptr<Listener>> open_listener(ConnectionTable& board, const Address& at, Listener::Accept accept);

}  // namespace framealign::io
