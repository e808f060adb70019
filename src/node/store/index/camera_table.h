#pragma once

#include <deque>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/core/identity.h"
#include "node/store/index/stored_camera.h"

namespace framealign {

// A store's logs, by name and by id.
class CameraTable {
 public:
  // A reader of a few cameras is never refused one, and nor is a copy of what another node has accepted.
  enum class Use : uint8_t { reading, reading_many, writing, copying };

  // Fails for a bad name, past the limit, or past the share of a key for only some cameras. A log stays in place while
  // it holds an entry, or is watched or pinned.
  Result<StoredCamera*> open(const std::string& name, Use use, const Identity& key);
  StoredCamera& open_found(const std::string& name);  // on the disk, so no limit applies
  StoredCamera* find(const std::string& name);
  bool forget_if_unused(StoredCamera& camera);          // whether it did
  std::deque<StoredCamera>& all() { return cameras_; }  // a free place has no name, and holds nothing
  const std::deque<StoredCamera>& all() const { return cameras_; }

 private:
  StoredCamera& find_or_add(const std::string& name);
  size_t& written_like(const std::string& name);
  Result<> take_name(const std::string& name, const Identity& key);

  std::deque<StoredCamera> cameras_;
  std::unordered_map<std::string, StoredCamera*> by_name_;
  std::vector<uint32_t> free_ids_;
  uint64_t last_serial_ = 0;
  // These and the names that only readers have given are counted apart, so that no kind can crowd out another.
  size_t written_names_ = 0;
  size_t off_air_logs_ = 0;
  std::unordered_map<std::string, KeyId> narrow_key_of_;  // the names that such keys took
  std::map<KeyId, size_t> names_of_key_;
};

}  // namespace framealign
