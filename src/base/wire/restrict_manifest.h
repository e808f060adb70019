#pragma once

#include "base/wire/catalog.h"

namespace framealign {

// Leaves out the cameras that fail `is_allowed`. Only nodes may have the spool's secret, with which one could close the
// source. A malformed manifest stays as it is.
void restrict_manifest(CatalogRecord& record, const Catalog::CameraFilter& is_allowed, bool keeps_secret);

}  // namespace framealign
