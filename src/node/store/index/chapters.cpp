#include "node/store/index/chapters.h"

#include <algorithm>

#include "base/core/limits.h"
#include "node/store/index/stretch_walk.h"

namespace framealign {
namespace {

// Reading a chapter back takes some tens of milliseconds.
constexpr uint64_t kChapterEntries = uint64_t{1} << 17;
constexpr size_t kChapterSegments = 128;
// A shelf knows only how late its worst frame arrived, and a live output that was away may ask of each.
constexpr Duration kYoung = kDefaultHistory + 1min;
constexpr Duration kOutOfUse = 5s;
constexpr ArrivalAge kAgeSpread = 200;
constexpr size_t kMostPartsByAge = 16;
constexpr size_t kReadyForReuse = 8;  // segments; the ring must know what it overwrites

// A shelf keeps only a passage's worst age, so frames that came in time are parted from those that came much later.
std::vector<Range> part_by_age(StoredCamera& camera, Range entries) {
  std::vector<Range> parts;
  ArrivalAge least = 0;
  ArrivalAge most = 0;
  camera.index.for_each(entries, [&](Position position, const Held& held) {
    const ArrivalAge age = std::min(held.age, arrival_age(kMaxLiveAge));
    least = std::min(least, age);
    most = std::max(most, age);
    if (parts.empty() || (most - least > kAgeSpread && parts.size() < kMostPartsByAge)) {
      parts.push_back(Range::of(position));
      least = most = age;
    }
    parts.back().end = position.index + 1;
  });
  return parts;
}

Passage describe(StoredCamera& camera, Range entries) {
  Passage passage{.entries = entries, .oldest = ClusterTime::max(), .newest = ClusterTime::min(), .worst_age = 0};
  uint64_t bytes = 0;
  camera.index.for_each(entries, [&](Position /*position*/, const Held& held) {
    bytes += held.payload_bytes;
    passage.oldest = std::min(passage.oldest, held.time);
    passage.newest = std::max(passage.newest, held.time);
    passage.worst_age = std::max(passage.worst_age, held.age);
  });
  passage.mean_payload_bytes = static_cast<uint32_t>(bytes / entries.size());
  return passage;
}

}  // namespace

void Chapters::note_new_segment(uint64_t segment) {
  by_segment_.resize(std::max<size_t>(by_segment_.size(), segment + 1));
  if (const std::optional<Place> chapter = std::exchange(by_segment_[segment], std::nullopt)) {
    invariant(!(*chapter)->shelved);
    std::erase((*chapter)->segments, segment);
    if ((*chapter)->segments.empty()) in_indexes_.erase(*chapter);
  } else {
    std::erase(loose_, segment);
  }
  loose_.push_back(segment);
}

Chapters::Place Chapters::add(std::vector<uint64_t> segments) {
  const auto chapter = in_indexes_.insert(in_indexes_.end(), {std::move(segments)});
  by_segment_.resize(std::max<size_t>(by_segment_.size(), std::ranges::max(chapter->segments) + 1));
  for (const uint64_t segment : chapter->segments) by_segment_[segment] = chapter;
  return chapter;
}

void Chapters::adopt(const ChapterDigest& digest, std::span<const uint32_t> camera_ids) {
  std::vector<uint64_t> segments;
  segments.reserve(digest.segments.size());
  for (const SegmentDigest& segment : digest.segments) segments.push_back(segment.number);
  Contents contents;
  for (size_t i = 0; i < camera_ids.size(); ++i) contents.emplace_back(camera_ids[i], digest.cameras[i].passages);
  put_on_shelves(add(std::move(segments)), contents);
}

// One step of each kind, since live frames are passing meanwhile.
void Chapters::maintain() {
  for (const uint64_t segment : ring_.next_to_be_reused(kReadyForReuse)) {
    note_use(segment);
    if (const std::optional<Place>& chapter = by_segment_[segment]) begin_loading(*chapter);
  }
  gather();
  // Whoever waits for one chapter may need others too.
  if (loading_ == 0) shelve_one();
}

void Chapters::note_use(uint64_t segment) {
  if (const std::optional<Place>& chapter = by_segment_[segment]) (*chapter)->last_used = host_.now();
}

uint64_t Chapters::first_beside(uint64_t segment) const {
  const std::optional<Place>& chapter = by_segment_[segment];
  return chapter ? (*chapter)->segments.front() : segment;
}

void Chapters::gather() {
  std::vector<uint64_t> segments;
  uint64_t entries = 0;
  const auto enough = [&] { return entries >= kChapterEntries || segments.size() == kChapterSegments; };
  for (auto next = loose_.begin(); next != loose_.end() && !enough(); ++next) {
    if (!ring_.is_finished(*next)) continue;
    segments.push_back(*next);
    entries += ring_.segment(*next).entries;
  }
  if (!enough()) return;
  const auto chapter = add(std::move(segments));
  std::erase_if(loose_, [this](uint64_t segment) { return by_segment_[segment].has_value(); });

  ChapterDigest digest;
  for (const uint64_t segment : chapter->segments) digest.segments.push_back(ring_.digest_of(segment));
  for (auto& [id, passages] : contents_of(*chapter)) digest.cameras.push_back({cameras_[id].name, std::move(passages)});
  ring_.add_digest(std::move(digest));
}

Chapters::Contents Chapters::contents_of(const Chapter& chapter) const {
  struct Written : Ring::Stretch {
    uint64_t segment = 0;
  };
  std::vector<Written> stretches;
  for (const uint64_t segment : chapter.segments) {
    for (const Ring::Stretch& stretch : ring_.segment(segment).stretches) stretches.push_back({stretch, segment});
  }
  std::ranges::stable_sort(stretches, {}, &Written::camera_id);
  Contents contents;
  RangeSet entries;  // of the camera in hand
  walk_stretches(cameras_, stretches, [&](StoredCamera& camera, const Written& stretch) {
    camera.add_saved_in(stretch.segment, stretch.entries, entries);
    const bool has_more = &stretch != &stretches.back() && std::next(&stretch)->camera_id == camera.id;
    if (has_more || entries.empty()) return;
    std::vector<Passage>& passages = contents.emplace_back(camera.id, std::vector<Passage>()).second;
    for (const Range& range : entries.ranges()) {
      for (const Range& part : part_by_age(camera, range)) passages.push_back(describe(camera, part));
    }
    entries.clear();
  });
  return contents;
}

void Chapters::shelve_one() {
  const MachineTime now = host_.now();
  const auto is_old = [this](uint64_t segment) { return ring_.newest() - ring_.segment(segment).rank > kYoung; };
  const auto chapter = std::ranges::find_if(in_indexes_, [&](const Chapter& each) {
    return (each.last_used == MachineTime{} || now - each.last_used > kOutOfUse) &&
           std::ranges::all_of(each.segments, is_old);
  });
  if (chapter == in_indexes_.end()) return;
  host_.count("ring_chapter_shelved");
  put_on_shelves(chapter, contents_of(*chapter));
  for (const uint64_t segment : chapter->segments) {
    walk_stretches(cameras_, ring_.segment(segment).stretches, [&](StoredCamera& camera, const Ring::Stretch& stretch) {
      camera.forget_copies_in(segment, stretch.entries);
    });
    ring_.shelve(segment);
  }
}

void Chapters::put_on_shelves(Place chapter, const Contents& contents) {
  for (const auto& [id, passages] : contents) {
    chapter->cameras.push_back(id);
    for (const Passage& passage : passages) cameras_[id].shelf.add({passage, chapter->segments.back()});
  }
  chapter->shelved = true;
  shelved_.splice(shelved_.end(), in_indexes_, chapter);
}

void Chapters::load(const std::set<uint64_t>& segments, std::function<void()> done) {
  const auto shared = std::make_shared<std::function<void()>>(std::move(done));
  for (const uint64_t segment : segments) {
    const std::optional<Place>& chapter = by_segment_[segment];
    if (!chapter || !(*chapter)->shelved) continue;
    (*chapter)->waiting.push_back(shared);
    begin_loading(*chapter);
  }
  invariant(shared.use_count() > 1);
}

void Chapters::begin_loading(Place chapter) {
  if (!chapter->shelved || chapter->loading) return;
  host_.count("ring_chapter_loaded");
  ++loading_;
  chapter->loading = true;
  ring_.load(chapter->segments, [this, chapter] { finish_loading(chapter); });
}

void Chapters::finish_loading(Place chapter) {
  --loading_;
  for (const uint32_t id : std::exchange(chapter->cameras, {})) cameras_[id].take_off_shelf(chapter->segments.back());
  chapter->shelved = false;
  chapter->loading = false;
  chapter->last_used = host_.now();
  in_indexes_.splice(in_indexes_.end(), shelved_, chapter);
  for (auto& waiting : std::exchange(chapter->waiting, {})) {
    // The last of its chapters calls it.
    if (const auto done = std::move(waiting); done.use_count() == 1) (*done)();
  }
}

}  // namespace framealign
