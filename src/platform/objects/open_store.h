#pragma once

#include <memory>
#include <stop_token>

#include "base/core/object_store.h"

namespace framealign {

// Of a folder, which is made at the first write, or of s3://BUCKET/PREFIX. `stop` ends any wait for a server.
Result<std::shared_ptr<ObjectStore>> open_store(const std::string& place, const std::stop_token& stop = {});

}  // namespace framealign
