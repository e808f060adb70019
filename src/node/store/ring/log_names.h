#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace framealign {

// The names of the logs that a ring writes, by camera id, for batches that another thread lays out.
class LogNames {
 public:
  using Table = std::shared_ptr<const std::vector<std::string>>;

  void set(uint32_t camera_id, const std::string& log);
  size_t index_bytes_for(uint32_t camera_id) const { return index_bytes_[camera_id]; }  // each of its records
  Table lend();                                                                         // what it gives never changes

 private:
  std::shared_ptr<std::vector<std::string>> names_ = std::make_shared<std::vector<std::string>>();
  bool is_lent_ = false;
  std::vector<uint16_t> index_bytes_;
};

}  // namespace framealign
