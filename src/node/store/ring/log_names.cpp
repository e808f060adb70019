#include "node/store/ring/log_names.h"

#include <utility>

#include "node/store/ring/ring_format.h"

namespace framealign {

void LogNames::set(uint32_t camera_id, const std::string& log) {
  if (std::exchange(is_lent_, false)) names_ = std::make_shared<std::vector<std::string>>(*names_);
  if (camera_id >= names_->size()) {
    names_->resize(camera_id + 1);
    index_bytes_.resize(camera_id + 1);
  }
  (*names_)[camera_id] = log;
  index_bytes_[camera_id] = static_cast<uint16_t>(index_bytes_of_record(log));
}

LogNames::Table LogNames::lend() {
  is_lent_ = true;
  return names_;
}

}  // namespace framealign
