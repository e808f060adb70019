#include "base/wire/forgotten_runs.h"

#include <algorithm>

namespace framealign {

bool follows_a_forgotten_source(const Catalog& catalog, SourceId author, const ManifestRun& run,
                                const std::function<bool(SourceId)>& nodes_know) {
  const Manifest& manifest = catalog.sources().at(author).manifest;
  if (manifest.generation < 2) return false;
  const auto is_earlier = [&](const ManifestRun& other) {
    return other.run < run.run && !other.cut_short && other.camera == run.camera;
  };
  if (run.cut_short || std::ranges::any_of(manifest.runs, is_earlier)) return false;
  std::optional<uint64_t> last_known;
  for (const auto& [id, source] : catalog.sources()) {
    const Manifest& other = source.manifest;
    if (other.generation < manifest.generation && other.machine == manifest.machine && nodes_know(id))
      last_known = std::max(last_known.value_or(0), other.generation);
  }
  return last_known && *last_known + 1 < manifest.generation;
}

}  // namespace framealign
