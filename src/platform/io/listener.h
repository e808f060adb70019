#pragma once

#include <memory>

#include "platform/io/switchboard.h"

namespace framealign::io {

Result<std::unique_ptr<Listener>> open_listener(Switchboard& board, const Address& at, Listener::Accept accept);

}  // namespace framealign::io
