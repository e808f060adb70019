#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/result.h"

namespace framealign {

// `anyone` is every peer of a cluster that runs without keys, on loopback.
enum class Role : uint8_t { anyone, node, agent, output, viewer, admin };
enum class Action : uint8_t { read_time, publish, watch, act_as_node, view_status, administer };

using KeyId = std::array<std::byte, 16>;  // the role, then a hash of the grant; not secret

// Who a peer has proved to be.
struct Identity {
  std::string key_name;
  Role role = Role::anyone;
  std::vector<std::string> cameras{"*"};  // shell patterns
  int8_t highest_priority = INT8_MAX;     // that its outputs are given, whatever they ask for
  KeyId key_id{};                         // of a link's peer

  bool may(Action action) const;
  bool may(Action action, const std::string& camera) const;
  int8_t allowed_priority(int8_t asked) const { return asked < highest_priority ? asked : highest_priority; }
};

// Names of cameras, nodes, agents and outputs: 1 to kMaxNameBytes bytes of UTF-8, without control characters.
Result<> check_name(std::string_view name);

}  // namespace framealign
