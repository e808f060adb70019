#include "node/store/agent_roll.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kKeptGoodbyes = 4096;

}  // namespace

void AgentRoll::note_heard(const std::string& agent, uint64_t instance) {
  heard_.insert(agent);
  instances_[agent] = instance;
  ++edition_;
  if (const auto silence = silent_.find(agent); silence != silent_.end()) forget_silence(silence);
}

void AgentRoll::note_left(const std::string& agent) {
  heard_.erase(heard_.find(agent));
  if (!heard_.contains(agent)) instances_.erase(agent);
  ++edition_;
}

void AgentRoll::note_silent(const std::string& agent, uint64_t instance, MachineTime now) {
  note_left(agent);
  if (heard_.contains(agent)) return;
  instances_[agent] = instance;
  if (silent_.size() == kMaxConnectionsPerNode)
    forget_silence(std::ranges::min_element(silent_, {}, [](const auto& silence) { return silence.second; }));
  silent_.emplace(agent, now);
  recent_silences_.insert(now);
}

void AgentRoll::note_goodbye(uint64_t instance) {
  if (std::ranges::count(departed_, instance) == 0) departed_.push_back(instance);
  if (departed_.size() > kKeptGoodbyes) departed_.erase(departed_.begin());
  ++edition_;
  const auto silence = std::ranges::find(silent_, instance, [&](const auto& each) { return instances_[each.first]; });
  if (silence != silent_.end()) forget_silence(silence);
}

std::vector<uint64_t> AgentRoll::silent_instances() const {
  std::vector<uint64_t> instances;
  instances.reserve(silent_.size());
  for (const auto& [agent, since] : silent_) instances.push_back(instances_.at(agent));
  return instances;
}

std::vector<uint64_t> AgentRoll::departed_among(std::vector<uint64_t> instances) const {
  if (instances.empty()) return {};
  std::ranges::sort(instances);
  std::vector<uint64_t> departed = departed_;
  std::erase_if(departed, [&](uint64_t each) { return each == 0 || !std::ranges::binary_search(instances, each); });
  return departed;
}

void AgentRoll::write_to(Facts& facts) const {
  facts.agents.clear();
  facts.agent_instances.clear();
  for (const auto& [agent, instance] : instances_) {
    const std::optional<MachineTime> since = silent_since(agent);
    if (since && !recent_silences_.contains(*since)) continue;
    facts.agents.push_back(agent);
    facts.agent_instances.push_back(instance);
  }
  facts.departed_agents = departed_;
}

std::map<std::string, MachineTime> AgentRoll::recent_silences() const {
  std::map<std::string, MachineTime> recent = silent_;
  std::erase_if(recent, [this](const auto& silence) { return !recent_silences_.contains(silence.second); });
  return recent;
}

void AgentRoll::read_from(const Facts& facts, MachineTime now) {
  departed_ = facts.departed_agents;
  for (size_t i = 0; i < facts.agents.size(); ++i) {
    const uint64_t instance = i < facts.agent_instances.size() ? facts.agent_instances[i] : 0;
    note_heard(facts.agents[i], instance);
    note_silent(facts.agents[i], instance, now);
  }
}

void AgentRoll::forget_silence(std::map<std::string, MachineTime>::iterator silence) {
  recent_silences_.extract(silence->second);
  if (!heard_.contains(silence->first)) instances_.erase(silence->first);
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
