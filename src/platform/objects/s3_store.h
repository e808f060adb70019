#pragma once

#include <memory>
#include <stop_token>

#include "base/core/object_store.h"
#include "platform/objects/s3_settings.h"

namespace framealign {

// It calls only the endpoint that the settings give, and follows no redirection. A request whose failure may pass
// is repeated for some seconds.
Result<std::shared_ptr<ObjectStore>> open_s3_store(const S3Place& place, const std::stop_token& stop);

}  // namespace framealign
