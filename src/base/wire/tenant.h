#pragma once

#include <string>

#include "base/wire/entry.h"

namespace framealign {

// The high half of an agent's instance stands for the path of its spool, so it is the same for the next agent there.
constexpr uint64_t agent_instance(uint64_t spool_path, uint64_t random) { return (spool_path << 32) | (random >> 32); }

// The slot of a Release by which an agent says that nothing is left to save of those that had its spool before it.
inline constexpr uint32_t kEarlierAgents = 0;

// One process of an agent, as a store sees it.
struct AgentIdentity {
  uint64_t instance = 0;
  std::string name;
  std::string host;  // a spare may be given the name of the machine that it replaces
  FRAMEALIGN_FIELDS(instance, name, host)

  std::string machine() const { return name + '@' + host; }
  bool shares_machine_with(const AgentIdentity& other) const {
    return instance == other.instance || (name == other.name && host == other.host);
  }
  bool shares_spool_with(const AgentIdentity& other) const {
    return shares_machine_with(other) && instance >> 32 == other.instance >> 32;
  }
};

struct SilentAgent {
  std::string machine;
  uint64_t instance = 0;
  Duration silent_for{};
  FRAMEALIGN_FIELDS(machine, instance, silent_for)
};

struct CameraTenure {
  std::string camera;
  uint64_t tenure = 0;
  FRAMEALIGN_FIELDS(camera, tenure)
};

// An agent that has had a camera's name, and has not said that all of its frames are saved.
struct Tenant {
  std::string camera;
  AgentIdentity agent;
  uint64_t tenure = 0;
  bool displaced = false;  // another machine has had the name since
  FRAMEALIGN_FIELDS(camera, agent, tenure, displaced)
};

}  // namespace framealign
