#include "cluster/conductor/members.h"

#include <map>

namespace framealign::conductor {
namespace {

// Or a node with no rack would pass for being in another domain than its own host.
void share_racks_by_host(std::vector<Member>& members) {
  std::map<std::string, std::string> racks;
  for (const Member& member : members) {
    if (!member.rack.empty()) racks.try_emplace(member.address.host, member.rack);
  }
  for (Member& member : members) {
    if (member.rack.empty()) member.rack = racks[member.address.host];
  }
}

}  // namespace

std::vector<Member> revise_members(const std::vector<Member>& members, const Status& own, const Peers& peers,
                                   MachineTime now, bool judge_silence) {
  std::map<std::string_view, Member> by_name;
  for (const Member& member : members) {
    Member& kept = by_name[member.name] = member;
    if (judge_silence) kept.state = MemberState::absent;
  }
  const auto take_word = [&](const Status& status, bool live) {
    if (status.intent == Intent::leave) {
      by_name.erase(status.name);
    } else if (live && (by_name.size() < kMaxMembers || by_name.contains(status.name))) {
      const auto state = status.intent == Intent::drain ? MemberState::draining : MemberState::up;
      by_name[status.name] = {.name = status.name,
                              .address = status.address,
                              .state = state,
                              .rack = status.rack,
                              .second_address = status.second_address,
                              .is_arbiter = status.is_arbiter};
    }
  };
  take_word(own, true);
  for (const auto& [name, peer] : peers.all()) take_word(peer.status, peer.live(now));

  std::vector<Member> revised;
  revised.reserve(by_name.size());
  for (auto& [name, member] : by_name) revised.push_back(std::move(member));
  share_racks_by_host(revised);
  return revised;
}

// The version counts them, so that a seat which has heard of more is the better informed. A disk's is far higher.
bool add_recalled_members(View& view, std::span<const Member> recalled) {
  if (view.era != 0 || view.version > kMaxMembers) return false;
  const uint64_t before = view.version;
  for (const Member& node : recalled) {
    const auto is_it = [&](const Member& member) { return member.name == node.name || member.address == node.address; };
    const bool is_valid = check_name(node.name) && !node.address.is_local_socket() && !node.address.host.empty();
    if (!is_valid || view.members.size() >= kMaxMembers || std::ranges::any_of(view.members, is_it)) continue;
    // With no rack it would pass for a domain of its own, and agents may reach it before a conductor hears it.
    view.members.push_back({node.name, node.address, MemberState::absent, check_name(node.rack) ? node.rack : ""});
    ++view.version;
  }
  share_racks_by_host(view.members);
  return view.version != before;
}

}  // namespace framealign::conductor
