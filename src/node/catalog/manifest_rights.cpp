#include "node/catalog/manifest_rights.h"

#include "base/core/camera_choice.h"

namespace framealign {
namespace {

bool allows_all(const std::vector<std::string>& key_cameras) { return key_covers(key_cameras, {"*"}); }

}  // namespace

bool may_speak_for(const Catalog& catalog, SourceId source, const Identity& agent, uint64_t spool_secret) {
  const auto known = catalog.sources().find(source);
  if (known == catalog.sources().end()) return true;
  const Manifest& manifest = known->second.manifest;
  if (key_covers(agent.cameras, manifest.key_cameras)) return true;
  // A machine may have been given a narrower key. Its spool then vouches for it, or, from before spools had secrets,
  // the runs that it has made.
  const auto is_allowed = [&](const ManifestRun& run) { return key_allows(agent.cameras, run.camera); };
  const bool is_vouched_for =
      manifest.spool_secret != 0 ? manifest.spool_secret == spool_secret : !manifest.runs.empty();
  return is_vouched_for && std::ranges::all_of(manifest.runs, is_allowed);
}

bool has_room_for(const NodeCatalog& catalog, const CatalogRecord& manifest, const Identity& agent) {
  if (allows_all(agent.cameras) || !catalog.has_room_for(manifest.key)) return catalog.has_room_for(manifest.key);
  const Catalog& known = catalog.catalog();
  size_t sources = 0;
  size_t bytes = manifest.body.size();
  for (const auto& [id, source] : known.sources()) {
    if (id == manifest.key.author || source.manifest.key_cameras != agent.cameras || !known.is_open(id)) continue;
    ++sources;
    bytes += known.records().at({RecordKind::manifest, id}).body.size();
  }
  return sources < NodeCatalog::kUsualRecords / 2 && bytes <= NodeCatalog::kUsualBytes;
}

}  // namespace framealign
