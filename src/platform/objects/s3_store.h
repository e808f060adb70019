#pragma once

#include <memory>

#include "base/core/object_store.h"
#include "platform/objects/s3_settings.h"

namespace framealign {

// It calls only the endpoint that the settings give, and follows no redirection.
Result<std::shared_ptr<ObjectStore>> open_s3_store(const S3Place& place);

}  // namespace framealign
