#pragma once

#include <map>
#include <optional>

#include "cluster/links/hold_keeper.h"

namespace framealign {

// Tells the nodes of clients that have gone. Their outputs may be at rest, or cut off from the nodes, and their
// sessions end at once.
class HoldReleases {
 public:
  HoldReleases(Host& host, const View& view) : host_(host), view_(view) {}

  // Its client has said goodbye.
  void add(HoldId id, const std::string& name, const Identity& client, const AuthorPlace& place) {
    if (keepers_.size() >= kMostAtOnce) return;  // status and `finish` name such a hold
    keepers_.erase(id);
    HoldKeeper& keeper = keepers_.try_emplace(id, host_, id, name, client).first->second;
    keeper.speak_for_client(place);
    keeper.release_if_vacant();
  }
  // Its client has hung up, so the hold stays, and may pass to whoever has its cursor.
  void vacate(HoldId id, const std::string& name, uint64_t session) {
    if (keepers_.size() >= kMostAtOnce) return;
    HoldKeeper& keeper = keepers_.try_emplace(id, host_, id, name).first->second;
    keeper.report_end_of(session);
    keeper.maintain(view_);
  }
  // A newcomer has that hold's cursor. It must answer for the session that is returned, of whose end the nodes may not
  // have heard.
  std::optional<uint64_t> cancel(HoldId id) {
    const auto keeper = keepers_.extract(id);
    return keeper && keeper.mapped().ended_session() != 0 ? std::optional(keeper.mapped().ended_session())
                                                          : std::nullopt;
  }

  void maintain() {
    std::erase_if(keepers_, [](const auto& each) {
      const HoldKeeper& keeper = each.second;
      return keeper.ended_session() != 0 ? keeper.knows_earlier_word() : keeper.has_no_more_to_say();
    });
    for (auto& [id, keeper] : keepers_) keeper.maintain(view_);
  }

 private:
  static constexpr size_t kMostAtOnce = 256;

  Host& host_;
  const View& view_;
  std::map<HoldId, HoldKeeper> keepers_;
};

}  // namespace framealign
