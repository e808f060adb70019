#pragma once

#include <deque>
#include <ranges>

#include "cluster/links/member_links.h"
#include "playout/barrier/reader_link.h"

namespace framealign {

// An output's links to the stores. One TCP connection carries only so much, so a wide output has several lanes, each
// with its own link to a store. A camera keeps to one lane.
class Lanes {
 public:
  struct Lane : MemberLinks<ReaderLink> {
    using MemberLinks::MemberLinks;
    size_t cameras = 0;
  };

  Lanes(const View& view, bool live, Lane::Open open);

  Lane& with_room();
  Lane& first() { return lanes_.front(); }
  const Lane& first() const { return lanes_.front(); }
  auto links() const { return lanes_ | std::views::join | std::views::values; }

  bool follow_view();  // whether the members have changed
  void maintain(MachineTime now);

 private:
  const View& view_;
  bool live_;
  Lane::Open open_;
  std::deque<Lane> lanes_;
};

}  // namespace framealign
