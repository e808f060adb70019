#pragma once

#include "base/wire/channel_messages.h"

namespace framealign::control {

struct PoolUse {
  size_t size = 0;
  size_t by_all = 0;
  size_t by_key = 0;
};

// A key may take one more only while it leaves as many free as it has. So one key gets half, and several never get all.
inline OrRefusal<> check_share(const Identity& key, const PoolUse& use, std::string_view things, Refusal::Kind kind) {
  if (use.by_all >= use.size) return refusal(kind, "there are {} {}, which is the limit", use.size, things);
  if (key.may(Action::administer) || use.by_key + 1 < use.size - use.by_all) return {};
  return refusal(kind, "the key \"{}\" has {} {}, which is its share", key.key_name, use.by_key, things);
}

}  // namespace framealign::control
