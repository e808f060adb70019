#include <algorithm>
#include <ranges>

#include "playout/ledger/lister.h"

// An archive is asked as a store is. But it is no member, so its silence hides nothing that the rings should have.
namespace framealign {
namespace {

constexpr Duration kLongestLeadIn = 20s;

}  // namespace

void Lister::on_archives_changed() {
  for (const auto& [id, archive] : archives_) {
    if (!archive.notice.is_served && !archive.link->up()) on_down(*archive.link);
  }
}

// The nodes' word on a source stands. One that they do not know of must hold up no reader, as it would not with no
// archive. So it gets a closure, but what it may still have is not called lost.
void Lister::take_manifests_of_archive(const CatalogNews& news) {
  for (const CatalogRecord& record : news.records) {
    const SourceId source = record.key.author;
    const bool is_the_nodes = catalog_.sources().contains(source) && !only_archived_.contains(source);
    if (record.key.kind != RecordKind::manifest || is_the_nodes || !catalog_.merge(record)) continue;
    const CatalogRecord closure = archives_closure_of(source);
    if (only_archived_.insert(source).second) forgotten_.insert(source);
    if (std::ranges::count(news.records, closure.key, &CatalogRecord::key) > 0) forgotten_.erase(source);
    note_own(closure);
    review_all_ = true;
  }
}

// An archive may be first to tell of a source that is still open.
void Lister::prefer_the_nodes_word(const CatalogNews& news) {
  const auto reopen = [this](SourceId source) {
    if (only_archived_.erase(source) == 0) return;
    forgotten_.erase(source);
    catalog_.forget(archives_closure_of(source).key);
  };
  for (const CatalogRecord& record : news.records) reopen(record.key.author);
  for (const Watermark& watermark : news.watermarks) reopen(watermark.source);
}

bool Lister::is_about_to_answer(const ArchiveLinks::Known& archive) const {
  const auto dialogue = dialogues_.find(archive.link.get());
  if (dialogue == dialogues_.end()) return archive.notice.is_served && archive.link->problem().empty();
  return !has_answered(dialogue->second) || dialogue->second.summary.coverage == Coverage::loading;
}

bool Lister::reaches_past_the_rings() const {
  ClusterTime from = query_.value().from;
  for (const ClusterTime start : query_.value().starts | std::views::values) from = std::min(from, start);
  ClusterTime oldest = ClusterTime::max();
  for (const Dialogue& dialogue : dialogues_ | std::views::values) {
    const Inventory& ring = dialogue.summary;
    if (ring.coverage == Coverage::loading) continue;
    if (from < ring.horizon + kLongestLeadIn) return true;
    if (ring.oldest != ClusterTime{}) oldest = std::min(oldest, ring.oldest);
  }
  return from < oldest;
}

void Lister::survey_archives(Circumstances& found, Listing& summary) const {
  for (const auto& [id, archive] : archives_) {
    const auto dialogue = dialogues_.find(archive.link.get());
    if (is_about_to_answer(archive)) {
      found.answered_round = 0;  // so nothing is called gone yet
    } else if (dialogue == dialogues_.end() || dialogue->second.summary.coverage != Coverage::whole) {
      if (archive.notice.is_served) summary.silent_archives.push_back(archive.notice.name);
    } else if (const ClusterTime oldest = dialogue->second.summary.oldest; oldest != ClusterTime{}) {
      summary.archived_from = std::min(summary.archived_from, oldest);
    }
  }
}

}  // namespace framealign
