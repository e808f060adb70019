#pragma once

#include "media/out/record/destination.h"

namespace framealign::media {

// For s3://, `fill` is given a temporary folder. Its files are uploaded even if it fails, and overwrite no object.
Result<> fill_folder_or_bucket(const Destination& to, const std::function<Result<>(const Destination&)>& fill);

}  // namespace framealign::media
