#include "base/wire/show_rolls.h"

#include "base/core/camera_choice.h"

namespace framealign {

void add_roll(std::vector<ShowRoll>& rolls, const ShowRoll& roll) {
  if (roll.modified == WallTime{}) return;
  const auto same = std::ranges::find(rolls, roll.parts, &ShowRoll::parts);
  if (same == rolls.end()) return rolls.push_back(roll);
  for (size_t place = 0; place < roll.parts.size(); ++place) {
    if (same->parts[place].cameras.empty()) same->parts[place].cameras = roll.parts[place].cameras;
  }
  same->modified = std::max(same->modified, roll.modified);
  for (const std::string& cameras : roll.key_cameras) {
    if (std::ranges::count(same->key_cameras, cameras) == 0) same->key_cameras.push_back(cameras);
  }
}

bool vouches_for(const std::vector<std::string>& key_cameras, const std::vector<std::string>& cameras) {
  return std::ranges::all_of(cameras, [&](const std::string& camera) { return key_allows(key_cameras, camera); });
}

ShowRoll roll_of_all(std::vector<ShowRoll> rolls) {
  std::ranges::stable_sort(rolls, std::greater(), &ShowRoll::modified);
  ShowRoll all;
  std::set<std::pair<std::string, Runner>> listed;
  for (auto roll = rolls.begin(); roll != rolls.end(); ++roll) {
    const auto replaces_it = [&](const ShowRoll& newer) { return key_covers(newer.key_cameras, roll->key_cameras); };
    if (std::any_of(rolls.begin(), roll, replaces_it)) continue;
    all.modified = std::max(all.modified, roll->modified);
    for (const ShowPart& part : roll->parts) {
      if (listed.emplace(part.machine, part.runner).second) all.parts.push_back(part);
    }
  }
  return all;
}

}  // namespace framealign
