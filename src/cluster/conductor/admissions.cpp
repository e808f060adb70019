#include "cluster/conductor/admissions.h"

#include <algorithm>
#include <utility>

#include "cluster/conductor/lease.h"

namespace framealign::conductor {
namespace {

// A lease that was won before the move has ended by then, and so has the news of it.
constexpr Duration kConfirmAfter = 2 * kLease;

}  // namespace

Admissions::Admissions(const std::vector<Member>& configured, const Member& own, const Past& past) {
  for (const Member& seat : configured) {
    const auto remembered = std::ranges::find(past.members, seat.name, &Member::name);
    configured_[seat.name] = seat.address;
    confirmed_[seat.name] = remembered == past.members.end() ? seat.address : remembered->address;
  }
  // If this node is back where it was, the others may well be too.
  if (std::ranges::count(past.replaced, own) == 0) replaced_ = past.replaced;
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
  for (auto& [name, entry] : listed_) {
    if (entry.moved_at && now > *entry.moved_at + kConfirmAfter) entry.moved_at.reset();
    const auto seat = confirmed_.find(name);
    if (entry.moved_at || seat == confirmed_.end()) continue;
    const Address before = std::exchange(seat->second, entry.address);
    const bool moved = before != entry.address;
    std::erase_if(replaced_,
                  [&](const Member& old) { return old.name == seat->first && (moved || old.address == seat->second); });
    if (moved) replaced_.push_back({name, before});
  }
}

bool Admissions::admits(const Status& node) const {
  if (std::ranges::count(replaced_, Member{node.name, node.address}) > 0) return false;
  const auto listed = listed_.find(node.name);
  if (listed == listed_.end() || (listed->second.address == node.address && !listed->second.moved_at)) return true;
  const auto configured = configured_.find(node.name);
  return configured != configured_.end() && configured->second == node.address;
}

}  // namespace framealign::conductor
