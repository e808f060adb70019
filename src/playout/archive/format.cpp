#include "playout/archive/format.h"

#include <algorithm>
#include <bit>

#include "base/core/limits.h"

namespace framealign::archive {
namespace {

constexpr std::string_view kMagic = "FAAR";
constexpr uint32_t kVersion = 1;
constexpr uint64_t kPacksInAFolder = 1024;
constexpr uint64_t kMostPacks = uint64_t{1} << 32;
constexpr uint64_t kFarTooMany = uint64_t{1} << 56;  // entries or bytes

bool is_plausible(const RunKey& run) { return check_name(run.camera) && run.run != 0; }
bool is_plausible(Part part) { return part.level < kMostLevels && part.number < kMostPacks / part.packs(); }

bool is_well_formed(const Strip& strip) {
  const auto is_sound = [](const Strip::Item& item) {
    return plausible_time(item.time) && item.payload_bytes <= kMaxFrameBytes;
  };
  return is_plausible(strip.run) && std::max(strip.first, strip.offset) < kFarTooMany && !strip.items.empty() &&
         std::ranges::all_of(strip.items, is_sound);
}

template <class Test>
bool has_only_parts(const Index& index, const Test& test) {
  return std::ranges::all_of(
      index.runs, [&](const IndexedRun& run) { return std::ranges::all_of(run.extents, test, &Extent::part); });
}

void add_extent(Index& index, const RunKey& key, const Extent& extent) {
  auto run = std::ranges::lower_bound(index.runs, key, {}, &IndexedRun::run);
  if (run == index.runs.end() || run->run != key) run = index.runs.insert(run, {key});
  std::vector<Extent>& extents = run->extents;
  const auto after = std::ranges::upper_bound(extents, extent.first, {}, &Extent::end);
  if (after == extents.end() || extent.end <= after->first) extents.insert(after, extent);
}

std::string stem_of(Part part) {
  const uint64_t first_pack = part.number * part.packs();
  return fmt::format("{:04}/{:07}", first_pack / kPacksInAFolder, first_pack);
}

}  // namespace

uint64_t Part::packs() const { return uint64_t{1} << (std::countr_zero(kFanOut) * level); }
std::string Part::index_name() const { return fmt::format("{}.index{}", stem_of(*this), level); }
std::string Part::frames_name() const { return stem_of(*this) + ".frames"; }

bool PackTable::well_formed() const {
  return part.level == 0 && is_plausible(part) && std::ranges::is_sorted(strips, {}, &Strip::run) &&
         std::ranges::all_of(strips, is_well_formed);
}

std::vector<Extent> IndexedRun::joined() const {
  std::vector<Extent> all;
  for (const Extent& next : extents) {
    if (all.empty() || all.back().end != next.first) {
      all.push_back(next);
      continue;
    }
    all.back().end = next.end;
    all.back().latest = std::max(all.back().latest, next.latest);
    all.back().payload_bytes += next.payload_bytes;
  }
  return all;
}

Index Index::of(const PackTable& table) {
  Index index;
  for (const auto& [run, first, offset, items] : table.strips) {
    Extent extent{table.part, first, first + items.size(), items.front().time};
    extent.opens_with_keyframe = items.front().key;
    for (const Strip::Item& item : items) {
      extent.latest = std::max(extent.latest, item.time);
      extent.payload_bytes += item.payload_bytes;
    }
    add_extent(index, run, extent);
  }
  return index;
}

const IndexedRun* Index::find(const RunKey& run) const {
  const auto found = std::ranges::lower_bound(runs, run, {}, &IndexedRun::run);
  return found != runs.end() && found->run == run ? &*found : nullptr;
}

void Index::add(const Index& other) {
  for (const IndexedRun& run : other.runs) {
    for (const Extent& extent : run.extents) add_extent(*this, run.run, extent);
  }
}

Index Index::take_children_of(Part parent) {
  Index children;
  const auto is_a_child = [&](const Extent& extent) { return extent.part.parent() == parent; };
  for (IndexedRun& run : runs) {
    IndexedRun taken{run.run};
    std::ranges::copy_if(run.extents, std::back_inserter(taken.extents), is_a_child);
    if (std::erase_if(run.extents, is_a_child) > 0) children.runs.push_back(std::move(taken));
  }
  std::erase_if(runs, [](const IndexedRun& run) { return run.extents.empty(); });
  return children;
}

Index Index::as_one(Part part) const {
  Index summary;
  for (const IndexedRun& run : runs) {
    for (Extent& extent : summary.runs.emplace_back(IndexedRun{run.run, run.joined()}).extents) extent.part = part;
  }
  return summary;
}

bool Index::well_formed() const {
  const auto is_sound = [](const IndexedRun& run) {
    uint64_t end = 0;
    return is_plausible(run.run) && !run.extents.empty() && std::ranges::all_of(run.extents, [&](const Extent& each) {
             return std::exchange(end, each.end) <= each.first && each.first < each.end && each.end < 2 * kFarTooMany &&
                    is_plausible(each.part) && plausible_time(each.earliest) && plausible_time(each.latest);
           });
  };
  return std::ranges::adjacent_find(runs, std::ranges::greater_equal(), &IndexedRun::run) == runs.end() &&
         std::ranges::all_of(runs, is_sound);
}

bool Page::well_formed() const {
  return part.level > 0 && is_plausible(part) && index.well_formed() &&
         has_only_parts(index, [this](Part each) { return each.parent() == part; });
}

bool Root::well_formed() const {
  return packs < kMostPacks && index.well_formed() &&
         has_only_parts(index, [this](Part each) { return (each.number + 1) * each.packs() <= packs; });
}

bool Context::well_formed() const {
  const auto is_a_manifest = [](const CatalogRecord& record) { return record.key.kind == RecordKind::manifest; };
  return archive != 0 && std::ranges::all_of(manifests, is_a_manifest) &&
         std::ranges::all_of(view.skips, plausible_time, &Skip::to);
}

std::vector<std::byte> seal_body(ByteView body) {
  std::vector<std::byte> out(bytes_of(kMagic).begin(), bytes_of(kMagic).end());
  out.reserve(kPreambleBytes + body.size() + kHashBytes);
  wire::append(out, kVersion);
  wire::append(out, static_cast<uint32_t>(body.size()));
  out.insert(out.end(), body.begin(), body.end());
  wire::append(out, hash_of(out));
  return out;
}

Result<size_t> sealed_size(ByteView preamble) {
  if (preamble.size() < kPreambleBytes) return failure("it is cut short");
  if (!text_of(preamble).starts_with(kMagic)) return failure("it is no part of an archive");
  if (wire::decode<uint32_t>(preamble.subspan(kMagic.size())) != kVersion) return failure("it is of another version");
  return kPreambleBytes + wire::decode<uint32_t>(preamble.subspan(kMagic.size() + sizeof kVersion)).value_or(0) +
         kHashBytes;
}

Result<ByteView> unseal_body(ByteView sealed) {
  return sealed_size(sealed).and_then([&](size_t size) -> Result<ByteView> {
    if (size > sealed.size()) return failure("it is cut short");
    const ByteView hashed = sealed.first(size - kHashBytes);
    if (wire::decode<uint64_t>(sealed.subspan(hashed.size())) != hash_of(hashed))
      return failure("it has a wrong checksum");
    return hashed.subspan(kPreambleBytes);
  });
}

void append_entry_head(std::vector<std::byte>& out, const EntryHeader& header) {
  const size_t start = out.size();
  wire::append(out, header);
  wire::append(out, hash_of(ByteView(out).subspan(start)));
  invariant(out.size() - start == kEntryHeadBytes);
}

std::optional<EntryHeader> intact_header_of(ByteView entry) {
  if (entry.size() < kEntryHeadBytes) return std::nullopt;
  const ByteView encoded = entry.first(kEntryHeadBytes - kHashBytes);
  if (wire::decode<uint64_t>(entry.subspan(encoded.size())) != hash_of(encoded)) return std::nullopt;
  const std::optional<EntryHeader> header = wire::decode<EntryHeader>(encoded);
  const bool is_intact = header && header->well_formed() && header->hash == hash_of(entry.subspan(kEntryHeadBytes));
  return is_intact ? header : std::nullopt;
}

}  // namespace framealign::archive
