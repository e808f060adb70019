#include "node/store/agent_roll.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {

void AgentRoll::note_heard(const std::string& agent) {
  heard_.insert(agent);
  ++edition_;
  if (const auto silence = silent_.find(agent); silence != silent_.end()) forget_silence(silence);
}

void AgentRoll::note_left(const std::string& agent) {
  heard_.erase(heard_.find(agent));
  ++edition_;
}

void AgentRoll::note_silent(const std::string& agent, MachineTime now) {
  note_left(agent);
  if (heard_.contains(agent)) return;
  if (silent_.size() == kMaxConnectionsPerNode)
    forget_silence(std::ranges::min_element(silent_, {}, [](const auto& silence) { return silence.second; }));
  silent_.emplace(agent, now);
  recent_silences_.insert(now);
}

std::vector<std::string> AgentRoll::lately_heard() const {
  std::set<std::string> agents(heard_.begin(), heard_.end());
  for (const auto& [agent, since] : recent_silences()) agents.insert(agent);
  return {agents.begin(), agents.end()};
}

std::map<std::string, MachineTime> AgentRoll::recent_silences() const {
  std::map<std::string, MachineTime> recent = silent_;
  std::erase_if(recent, [this](const auto& silence) { return !recent_silences_.contains(silence.second); });
  return recent;
}

void AgentRoll::expect(const std::vector<std::string>& agents, MachineTime now) {
  for (const std::string& agent : agents) {
    note_heard(agent);
    note_silent(agent, now);
  }
}

void AgentRoll::forget_silence(std::map<std::string, MachineTime>::iterator silence) {
  recent_silences_.extract(silence->second);
  silent_.erase(silence);
}

std::optional<MachineTime> AgentRoll::silent_since(const std::string& agent) const {
  const auto silence = silent_.find(agent);
  return silence == silent_.end() ? std::nullopt : std::optional(silence->second);
}

std::optional<MachineTime> AgentRoll::any_silent_since() const {
  return recent_silences_.empty() ? std::nullopt : std::optional(*recent_silences_.begin());
}

uint64_t AgentRoll::edition(MachineTime now) {
  for (; !recent_silences_.empty() && now - *recent_silences_.begin() > kLeastHistory; ++edition_)
    recent_silences_.erase(recent_silences_.begin());
  return edition_;
}

}  // namespace framealign
