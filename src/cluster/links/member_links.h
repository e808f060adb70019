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

// At most one link to each member, opened on first use. A link is never destroyed, so pointers to it stay good.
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

  MemberLink& to(const Member& member) {
    std::unique_ptr<MemberLink>& link = links_[member.name];
    if (!link) {
      const auto early = std::ranges::find_if(early_, [&](const auto& each) {
        return each && each->address() == member.address && (!each->up() || each->member() == member.name);
      });
      link = early != early_.end() ? std::move(*early) : open_(member.address);
      link->expect(member.name);
      link->locate(Location::of(member));
    }
    return *link;
  }

  MemberLink* find(const std::string& name) const {
    const auto found = links_.find(name);
    return found == links_.end() ? nullptr : found->second.get();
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
        link->move_to(member->address);
        link->locate(Location::of(*member));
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

  const std::vector<Member>& members() const { return members_; }
  bool departed(const std::string& name) const { return departed_.contains(name); }
  auto begin() const { return links_.begin(); }
  auto end() const { return links_.end(); }

 private:
  Open open_;
  std::vector<Member> members_;
  std::map<std::string, std::unique_ptr<MemberLink>> links_;
  std::vector<std::unique_ptr<MemberLink>> early_;
  std::set<std::string> departed_;
};

}  // namespace framealign
