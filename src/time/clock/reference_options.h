#pragma once

#include <optional>

#include "base/core/address.h"
#include "base/core/time.h"

namespace framealign {

struct ReferenceOptions {
  std::optional<Address> server;  // of NTP; without one, this machine's own time of day is the reference
  Duration error{};               // beyond any that the server states
};

}  // namespace framealign
