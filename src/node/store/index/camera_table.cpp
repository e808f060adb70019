#include "node/store/index/camera_table.h"

#include <utility>

#include "base/core/limits.h"
#include "base/wire/manifest.h"

namespace framealign {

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
  StoredCamera& camera = cameras_[free_ids_.back()] = {.name = name, .id = free_ids_.back()};
  free_ids_.pop_back();
  by_name_[name] = &camera;
  return camera;
}

size_t& CameraTable::written_like(const std::string& name) {
  return is_off_air_log(name) ? off_air_logs_ : written_names_;
}

Result<StoredCamera*> CameraTable::open(const std::string& name, Use use) {
  const StoredCamera* known = find(name);
  if (known == nullptr) {
    if (auto valid = check_log_name(name); !valid) return failure("{}", valid.error());
    if (use == Use::reading_many && by_name_.size() - written_names_ - off_air_logs_ >= kMaxCamerasPerNode)
      return failure("outputs already wait at this node for {} cameras that it does not know", kMaxCamerasPerNode);
  }
  if (use != Use::writing) return &find_or_add(name);
  // Off-air logs are bounded by the ring and by the links' slots. A refusal would close a link that has live cameras.
  if ((known == nullptr || !known->written) && !is_off_air_log(name) && written_names_ >= kMaxCamerasPerNode)
    return failure("this node already knows {} camera names", kMaxCamerasPerNode);
  return &open_found(name);
}

StoredCamera& CameraTable::open_found(const std::string& name) {
  StoredCamera& camera = find_or_add(name);
  if (!std::exchange(camera.written, true)) ++written_like(name);
  return camera;
}

bool CameraTable::forget_if_unused(StoredCamera& camera) {
  if (!camera.holds_nothing() || !camera.watchers.empty() || camera.pins > 0 || camera.name.empty()) return false;
  if (camera.written && !is_off_air_log(camera.name)) return false;
  if (camera.written) --off_air_logs_;
  by_name_.erase(camera.name);
  free_ids_.push_back(camera.id);
  camera = {.id = camera.id};
  return true;
}

}  // namespace framealign
