#include "playout/archive/archive_writer.h"

#include <algorithm>
#include <ranges>

#include "base/wire/archive_notice.h"
#include "base/wire/restrict_manifest.h"
#include "time/clock/day_map.h"

namespace framealign {

using namespace archive;

Result<std::unique_ptr<ArchiveWriter>> ArchiveWriter::open(ObjectStore& store, uint64_t new_id, OnDamage on_damage) {
  auto writer = std::make_unique<ArchiveWriter>(store);
  IndexReader reader(store, std::move(on_damage));
  return reader.read_context()
      .and_then([&](const std::optional<Context>& context) {
        writer->context_ = context.value_or(Context{new_id});
        writer->root_ = {writer->context_.archive};
        return context ? writer->go_on(reader) : Result<>();
      })
      .and_then([&] { return writer->write_root(); })
      .and_then([&] { return writer->write_context(); })
      .map([&] { return std::move(writer); });
}

// A crash may have left a pack that the root does not have.
Result<> ArchiveWriter::go_on(IndexReader& reader) {
  return reader.read_root()
      .and_then([&](Root&& root) {
        root_ = std::move(root);
        return reader.restore_index_of({0, root_.packs});
      })
      .and_then([&] { return reader.extend(root_, std::bind_front(&ArchiveWriter::write_page, this)); })
      .map([this] {
        for (const auto& [run, extents] : root_.index.runs) {
          for (const Extent& extent : extents) added_[run].add({run.run, extent.first, extent.end});
        }
      });
}

Result<> ArchiveWriter::begin_again(uint64_t new_id) {
  context_.archive = new_id;
  root_ = {new_id};
  added_.clear();
  for (const auto& [run, entries] : unwritten_) {
    for (const Entry& entry : entries | std::views::values) added_[run].add(Range::of(entry.header.position()));
  }
  return write_root().and_then([this] { return write_context(); });
}

void ArchiveWriter::add(const std::string& camera, const Entry& entry) {
  const RunKey run{camera, entry.header.run};
  RangeSet& added = added_[run];
  if (added.contains(Range::of(entry.header.position()))) return;
  added.add(Range::of(entry.header.position()));
  unwritten_[run].emplace(entry.header.index, entry);
}

// Says whether the context has changed in a way that is worth a write. A view's beats change all the time.
bool ArchiveWriter::follow(uint64_t cluster, const View& view, const Catalog& catalog) {
  bool has_changed = cluster != 0 && std::exchange(context_.cluster, cluster) != cluster;
  if (view.era != 0) {
    const View before = std::exchange(context_.view, view);
    View& kept = context_.view;
    set_day_map(kept, trimmed(merged(day_map_of(view), day_map_of(before)), {}));
    merge_skips(kept.skips, before.skips);
    has_changed |= kept.era != before.era || kept.skips != before.skips || day_map_of(kept) != day_map_of(before);
  }
  const std::pair as_of(catalog.revision(), added_.size());
  if (std::exchange(manifests_as_of_, as_of) == as_of) return has_changed;
  const auto is_archived = [this](const ManifestRun& run) { return added_.contains({run.camera, run.run}); };
  for (const CatalogRecord* record : catalog.records_of(RecordKind::manifest)) {
    if (std::ranges::none_of(catalog.sources().at(record->key.author).manifest.runs, is_archived)) continue;
    has_changed |= follow_closure(record->key.author, catalog);
    auto kept = std::ranges::find(context_.manifests, record->key, &CatalogRecord::key);
    if (kept == context_.manifests.end()) kept = context_.manifests.emplace(kept);
    if (kept->version >= record->version) continue;
    *kept = *record;
    restrict_manifest(*kept, [](const std::string& /*camera*/) { return true; }, /*keeps_secret=*/false);
    has_changed = true;
  }
  return has_changed;
}

bool ArchiveWriter::follow_closure(SourceId source, const Catalog& catalog) {
  // The reader has that source only from an archive, so it knows no better.
  if (catalog.version_of(archives_closure_of(source).key) != 0) return false;
  if (catalog.is_open(source)) return std::erase(context_.closed, source) > 0;
  if (std::ranges::count(context_.closed, source) > 0) return false;
  context_.closed.push_back(source);
  return true;
}

Result<> ArchiveWriter::write_context() {
  const std::vector<std::byte> sealed = seal(context_);
  return store_.replace(kContextNames.front(), sealed).and_then([&] {
    return store_.replace(kContextNames.back(), sealed);
  });
}

Result<> ArchiveWriter::write_pack() {
  PackTable table{root_.archive, {0, root_.packs}};
  std::vector<std::byte> heads;
  std::vector<ByteView> payloads;
  uint64_t offset = 0;
  for (const auto& [run, entries] : unwritten_) {
    for (const auto& [index, entry] : entries) {
      if (!entries.contains(index - 1)) table.strips.push_back({run, index, offset});
      const ByteView payload = payloads.emplace_back(entry.payload.view());
      table.strips.back().items.push_back(
          {entry.header.bundle_time, static_cast<uint32_t>(payload.size()), entry.header.key});
      append_entry_head(heads, entry.header);
      offset += kEntryHeadBytes + payload.size();
    }
  }
  const std::vector<std::byte> sealed = seal(table);
  std::vector<ByteView> pieces{sealed};
  for (size_t each = 0; each < payloads.size(); ++each)
    pieces.insert(pieces.end(), {ByteView(heads).subspan(each * kEntryHeadBytes, kEntryHeadBytes), payloads[each]});

  const std::string name = table.part.frames_name();
  const Result<bool> is_new = store_.create(name, pieces);
  if (!is_new) return tl::unexpected(is_new.error());
  // A store that lost its answer to a first try has our own pack.
  if (!*is_new && store_.read(name, 0, sealed.size()).value_or(std::nullopt) != sealed)
    return failure("another recorder is writing {}; give each its own", store_.place_of(""));
  unwritten_.clear();
  Result<> written = store_.replace(table.part.index_name(), sealed);
  for (const Page& page : add_pack(root_, Index::of(table))) written = written ? write_page(page) : written;
  return written.and_then([this] { return write_root(); });
}

Result<> ArchiveWriter::commit(uint64_t cluster, const View& view, const Catalog& catalog) {
  return (follow(cluster, view, catalog) ? write_context() : Result<>()).and_then([this] {
    return unwritten_.empty() ? Result<>() : write_pack();
  });
}

}  // namespace framealign
