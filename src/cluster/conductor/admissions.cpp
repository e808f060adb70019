#include "cluster/conductor/admissions.h"

#include <algorithm>
#include <ranges>

#include "cluster/conductor/lease.h"

namespace framealign::conductor {
namespace {

// A lease that was won before the move has ended by then, and so has the news of it.
constexpr Duration kConfirmAfter = 2 * kLease;

}  // namespace

Admissions::Admissions(const std::vector<Member>& configured) {
  for (const Member& seat : configured) configured_[seat.name] = seat.address;
}

void Admissions::follow(const View& view, MachineTime now) {
  if (view.era == 0) return;
  std::map<std::string, Listed, std::less<>> listed;
  for (const Member& member : view.members) {
    const auto before = listed_.find(member.name);
    Listed& entry = listed[member.name] = before == listed_.end() ? Listed{member.address} : before->second;
    if (entry.address == member.address) continue;
    const auto configured = configured_.find(member.name);
    if (configured != configured_.end() && configured->second == entry.address) configured_.erase(configured);
    entry = {member.address, now};
  }
  listed_ = std::move(listed);
}

void Admissions::confirm(MachineTime now) {
  for (Listed& entry : listed_ | std::views::values) {
    if (entry.moved_at && now > *entry.moved_at + kConfirmAfter) entry.moved_at.reset();
  }
}

bool Admissions::admits(const Status& node) const {
  const auto listed = listed_.find(node.name);
  if (listed == listed_.end() || (listed->second.address == node.address && !listed->second.moved_at)) return true;
  const auto configured = configured_.find(node.name);
  return configured != configured_.end() && configured->second == node.address;
}

}  // namespace framealign::conductor
