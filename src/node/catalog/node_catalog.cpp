#include "node/catalog/node_catalog.h"

#include <algorithm>
#include <ranges>

#include "node/catalog/catalog_file.h"

namespace framealign {
namespace {

constexpr size_t kMostRefused = 1024;
constexpr Duration kFlushAfter = 20ms;
constexpr Duration kReviewInterval = 1s;
// The whole file is written each time, and the ring needs the same disk.
constexpr Duration kLeastRest = 200ms;
constexpr double kWrittenBytesPerSecond = 2 << 20;

bool is_of_a_hold(RecordKey key) {
  return key.kind == RecordKind::hold || key.kind == RecordKind::hold_closure || key.kind == RecordKind::hold_vacancy;
}

// Earlier ones may have been left out to save room, or be from a release that had no manifests.
ClusterTime lists_all_runs_since(const Catalog& catalog) {
  ClusterTime first_began = ClusterTime::max();
  ClusterTime unlisted_until{};
  for (const KnownSource& source : catalog.sources() | std::views::values) {
    if (source.manifest.began != ClusterTime{}) first_began = std::min(first_began, source.manifest.began);
    unlisted_until = std::max(unlisted_until, source.manifest.unlisted_until);
  }
  return std::max(first_began, unlisted_until);
}

}  // namespace

NodeCatalog::NodeCatalog(Host& host, Disk& disk, uint64_t cluster)
    : host_(host), disk_(disk), cluster_(cluster), flush_(host.make_timer([this] {
        will_flush_ = false;
        for (Watcher* watcher : watchers_) watcher->flush();
        save();
      })) {
  const Result<Bytes> bytes = disk.side_file(SideFile::catalog);
  CatalogFile file = decode_catalog_file(bytes ? bytes->view() : ByteView());
  if (!bytes || file.damaged_places > 0) {
    host.count("catalog_damaged");
    host.log(Severity::warning,
             fmt::format("the catalog beside the ring {}; no frame is lost, and this node learns the rest again from "
                         "the agents and the other nodes",
                         bytes ? fmt::format("is damaged in {} places, and {} records are whole", file.damaged_places,
                                             file.contents.records.size())
                               : "cannot be read: " + bytes.error()));
  }
  may_write_ = file.cluster == cluster;
  if (may_write_ || file.contents.records.empty()) {
    load(file.contents);
    needs_saving_ = may_write_;  // only a write can show that the file is out of date for want of room
  } else {
    unowned_ = std::move(file.contents);
  }
}

void NodeCatalog::load(const CatalogNews& contents) {
  Result<bool> last_error = true;
  for (const CatalogRecord& record : contents.records) {
    if (Result<bool> taken = take(record, From::node); !taken) last_error = std::move(taken);
  }
  for (const Watermark& watermark : contents.watermarks) std::ignore = take(watermark, From::node);
  if (!last_error) host_.log(Severity::warning, fmt::format("in the catalog beside the ring, {}", last_error.error()));
  for (const CatalogRecord& record : contents.records) on_disk_.push_back({record.key, record.version});
  std::ranges::sort(on_disk_, {}, &RecordVersion::key);
}

void NodeCatalog::take_over() {
  may_write_ = true;
  if (const std::optional<CatalogNews> contents = std::exchange(unowned_, std::nullopt)) load(*contents);
  flush_soon();
}

NodeCatalog::Room NodeCatalog::room_of(RecordKey key) {
  if (key.kind == RecordKind::manifest || key.kind == RecordKind::source_closure) return of_sources;
  return is_of_a_hold(key) ? of_holds : of_others;
}

// Only an admin sends closures, and they are what makes room.
bool NodeCatalog::has_room_for(RecordKey key) const {
  return catalog_.version_of(key) > 0 || key.kind == RecordKind::source_closure ||
         key.kind == RecordKind::hold_closure || !usage_[room_of(key)].is_over(2);
}

void NodeCatalog::note_refused(RecordKey key, const std::string& name) {
  const bool fits = refused_.size() < kMostRefused || refused_.contains(key);
  if (!fits && std::ranges::count(refused_ | std::views::values, name) > 0) return;
  refused_[fits ? key : RecordKey{}] = fits ? name : "others";
}

void NodeCatalog::dismiss_refused(const std::vector<std::string>& names) {
  std::erase_if(refused_, [&](const auto& each) { return std::ranges::count(names, each.second) > 0; });
  std::erase_if(unended_, [&](const auto& each) { return std::ranges::count(names, each.first.first) > 0; });
}

std::vector<std::string> NodeCatalog::refused() const {
  const auto all = refused_ | std::views::values;
  std::set<std::string> names(all.begin(), all.end());
  const ClusterTime since = unended_.empty() ? ClusterTime::max() : lists_all_runs_since(catalog_);
  for (const auto& [run, last] : unended_) {
    if (last > since && !catalog_.run(run.first, run.second)) names.insert(run.first);
  }
  return {names.begin(), names.end()};
}

Result<bool> NodeCatalog::take(const CatalogRecord& record, From from) {
  const auto known = catalog_.records().find(record.key);
  const bool is_new = known == catalog_.records().end();
  const size_t former_bytes = is_new ? 0 : known->second.body.size();
  if (!has_room_for(record.key)) {
    host_.count("catalog_full");
    return failure("this node's catalog is full of open sources and holds; `finish --without` closes them");
  }
  Result<bool> is_news = catalog_.merge(record);
  if (is_news != true) return is_news;
  usage_[room_of(record.key)].records += is_new ? 1 : 0;
  usage_[room_of(record.key)].bytes += record.body.size() - former_bytes;
  refused_.erase(record.key);
  if (is_of_a_hold(record.key)) hold_terms_.note(catalog_, record.key.author);
  for (Watcher* watcher : watchers_) watcher->on_record(record.key, from);
  flush_soon();
  return true;
}

Result<bool> NodeCatalog::take(const Watermark& watermark, From from) {
  Result<bool> is_news = catalog_.merge(watermark, host_.now());
  if (is_news != true) return is_news;
  for (Watcher* watcher : watchers_) watcher->on_watermark(watermark.source, from);
  flush_soon();
  return true;
}

void NodeCatalog::forget(RecordKey key) {
  if (const auto known = catalog_.records().find(key); known != catalog_.records().end()) {
    --usage_[room_of(key)].records;
    usage_[room_of(key)].bytes -= known->second.body.size();
  }
  catalog_.forget(key);
  if (is_of_a_hold(key)) hold_terms_.note(catalog_, key.author);
}

uint64_t NodeCatalog::version_on_disk(RecordKey key) const {
  const auto found = std::ranges::lower_bound(on_disk_, key, {}, &RecordVersion::key);
  return found != on_disk_.end() && found->key == key ? found->version : 0;
}

Watermark NodeCatalog::watermark_of(SourceId source) const {
  const auto known = catalog_.sources().find(source);
  if (known == catalog_.sources().end() || known->second.watermark.number == 0) return {};
  Watermark watermark = known->second.watermark;
  watermark.age = catalog_.silence(source, host_.now());
  return watermark;
}

void NodeCatalog::flush_soon() {
  if (!std::exchange(will_flush_, true)) flush_->set(host_.now() + kFlushAfter);
}

void NodeCatalog::maintain() {
  if (host_.now() >= next_review_) {
    next_review_ = host_.now() + kReviewInterval;
    if (usage_[of_sources].is_over(1)) forget_oldest_sources();
    uint64_t last_words = 0;
    for (const auto& [id, source] : catalog_.sources()) {
      if (has_fallen_silent(id)) last_words += source.watermark.number;
    }
    needs_saving_ |= std::exchange(last_words_, last_words) != last_words;
  }
  save();
}

// A source that is closed by another must go first, or it would be open again.
void NodeCatalog::forget_oldest_sources() {
  std::vector<std::pair<ClusterTime, SourceId>> closed;
  for (const auto& [id, source] : catalog_.sources()) {
    if (!catalog_.is_open(id)) closed.emplace_back(source.manifest.began, id);
  }
  std::ranges::sort(closed);
  const auto is_known = [this](SourceId id) { return catalog_.sources().contains(id); };
  for (const auto& [began, id] : closed) {
    if (!usage_[of_sources].is_over(1)) return;
    if (std::ranges::any_of(catalog_.sources().at(id).manifest.predecessors, is_known)) continue;
    if (std::ranges::any_of(watchers_, [id](Watcher* watcher) { return watcher->needs(id); })) continue;
    for (const uint64_t closer : catalog_.closers_of(id)) forget({RecordKind::source_closure, closer});
    forget({RecordKind::manifest, id});
    host_.count("catalog_forgot_a_source");
  }
}

// Such a source may never repeat its last watermark, which says how far its runs had come.
bool NodeCatalog::has_fallen_silent(SourceId source) const {
  const KnownSource& known = catalog_.sources().at(source);
  return known.watermark.number > 0 && !known.manifest.said_goodbye && !catalog_.is_heard(source, host_.now());
}

void NodeCatalog::save() {
  const MachineTime now = host_.now();
  const bool has_changed = needs_saving_ || saved_revision_ != catalog_.revision();
  if (!has_changed || !may_write_ || writing_ || now < next_write_) return;
  CatalogNews contents;
  for (const auto& [key, record] : catalog_.records()) contents.records.push_back(record);
  for (const auto& [id, source] : catalog_.sources()) {
    if (has_fallen_silent(id)) contents.watermarks.push_back(watermark_of(id));
  }
  Bytes file = Bytes::adopt(encode_catalog_file(cluster_, contents));
  next_write_ = now + std::max(kLeastRest, from_seconds(static_cast<double>(file.size()) / kWrittenBytesPerSecond));
  writing_ = true;
  needs_saving_ = false;
  saved_revision_ = catalog_.revision();
  auto finish = [this, versions = catalog_.versions()](const Result<>& written) {
    writing_ = false;
    const bool was_failing = !std::exchange(problem_, written ? "" : written.error()).empty();
    if (written) {
      on_disk_ = versions;
      return flush_soon();
    }
    needs_saving_ = true;
    if (!was_failing) host_.log(Severity::warning, fmt::format("the catalog is not being saved: {}", written.error()));
  };
  disk_.replace_side_file(SideFile::catalog, std::move(file), lifetime_.guard(std::move(finish)));
}

}  // namespace framealign
