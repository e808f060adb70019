#include "playout/archive/archive.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

using archive::Extent;
using archive::IndexedRun;
using archive::Strip;

constexpr uint64_t kNone = RunPlaces::kNone;
constexpr size_t kStartOfRootBytes = archive::kPreambleBytes + (2 * sizeof(uint64_t));  // with its count of packs
constexpr uint64_t kEntriesAtOnce = 64;
constexpr size_t kBytesAtOnce = size_t{4} << 20;

Range shared_part(Range entries, uint64_t first, uint64_t end) {
  return {entries.run, std::clamp(first, entries.first, entries.end), std::clamp(end, entries.first, entries.end)};
}

}  // namespace

Result<std::shared_ptr<Archive>> Archive::open(std::shared_ptr<ObjectStore> store, archive::OnDamage on_damage) {
  auto opened = std::make_shared<Archive>(std::move(store), std::move(on_damage));
  return opened->refresh().map([&] { return opened; });
}

Result<> Archive::refresh() {
  const Result<ObjectStore::Contents> start = store_->read(archive::kRootName, 0, kStartOfRootBytes);
  if (!start) return tl::unexpected(start.error());
  std::vector<std::byte> start_of_root = start->value_or(std::vector<std::byte>());
  if (snapshot() && start_of_root == start_of_root_) return {};
  Result<std::optional<archive::Context>> context = index_.read_context();
  if (!context) return tl::unexpected(context.error());
  if (!*context) return failure("{} holds no archive; `record --keep-ledger` makes one", store_->place_of(""));
  return index_.read_root().map([&](archive::Root&& root) {
    auto next = std::make_shared<Snapshot>(Snapshot{std::move(**context), std::move(root)});
    for (const IndexedRun& run : next->root.index.runs) {
      const ClusterTime earliest = run.extents.front().earliest;
      next->oldest = next->newest == ClusterTime{} ? earliest : std::min(next->oldest, earliest);
      next->newest = std::max(next->newest, run.extents.back().latest);
    }
    start_of_root_ = std::move(start_of_root);
    const std::scoped_lock held(mutex_);
    snapshot_ = std::move(next);
    ++edition_;
  });
}

std::shared_ptr<const Archive::Snapshot> Archive::snapshot() const {
  const std::scoped_lock held(mutex_);
  return snapshot_;
}

uint64_t Archive::edition() const {
  const std::scoped_lock held(mutex_);
  return edition_;
}

RangeSet Archive::damaged_in(const RunKey& run) const {
  const std::scoped_lock held(mutex_);
  const auto found = damaged_.find(run);
  return found == damaged_.end() ? RangeSet() : found->second;
}

void Archive::note_damaged(const RunKey& run, const RangeSet& entries, const std::string& object,
                           std::string_view why) {
  const RangeSet news = entries.without(damaged_in(run));
  if (news.empty()) return;
  for (const Range& range : news.ranges()) {
    index_.name_damage(
        object, fmt::format("frames {} to {} of {}, run {}, {}", range.first, range.end - 1, run.camera, run.run, why));
  }
  const std::scoped_lock held(mutex_);
  damaged_[run].add(news);
  ++edition_;
}

Result<> Archive::locate(const IndexedRun& run, Range entries, std::vector<Located>& found) {
  for (const Extent& extent : run.extents) {
    const Range within = shared_part(entries, extent.first, extent.end);
    if (within.size() == 0) continue;
    if (Result<> located = locate_in(extent.part, run.run, within, found); !located) return located;
  }
  return {};
}

// The part is said to have all of them.
Result<> Archive::locate_in(archive::Part part, const RunKey& run, Range entries, std::vector<Located>& found) {
  const auto contents = index_.contents_of(part);
  if (!contents) return tl::unexpected(contents.error());
  const size_t before = found.size();
  if (const IndexedRun* below = (*contents)->children.find(run)) {
    if (Result<> located = locate(*below, entries, found); !located) return located;
  }
  for (const Strip& strip : std::ranges::equal_range((*contents)->strips, run, {}, &Strip::run)) {
    Located next{.index = strip.first, .pack = part, .offset = (*contents)->frames_at + strip.offset};
    for (const Strip::Item& item : strip.items) {
      next.item = item;
      const bool is_in_order = found.empty() || found.back().index < next.index;
      if (entries.first <= next.index && next.index < entries.end && is_in_order) found.push_back(next);
      next.offset += next.bytes();
      ++next.index;
    }
  }
  if (found.size() - before == entries.size()) return {};
  RangeSet lost;
  lost.add(entries);
  for (const Located& place : std::span(found).subspan(before)) lost.remove(Range::of({run.run, place.index}));
  note_damaged(run, lost, part.index_name(), "cannot be found");
  return {};
}

Result<uint64_t> Archive::first_reaching(const IndexedRun& run, uint64_t least_index, ClusterTime time) {
  const auto extent = std::ranges::find_if(
      run.extents, [&](const Extent& each) { return each.first >= least_index && each.latest >= time; });
  if (extent == run.extents.end()) return kNone;
  if (extent->earliest >= time) return extent->first;
  const auto contents = index_.contents_of(extent->part);
  if (!contents) return tl::unexpected(contents.error());
  if (const IndexedRun* below = (*contents)->children.find(run.run))
    return first_reaching(*below, extent->first, time).map([&](uint64_t index) {
      return std::min(index, extent->end);
    });
  for (const Strip& strip : std::ranges::equal_range((*contents)->strips, run.run, {}, &Strip::run)) {
    const auto item = std::ranges::find_if(strip.items, [&](const Strip::Item& each) { return each.time >= time; });
    if (strip.first == extent->first) return strip.first + static_cast<uint64_t>(item - strip.items.begin());
  }
  return extent->first;
}

// In an open GOP, the rest of a keyframe's bundle is shown before it, and needs the GOP before.
Result<> Archive::find_lead_in(const IndexedRun& run, RunHolding& holding) {
  RunPlaces& places = holding.places;
  const auto after = std::ranges::lower_bound(holding.saved, places.first_within, {}, &SavedSpan::first);
  if (after == holding.saved.begin()) return {};
  const uint64_t end = std::min(places.first_within, std::prev(after)->end);
  const uint64_t least = std::max(holding.saved.front().first, end - std::min(end, RunPlaces::kLongestLeadIn));
  std::optional<ClusterTime> last_time;
  for (Range some{run.run.run, end, end}; some.first > least; some.end = some.first) {
    some.first -= std::min(some.first - least, kEntriesAtOnce);
    std::vector<Located> found;
    if (Result<> located = locate(run, some, found); !located) return located;
    for (const Located& place : found | std::views::reverse) {
      last_time = last_time.value_or(place.item.time);
      const bool is_in_last_bundle = place.item.time == last_time;
      if (is_in_last_bundle) places.bundle_before = place.index;
      if (!place.item.key || (is_in_last_bundle && place.index + 1 < end && place.index > 0)) continue;
      places.keyframe_before = place.index;
      return {};
    }
  }
  return {};
}

Result<std::vector<SavedSpan>> Archive::undamaged_spans(const IndexedRun& run, uint64_t end) {
  const RangeSet damaged = damaged_in(run.run);
  std::vector<SavedSpan> spans;
  for (const Extent& whole : run.joined()) {
    const auto time_of = [&](uint64_t index, ClusterTime bound) -> Result<ClusterTime> {
      if (index == whole.first) return whole.earliest;
      if (index + 1 == whole.end) return whole.latest;
      std::vector<Located> found;
      return locate(run, Range::of({run.run.run, index}), found).map([&] {
        return found.empty() ? bound : found.front().item.time;
      });
    };
    RangeSet sound;
    sound.add({run.run.run, whole.first, std::clamp(end, whole.first, whole.end)});
    sound.remove(damaged);
    for (const Range& range : sound.ranges()) {
      const Result<ClusterTime> earliest = time_of(range.first, whole.earliest);
      const Result<ClusterTime> latest = earliest ? time_of(range.end - 1, whole.latest) : earliest;
      if (!latest) return tl::unexpected(latest.error());
      spans.push_back({range.first, range.end, *earliest, *latest});
    }
  }
  return spans;
}

Result<RunHolding> Archive::holding(const IndexedRun& run, ClusterTime from, ClusterTime to, ClusterTime young_from) {
  const Extent& first = run.extents.front();
  const Extent& last = run.extents.back();
  RunHolding holding{.log = run.run.camera,
                     .run = run.run.run,
                     .opens_without_keyframe = first.first == 0 && !first.opens_with_keyframe,
                     .usual_entry_bytes = static_cast<uint32_t>((first.payload_bytes + last.payload_bytes) /
                                                                (first.end - first.first + last.end - last.first))};
  return first_reaching(run, 0, young_from)
      .and_then([&](uint64_t young) { return undamaged_spans(run, holding.withheld_from = young); })
      .and_then([&](std::vector<SavedSpan>&& spans) {
        holding.saved = std::move(spans);
        return first_reaching(run, 0, to);
      })
      .and_then([&](uint64_t beyond) {
        holding.places.first_beyond = beyond;
        return first_reaching(run, 0, from);
      })
      .and_then([&](uint64_t within) {
        holding.places.first_within = within;
        return find_lead_in(run, holding);
      })
      .map([&] { return std::move(holding); });
}

Result<std::vector<Entry>> Archive::read_neighbours(const RunKey& run, std::span<const Located> places) {
  const std::string name = places.front().pack.frames_name();
  const uint64_t start = places.front().offset;
  Result<ObjectStore::Contents> read = store_->read(name, start, places.back().offset + places.back().bytes() - start);
  if (!read) return tl::unexpected(read.error());
  const bool is_missing = !*read;
  const auto buffer =
      std::make_shared<const std::vector<std::byte>>(std::move(*read).value_or(std::vector<std::byte>()));
  std::vector<Entry> entries;
  RangeSet damaged;
  for (const Located& place : places) {
    ByteView bytes = ByteView(*buffer).subspan(std::min<size_t>(place.offset - start, buffer->size()));
    bytes = bytes.first(std::min(bytes.size(), place.bytes()));
    const Position position{run.run, place.index};
    if (const auto header = archive::intact_header_of(bytes); header && header->position() == position) {
      entries.push_back({*header, Bytes(buffer, bytes.subspan(archive::kEntryHeadBytes))});
    } else {
      damaged.add(Range::of(position));
    }
  }
  note_damaged(run, damaged, name, is_missing ? "are missing with it" : "have a wrong checksum");
  return entries;
}

Result<std::vector<Entry>> Archive::read_some(const std::string& camera, Range& wanted) {
  const std::shared_ptr<const Snapshot> held = snapshot();
  const IndexedRun* run = held->root.index.find({camera, wanted.run});
  const auto extents = run != nullptr ? std::span(run->extents) : std::span<const Extent>();
  const auto next = std::ranges::upper_bound(extents, wanted.first, {}, &Extent::end);
  if (next == extents.end() || std::max(next->first, wanted.first) >= wanted.end) {
    wanted.first = wanted.end;
    return {};
  }
  const uint64_t first = std::max(wanted.first, next->first);
  const Range some = shared_part(wanted, first, first + kEntriesAtOnce);
  std::vector<Located> found;
  if (Result<> located = locate(*run, some, found); !located) return tl::unexpected(located.error());
  const auto are_apart = [&](const Located& one, const Located& after) {
    return one.pack != after.pack || one.offset + one.bytes() != after.offset ||
           after.offset - found.front().offset > kBytesAtOnce;
  };
  const auto last = std::ranges::adjacent_find(found, are_apart);
  wanted.first = last == found.end() ? some.end : last->index + 1;
  if (found.empty()) return {};
  return read_neighbours(run->run, {found.begin(), last == found.end() ? last : std::next(last)});
}

Result<uint64_t> Archive::check() {
  const std::shared_ptr<const Snapshot> held = snapshot();
  if (Result<> checked = index_.check_spare_copies({}); !checked) return tl::unexpected(checked.error());
  std::map<RunKey, RangeSet> unread;
  for (const IndexedRun& run : held->root.index.runs) {
    for (const Extent& extent : run.extents) unread[run.run].add({run.run.run, extent.first, extent.end});
  }
  const auto read_all = [this](const std::string& camera, Range entries) {
    Result<> done;
    while (done && entries.size() > 0) done = read_some(camera, entries).map([](auto&& /*entries*/) {});
    return done;
  };
  // A pack at a time, as they lie on the disk. What is left then is in packs that are lost.
  Result<> done;
  for (archive::Part pack; done && pack.number < held->root.packs; ++pack.number) {
    const auto contents = index_.check_spare_copies(pack).and_then([&] { return index_.contents_of(pack); });
    if (!contents) return tl::unexpected(contents.error());
    for (const Strip& strip : (*contents)->strips) {
      const Range entries{strip.run.run, strip.first, strip.first + strip.items.size()};
      unread[strip.run].remove(entries);
      if (done) done = read_all(strip.run.camera, entries);
    }
  }
  uint64_t lost = 0;
  for (const auto& [run, entries] : unread) {
    for (const Range& range : entries.ranges()) done = done ? read_all(run.camera, range) : done;
    lost += damaged_in(run).size();
  }
  return done.map([&] { return lost; });
}

}  // namespace framealign
