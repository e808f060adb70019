#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "node/store/lasting_facts.h"

namespace framealign {

// The agents that have fallen silent without a goodbye. Their machines may be capturing runs that nobody has heard of.
// Each goes by AgentIdentity::machine(), since two machines may have one name.
class AgentRoll {
 public:
  // One call for each link that begins to be heard, and one when it stops.
  void note_heard(const AgentIdentity& agent);
  void note_silent(const std::string& agent, uint64_t instance, MachineTime now);
  void learn_of(const SilentAgent& agent, MachineTime now);  // from another store
  void note_left(const std::string& agent);
  // Here or at another store. A store that was down or cut off then asks the others about its silent ones.
  void note_goodbye(uint64_t instance);
  // The next agent has answered for this one. If its link lingers, the goodbye must be repeated when that ends.
  void note_succeeded(const std::string& agent, uint64_t instance) { succeeded_[agent] = instance; }
  bool is_succeeded(const AgentIdentity& agent) const;
  std::vector<uint64_t> silent_instances() const;
  std::vector<uint64_t> departed_among(std::vector<uint64_t> instances) const;
  // What a store keeps through a restart, after which those agents are silent until they call.
  void write_to(Facts& facts) const;
  void read_from(const Facts& facts, MachineTime now);

  std::optional<MachineTime> silent_since(const std::string& agent) const;
  bool any_silent() const { return !silent_.empty(); }
  bool is_heard_or_gone(uint64_t instance) const;
  // The earliest, of machines whose clocks can still align a frame.
  std::optional<MachineTime> any_silent_since() const;
  std::vector<SilentAgent> recent_silences(MachineTime now) const;  // all of those
  std::vector<SilentAgent> older_silences(MachineTime now) const;
  const std::multiset<std::string>& heard() const { return heard_; }
  uint64_t edition(MachineTime now);  // rises whenever one of those answers may have changed

 private:
  std::vector<SilentAgent> silences(MachineTime now, bool recent) const;
  void add_silence(const std::string& agent, uint64_t instance, MachineTime since);
  void forget_silence_of(uint64_t instance);
  void forget_silence(std::map<std::string, MachineTime>::iterator silence);

  std::multiset<std::string> heard_;
  std::map<std::string, MachineTime> silent_;
  std::multiset<MachineTime> recent_silences_;
  std::map<std::string, uint64_t> instances_;  // of those that are heard or silent
  std::vector<uint64_t> departed_;             // the latest instances to say goodbye
  std::map<std::string, uint64_t> succeeded_;  // on the machines that are heard
  uint64_t edition_ = 0;
};

}  // namespace framealign
