#pragma once

#include "base/wire/view.h"

namespace framealign {

// Where one of a site's relays listens.
struct RelayAddress {
  Address first;
  Address second;  // on the second network; with no host if it has none

  // Links reach it as they do a node.
  Member as_member() const { return {.name = "relay " + first.text(), .address = first, .second_address = second}; }
  bool operator==(const RelayAddress&) const = default;
};

}  // namespace framealign
