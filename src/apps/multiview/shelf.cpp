#include "apps/multiview/shelf.h"

#include <algorithm>

#include "apps/multiview/timing.h"

namespace framealign::multiview {
namespace {

constexpr Duration kSurelyIdle = 1500ms;  // a page that plays asks for more each second

}  // namespace

std::shared_ptr<Reel> Shelf::live_reel(const std::string& camera) {
  std::shared_ptr<Reel>& reel = live[camera];
  if (!reel) reel = std::make_shared<Reel>(camera, std::nullopt);
  return reel;
}

std::shared_ptr<Reel> Shelf::replay_reel(const std::string& camera, ClusterTime from, Duration now,
                                         std::string_view key_name) {
  for (const auto& reel : replays) {
    if (reel->camera() == camera && reel->reaches(from)) return reel;
  }
  if (replays.size() >= kMaxReplayReels) abandon_unwanted(now - kSurelyIdle);
  if (replays.size() >= kMaxReplayReels) take_one_from_the_greediest(key_name);
  if (replays.size() >= kMaxReplayReels) return nullptr;
  return replays.emplace_back(std::make_shared<Reel>(camera, from));
}

void Shelf::take_one_from_the_greediest(std::string_view for_key) {
  std::map<std::string_view, size_t> counts;
  std::shared_ptr<Reel> newest;
  size_t most = 0;
  for (const auto& reel : replays) {
    if (++counts[reel->wanted_by] <= most) continue;
    ++most;
    newest = reel;
  }
  if (most <= counts[for_key] + 1) return;  // or the two would take turns
  newest->abandoned = true;
  replays.remove(newest);
}

void Shelf::abandon_unwanted(Duration since) {
  const auto abandon = [since](const std::shared_ptr<Reel>& reel) {
    return reel->abandoned = reel->last_wanted < since;
  };
  replays.remove_if(abandon);
  std::erase_if(live, [&](const auto& entry) { return abandon(entry.second); });
}

}  // namespace framealign::multiview
