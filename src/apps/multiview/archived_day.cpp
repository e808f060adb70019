#include "apps/multiview/archived_day.h"

#include <ranges>

#include "media/out/record/show_notes.h"
#include "media/out/served_archive.h"
#include "platform/objects/open_store.h"
#include "playout/archive/archive.h"

namespace framealign::multiview {

Result<std::map<MarkId, Mark>> marks_of_recording(const std::string& recording) {
  const auto text = open_store(recording, {}).and_then([](const std::shared_ptr<ObjectStore>& store) {
    return store->read(media::ShowNotes::kFileName, 0, ObjectStore::kAll);
  });
  if (!text) return tl::unexpected(text.error());
  const Result<media::ShowNotes> notes = *text ? media::ShowNotes::parse(text_of(**text)) : media::ShowNotes{};
  if (!notes) return failure("cannot read {}/{}: {}", recording, media::ShowNotes::kFileName, notes.error());
  std::map<MarkId, Mark> marks;
  for (const media::ShowNotes::Mark& noted : notes->marks) {
    Mark mark{
        noted.name, noted.author, noted.cameras, {0, noted.in_instant, noted.in}, {0, noted.out_instant, noted.out}};
    if (const Result<> valid = mark.check(); !valid)
      return failure("a mark of {}/{} is damaged: {}", recording, media::ShowNotes::kFileName, valid.error());
    marks.emplace(noted.id, std::move(mark));
  }
  return marks;
}

Result<std::map<std::string, FrameRate>> rates_in_archive(const std::string& recording) {
  const auto opened = media::archive_store_of(recording).and_then([](std::shared_ptr<ObjectStore>&& store) {
    return Archive::open(std::move(store), [](const std::string& /*its server names damage*/) {});
  });
  if (!opened) return tl::unexpected(opened.error());
  const std::shared_ptr<const Archive::Snapshot> snapshot = (*opened)->snapshot();
  std::map<std::string, FrameRate> rates;
  for (const auto& [key, extents] : snapshot->root.index.runs | std::views::reverse) {
    if (rates.contains(key.camera)) continue;
    Range first{key.run, extents.front().first, extents.front().first + 1};
    const Result<std::vector<Entry>> entries = (*opened)->read_some(key.camera, first);
    if (!entries) return tl::unexpected(entries.error());
    if (!entries->empty() && entries->front().header.kind != EntryKind::end)
      rates.emplace(key.camera, entries->front().header.rate);
  }
  return rates;
}

}  // namespace framealign::multiview
