#include "base/wire/restrict_manifest.h"

#include <utility>

namespace framealign {

void restrict_manifest(CatalogRecord& record, const Catalog::CameraFilter& is_allowed, bool keeps_secret) {
  std::optional<Manifest> manifest = body_of<Manifest>(record);
  if (!manifest) return;
  const size_t runs =
      std::erase_if(manifest->runs, [&](const ManifestRun& run) { return !is_allowed(run.camera); }) +
      std::erase_if(manifest->expected, [&](const ExpectedFrames& frames) { return !is_allowed(frames.camera); });
  const auto is_forbidden_name = [&](const std::string& each) {
    return each.find_first_of("*?[") == std::string::npos && !is_allowed(each);
  };
  const size_t names =
      std::erase_if(manifest->may_begin, is_forbidden_name) + std::erase_if(manifest->key_cameras, is_forbidden_name);
  const bool had_secret = !keeps_secret && std::exchange(manifest->spool_secret, 0) != 0;
  if (runs + names > 0 || had_secret) record = make_record(record.key, record.version, *manifest);
}

}  // namespace framealign
