#include "node/store/agent_roll.h"

#include <algorithm>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kKeptGoodbyes = 4096;

}  // namespace

// Earlier releases kept a silence in the facts under the bare name.
void AgentRoll::note_heard(const AgentIdentity& agent) {
  std::erase(departed_, agent.instance);  // a clone may have said goodbye for it
  forget_silence_of(agent.instance);
  for (const std::string& key : {agent.machine(), agent.name}) {
    if (const auto silence = silent_.find(key); silence != silent_.end()) forget_silence(silence);
  }
  heard_.insert(agent.machine());
  instances_[agent.machine()] = agent.instance;
  ++edition_;
}

void AgentRoll::note_left(const std::string& agent) {
  heard_.erase(heard_.find(agent));
  if (!heard_.contains(agent)) {
    instances_.erase(agent);
    succeeded_.erase(agent);
  }
  ++edition_;
}

bool AgentRoll::is_succeeded(const AgentIdentity& agent) const {
  const auto last = succeeded_.find(agent.machine());
  return last != succeeded_.end() && last->second == agent.instance;
}

void AgentRoll::note_silent(const std::string& agent, uint64_t instance, MachineTime now) {
  note_left(agent);
  add_silence(agent, instance, now);
}

void AgentRoll::learn_of(const SilentAgent& agent, MachineTime now) {
  add_silence(agent.machine, agent.instance, now - std::clamp(agent.silent_for, 0ns, kLeastHistory));
}

void AgentRoll::add_silence(const std::string& agent, uint64_t instance, MachineTime since) {
  if (instances_.contains(agent) || is_heard_or_gone(instance)) return;
  if (silent_.size() == kMaxConnectionsPerNode)
    forget_silence(std::ranges::min_element(silent_, {}, [](const auto& silence) { return silence.second; }));
  instances_[agent] = instance;
  silent_.emplace(agent, since);
  recent_silences_.insert(since);
  ++edition_;
}

void AgentRoll::note_goodbye(uint64_t instance) {
  if (std::ranges::count(departed_, instance) == 0) departed_.push_back(instance);
  if (departed_.size() > kKeptGoodbyes) departed_.erase(departed_.begin());
  ++edition_;
  forget_silence_of(instance);
}

void AgentRoll::forget_silence_of(uint64_t instance) {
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

std::vector<SilentAgent> AgentRoll::recent_silences(MachineTime now) const { return silences(now, true); }
std::vector<SilentAgent> AgentRoll::older_silences(MachineTime now) const { return silences(now, false); }

std::vector<SilentAgent> AgentRoll::silences(MachineTime now, bool recent) const {
  std::vector<SilentAgent> found;
  for (const auto& [agent, since] : silent_) {
    if (recent_silences_.contains(since) == recent) found.push_back({agent, instances_.at(agent), now - since});
  }
  return found;
}

void AgentRoll::read_from(const Facts& facts, MachineTime now) {
  departed_ = facts.departed_agents;
  for (size_t i = 0; i < facts.agents.size(); ++i) {
    const uint64_t instance = i < facts.agent_instances.size() ? facts.agent_instances[i] : 0;
    add_silence(facts.agents[i], instance, now);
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

bool AgentRoll::is_heard_or_gone(uint64_t instance) const {
  const auto is_it = [&](const auto& each) { return each.second == instance && heard_.contains(each.first); };
  return std::ranges::any_of(instances_, is_it) || std::ranges::count(departed_, instance) > 0;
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
