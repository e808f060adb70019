#include "client/router_call.h"

#include <algorithm>
#include <deque>

namespace framealign {

size_t find_working_router(RealHost& host, const std::vector<Address>& routers, size_t preferred) {
  constexpr Duration kHeadStart = 200ms;
  constexpr Duration kAnswerWithin = 5s;
  if (routers.size() == 1) return 0;
  std::deque<RouterQuestion<ChannelAnswer>> asked;
  const auto working = [&] {
    return std::ranges::find_if(asked, [](const auto& each) { return each.answer().has_value(); });
  };
  const auto is_settled = [&] {
    return working() != asked.end() || std::ranges::all_of(asked, &RouterQuestion<ChannelAnswer>::is_over);
  };
  while (asked.size() < routers.size() && working() == asked.end()) {
    asked.emplace_back(host, routers[(preferred + asked.size()) % routers.size()], ChannelRequest{});
    host.run_until(is_settled, host.now() + (asked.size() < routers.size() ? kHeadStart : kAnswerWithin));
  }
  return (preferred + static_cast<size_t>(working() - asked.begin())) % routers.size();
}

}  // namespace framealign
