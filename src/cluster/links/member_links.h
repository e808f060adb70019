#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/wire/view.h"
#include "cluster/links/domains.h"

namespace framealign {

// For links that carry live frames, which cannot wait for a change of network. They come in twins, one on each.
template <class MemberLink>
concept OnEachNetwork = MemberLink::kOnEachNetwork;

// The links to each member, opened on first use. A link is never destroyed, so pointers to it stay good.
template <class MemberLink>
class MemberLinks {
 public:
  using Open = std::function<std::unique_ptr<MemberLink>(const Address&)>;

  explicit MemberLinks(Open open) : open_(std::move(open)) {}

  // Before there is a view, which is some round trips away. Those that no member has taken close with the next upkeep
  // after it.
  void connect_early(const std::vector<Address>& addresses) {
    for (const Address& address : addresses) early_.push_back(open_(address));
  }

  // Of twins, each of these gives the one on network 0.
  MemberLink& to(const Member& member) {
    if (MemberLink* known = find(member.name)) return *known;
    MemberLink& link = add(member, 0);
    follow(link, member);
    return link;
  }
  MemberLink* find(const std::string& name) const {
    const auto found = links_.lower_bound(name);
    return found == links_.end() || found->first != name ? nullptr : found->second.get();
  }

  // Returns whether the members differ from the last view's.
  bool follow(const View& view) {
    if (members_ == view.members) return false;
    members_ = view.members;
    departed_.clear();
    for (const auto& [name, link] : links_) {
      const auto member = std::ranges::find(members_, name, &Member::name);
      if (member == members_.end()) {
        departed_.insert(name);
      } else {
        follow(*link, *member);
      }
    }
    return true;
  }

  void maintain(MachineTime now) {
    if (!members_.empty()) early_.clear();
    for (const auto& [name, link] : links_) {
      if (link->up() || !departed(name)) link->maintain(now);
    }
  }

  // The links that pass the test, but only one of two twins: for counting nodes.
  std::vector<const MemberLink*> one_to_each_node(const auto& passes) const {
    std::vector<const MemberLink*> found;
    for (const auto& [name, link] : links_) {
      if (passes(*link) && (link->network() == 0 || !passes(*find(name)))) found.push_back(link.get());
    }
    return found;
  }

  const std::vector<Member>& members() const { return members_; }
  bool departed(const std::string& name) const { return departed_.contains(name); }
  auto begin() const { return links_.begin(); }
  auto end() const { return links_.end(); }

 private:
  MemberLink& add(const Member& member, Network network) {
    const Address& address = member.address_on(network);
    const auto early = std::ranges::find_if(early_, [&](const auto& each) {
      return each && (OnEachNetwork<MemberLink> ? each->address() == address : member.is_at(each->address())) &&
             (!each->up() || each->member() == member.name);
    });
    MemberLink& link = *links_.emplace(member.name, early != early_.end() ? std::move(*early) : open_(address))->second;
    link.expect(member.name);
    return link;
  }

  void follow(MemberLink& link, const Member& member) {
    if (OnEachNetwork<MemberLink> && member.has_two_networks() && link.twin() == nullptr) {
      link.pair_with(add(member, 1));
      link.twin()->follow(member);
    }
    link.follow(member);
  }

  Open open_;
  std::vector<Member> members_;
  std::multimap<std::string, std::unique_ptr<MemberLink>> links_;
  std::vector<std::unique_ptr<MemberLink>> early_;
  std::set<std::string> departed_;
};

}  // namespace framealign
