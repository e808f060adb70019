#include "base/wire/marks.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/wire/catalog.h"

namespace framealign {
namespace {

constexpr size_t kMostDeletions = 2048;

template <class T>
std::map<MarkId, T> sound_records_in(const Catalog& catalog) {
  std::map<MarkId, T> found;
  for (const CatalogRecord* record : catalog.records_of(T::kKind)) {
    if (std::optional<T> body = body_of<T>(*record); body && body->check())
      found.emplace(record->key.author, std::move(*body));
  }
  return found;
}

std::string pattern_of_sounds(std::string camera) {
  std::ranges::replace_if(camera, [](char letter) { return letter == '[' || letter == '\\'; }, '?');
  return camera + ".audio*";
}

}  // namespace

Result<> check_replay_speed(double speed) {
  if (std::abs(speed) >= kSlowestReplay && std::abs(speed) <= kFastestReplay) return {};
  return failure("speed: it must be from {} to {} times real time", kSlowestReplay, kFastestReplay);
}

Result<> Mark::check() const {
  if (auto valid = check_name(name); !valid) return failure("name: {}", valid.error());
  if (cameras.empty() || cameras.size() > kMostCameras) return failure("cameras: a mark has 1 to {}", kMostCameras);
  for (const std::string& camera : cameras) {
    if (auto valid = check_name(camera); !valid) return failure("cameras: {}", valid.error());
    if (std::ranges::count(cameras, camera) > 1) return failure("cameras: {} is named twice", camera);
  }
  if (!in.well_formed() || !out.well_formed()) return failure("a mark has an impossible time");
  return out.time < in.time ? failure("out: it is before the in point") : Result<>();
}

Result<> Playlist::check() const {
  if (auto valid = check_name(name); !valid) return failure("name: {}", valid.error());
  if (items.size() > kMostItems) return failure("items: a playlist has at most {}", kMostItems);
  for (const Item& item : items) {
    if (auto valid = check_name(item.camera); !valid) return failure("camera: {}", valid.error());
    if (item.speed < 0) return failure("speed: a playlist plays only forward");
    if (auto valid = check_replay_speed(item.speed); !valid) return valid;
  }
  return {};
}

std::map<MarkId, Mark> marks_in(const Catalog& catalog) { return sound_records_in<Mark>(catalog); }
std::map<MarkId, Playlist> playlists_in(const Catalog& catalog) { return sound_records_in<Playlist>(catalog); }

std::vector<RecordKey> surplus_deletions_in(const Catalog& catalog) {
  std::set<std::pair<uint64_t, RecordKey>> deletions;
  for (const RecordKind kind : {Mark::kKind, Playlist::kKind}) {
    for (const CatalogRecord* record : catalog.records_of(kind)) {
      if (record->body.empty()) deletions.emplace(record->version, record->key);
    }
  }
  std::vector<RecordKey> surplus;
  while (deletions.size() > kMostDeletions) surplus.push_back(deletions.extract(deletions.begin()).value().second);
  return surplus;
}

std::map<HoldId, Hold> holds_for(const std::map<MarkId, Mark>& marks) {
  std::map<HoldId, Hold> holds;
  std::map<HoldId, std::set<std::string>> cameras;
  for (const Mark& mark : marks | std::views::values) {
    const HoldId id = (hash_of(bytes_of(mark.author)) | 1) << 32;
    const Hold first{.id = id, .name = "marks", .state = HoldState::marked, .start = mark.in, .end = mark.out};
    Hold& hold = holds.try_emplace(id, first).first->second;
    if (mark.in.time < hold.start.time) hold.start = mark.in;
    if (mark.out.time > hold.end.time) hold.end = mark.out;
    cameras[id].insert(mark.cameras.begin(), mark.cameras.end());
  }
  for (auto& [id, hold] : holds) {
    hold.from = hold.start.time;
    hold.to = hold.end.time;
    for (const std::string& camera : cameras[id])
      hold.cameras.insert(hold.cameras.end(), {camera, pattern_of_sounds(camera)});
  }
  return holds;
}

}  // namespace framealign
