#pragma once

#include <memory>

#include "base/core/object_store.h"

namespace framealign {

// Of a folder, which is made at the first write, or of s3://BUCKET/PREFIX.
Result<std::shared_ptr<ObjectStore>> open_store(const std::string& place);

}  // namespace framealign
