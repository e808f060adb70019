#pragma once

#include <deque>
#include <ranges>

#include "cluster/links/member_links.h"
#include "playout/barrier/supply/reader_link.h"

namespace framealign {

// An output's links to the stores. One TCP connection carries only so much, so a wide output has several lanes, each
// with its own link to a store. A camera keeps to one lane.
class ConnectionSets {
 public:
  struct ConnectionSet : MemberLinks<ReaderLink> {
    using MemberLinks::MemberLinks;
    size_t cameras = 0;
  };

  ConnectionSets(const View& view, ConnectionSet::Open open);

  ConnectionSet& with_room();
  ConnectionSet& first() { return sets_.front(); }
  const ConnectionSet& first() const { return sets_.front(); }
  auto links() const { return sets_ | std::views::join | std::views::values; }

  bool follow_view();  // whether the members have changed
  void maintain(MachineTime now);

 private:
  const View& view_;
  ConnectionSet::Open open_;
  std::deque<ConnectionSet> sets_;
};

}  // namespace framealign
