#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign {

// `anyone` is every peer of a cluster that runs without keys, on loopback.
enum class Role : uint8_t { anyone, node, agent, output, viewer, admin };
// A key with a least delay may not `watch`. Only what withholds its younger frames may ask for `watch_the_past`.
enum class Action : uint8_t { read_time, publish, watch, watch_the_past, act_as_node, view_status, administer };

using KeyId = std::array<std::byte, 16>;  // the role, then a hash of the grant; not secret

// Who a peer has proved to be.
struct Identity {
  std::string key_name;
  Role role = Role::anyone;
  std::vector<std::string> cameras{"*"};  // shell patterns
  int8_t highest_priority = INT8_MAX;     // that its outputs are given, whatever they ask for
  KeyId key_id{};                         // of a link's peer
  Duration least_delay{};                 // from a frame's capture until it may have it

  bool may(Action action) const;
  bool may(Action action, const std::string& camera) const;
  std::string why_it_may_not_watch() const;
  int8_t allowed_priority(int8_t asked) const { return asked < highest_priority ? asked : highest_priority; }
};

// Names of cameras, nodes, agents and outputs: 1 to kMaxNameBytes bytes of UTF-8, without control characters.
Result<> check_name(std::string_view name);

}  // namespace framealign
