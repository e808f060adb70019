#pragma once

#include <deque>
#include <string>
#include <unordered_map>
#include <vector>

#include "node/store/index/stored_camera.h"

namespace framealign {

// A store's logs, by name and by id.
class CameraTable {
 public:
  // Only a reader of many cameras is ever refused one that is unknown.
  enum class Use : uint8_t { reading, reading_many, writing };

  // Fails for a bad name, or past the limit. A camera stays in place once it is opened for writing, or while watched.
  // An off-air log stays only while it holds an entry, or is pinned.
  Result<StoredCamera*> open(const std::string& name, Use use);
  StoredCamera& open_found(const std::string& name);  // on the disk, so no limit applies
  StoredCamera* find(const std::string& name);
  bool forget_if_unused(StoredCamera& camera);          // whether it did
  std::deque<StoredCamera>& all() { return cameras_; }  // a free place has no name, and holds nothing
  const std::deque<StoredCamera>& all() const { return cameras_; }

 private:
  StoredCamera& find_or_add(const std::string& name);
  size_t& written_like(const std::string& name);

  std::deque<StoredCamera> cameras_;
  std::unordered_map<std::string, StoredCamera*> by_name_;
  std::vector<uint32_t> free_ids_;
  // These and the names that only readers have given are counted apart, so that no kind can crowd out another.
  size_t written_names_ = 0;
  size_t off_air_logs_ = 0;
};

}  // namespace framealign
