#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace framealign {

// The agents that have fallen silent without a goodbye. Their machines may be capturing runs that nobody has heard of.
class AgentRoll {
 public:
  // One call for each link that begins to be heard, and one when it stops.
  void note_heard(const std::string& agent);
  void note_silent(const std::string& agent, MachineTime now);
  void note_left(const std::string& agent);
  // What a store keeps through a restart, after which those agents are silent until they call.
  std::vector<std::string> lately_heard() const;
  void expect(const std::vector<std::string>& agents, MachineTime now);

  std::optional<MachineTime> silent_since(const std::string& agent) const;
  // The earliest, of machines whose clocks can still align a frame.
  std::optional<MachineTime> any_silent_since() const;
  std::map<std::string, MachineTime> recent_silences() const;  // all of those
  const std::multiset<std::string>& heard() const { return heard_; }
  uint64_t edition(MachineTime now);  // rises whenever one of those answers may have changed

 private:
  void forget_silence(std::map<std::string, MachineTime>::iterator silence);

  std::multiset<std::string> heard_;
  std::map<std::string, MachineTime> silent_;
  std::multiset<MachineTime> recent_silences_;
  uint64_t edition_ = 0;
};

}  // namespace framealign
