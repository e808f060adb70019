#include "node/store/index/camera_table.h"

#include <utility>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {
namespace {

// A name with no frames still tells live outputs how its last run ended. They can do without, as after a restart.
constexpr size_t kNamesKeptWhileIdle = kMaxCamerasPerNode / 8;

}  // namespace

StoredCamera* CameraTable::find(const std::string& name) {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? nullptr : found->second;
}

StoredCamera& CameraTable::find_or_add(const std::string& name) {
  if (StoredCamera* known = find(name)) return *known;
  if (free_ids_.empty()) {
    free_ids_.push_back(static_cast<uint32_t>(cameras_.size()));
    cameras_.emplace_back();
  }
  StoredCamera& camera = cameras_[free_ids_.back()] = {.name = name, .serial = ++last_serial_, .id = free_ids_.back()};
  free_ids_.pop_back();
  by_name_[name] = &camera;
  return camera;
}

size_t& CameraTable::written_like(const std::string& name) {
  return is_off_air_log(name) ? off_air_logs_ : written_names_;
}

Result<> CameraTable::take_name(const std::string& name, const Identity& key) {
  if (written_names_ >= kMaxCamerasPerNode) return failure("a node already has {} cameras", kMaxCamerasPerNode);
  if (std::ranges::find(key.cameras, "*") != key.cameras.end()) return {};
  size_t& taken = names_of_key_[key.key_id];
  if (taken >= kMaxCamerasPerNode - written_names_)
    return failure("this key already has {} cameras at a node, which is its share", taken);
  ++taken;
  narrow_key_of_[name] = key.key_id;
  return {};
}

Result<StoredCamera*> CameraTable::open(const std::string& name, Use use, const Identity& key) {
  const StoredCamera* known = find(name);
  if (known == nullptr) {
    if (auto valid = check_log_name(name); !valid) return failure("{}", valid.error());
    if (use == Use::reading_many && by_name_.size() - written_names_ - off_air_logs_ >= kMaxCamerasPerNode)
      return failure("outputs already wait at this node for {} cameras that it does not know", kMaxCamerasPerNode);
  }
  if (use != Use::writing && use != Use::copying) return &find_or_add(name);
  // Off-air logs are bounded by the ring and by the links' slots.
  if (use == Use::writing && (known == nullptr || !known->written) && !is_off_air_log(name)) {
    if (auto taken = take_name(name, key); !taken) return tl::unexpected(taken.error());
  }
  return &open_found(name);
}

StoredCamera& CameraTable::open_found(const std::string& name) {
  StoredCamera& camera = find_or_add(name);
  if (!std::exchange(camera.written, true)) ++written_like(name);
  return camera;
}

bool CameraTable::forget_if_unused(StoredCamera& camera) {
  if (!camera.holds_nothing() || !camera.watchers.empty() || camera.pins > 0 || camera.name.empty()) return false;
  if (camera.written && !is_off_air_log(camera.name) && written_names_ <= kNamesKeptWhileIdle) return false;
  if (camera.written) --written_like(camera.name);
  if (const auto taken = narrow_key_of_.extract(camera.name); taken && --names_of_key_.at(taken.mapped()) == 0)
    names_of_key_.erase(taken.mapped());
  by_name_.erase(camera.name);
  free_ids_.push_back(camera.id);
  camera = {.id = camera.id};
  return true;
}

}  // namespace framealign
