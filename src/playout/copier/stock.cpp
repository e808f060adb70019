#include "playout/copier/stock.h"

#include <algorithm>
#include <ranges>

namespace framealign {
namespace {

constexpr size_t kUsualChunkBytes = size_t{8} << 20;

}  // namespace

std::string damaged_chunk_text(const std::string& name, const std::string& why) {
  return fmt::format("the chunk {} is set aside as damaged: {}. Its frames are fetched again if the nodes have them",
                     name, why);
}

void Stock::add(Entry entry, MachineTime now) {
  const Position position = entry.header.position();
  if (!items_.try_emplace(position, Item{ChunkHead::item_of(entry.header)}).second) return;
  entries_.add(Range::of(position));
  remember(std::move(entry), now);
}

void Stock::remember(Entry entry, MachineTime now) {
  const Position position = entry.header.position();
  const size_t size = entry.payload.size();
  if (in_memory_.try_emplace(position, Fetched{std::move(entry), now}).second) bytes_ += size;
}

void Stock::add_chunk(const ChunkHead& head, const RangeSet& handed) {
  chunks_.emplace(head.file_name(), head.entries());
  for (Position position = head.first; const ChunkHead::Item& facts : head.items) {
    if (!handed.contains(Range::of(position))) {
      erase_from_memory(position);
      items_[position] = {facts, true};
      entries_.add(Range::of(position));
    }
    ++position.index;
  }
}

RangeSet Stock::in_chunks() const {
  RangeSet all;
  for (const Range& range : chunks_ | std::views::values) all.add(range);
  return all;
}

std::optional<Position> Stock::first_that_may_begin(Range range) const {
  for (auto item = items_.lower_bound(range.start()); item != items_.end() && item->first < range.limit(); ++item) {
    if (item->second.facts.may_begin) return item->first;
  }
  return std::nullopt;
}

Result<Entry> Stock::take(Position position, ChunkStore& store) {
  invariant(items_.contains(position));
  if (!in_memory_.contains(position)) {
    if (auto loaded = load_chunk_with(position, store); !loaded) return tl::unexpected(loaded.error());
  }
  Entry entry = in_memory_.at(position).entry;
  erase(position);
  return entry;
}

void Stock::erase_from_memory(Position position) {
  if (const auto fetched = in_memory_.extract(position)) bytes_ -= fetched.mapped().entry.payload.size();
}

void Stock::erase(Position position) {
  erase_from_memory(position);
  items_.erase(position);
  entries_.remove(Range::of(position));
}

Result<> Stock::load_chunk_with(Position position, ChunkStore& store) {
  const auto found = std::ranges::find_if(
      chunks_, [&](const auto& each) { return each.second.start() <= position && position < each.second.limit(); });
  invariant(found != chunks_.end());
  const auto [name, range] = *found;
  const Result<std::vector<std::byte>> bytes = store.read(name, SIZE_MAX);
  if (!bytes) return tl::unexpected(bytes.error());
  Result<Chunk> chunk = decode_chunk(*bytes);
  if (chunk && chunk->head.file_name() != name) chunk = failure("it has another chunk's frames");
  if (chunk) {
    for (Entry& entry : chunk->entries) {
      if (items_.contains(entry.header.position())) remember(std::move(entry), {});
    }
    return {};
  }
  store.set_aside(name);
  chunks_.erase(found);
  for (Position each = range.start(); each != range.limit(); ++each.index) erase(each);
  return tl::unexpected(damaged_chunk_text(name, chunk.error()));
}

std::vector<Chunk> Stock::chunks_to_write(const std::string& log, const Period& period, MachineTime came_by) const {
  std::vector<const Fetched*> unkept;
  for (const auto& [position, fetched] : in_memory_) {
    if (!items_.at(position).is_in_chunk && !period.is_over_at(position, fetched.entry.header.bundle_time))
      unkept.push_back(&fetched);
  }
  if (std::ranges::none_of(unkept, [&](const Fetched* each) { return each->came_at <= came_by; })) return {};
  std::vector<Chunk> chunks;
  for (auto next = unkept.begin(); next != unkept.end();) {
    std::vector<Entry> entries;
    Position expected = (*next)->entry.header.position();
    for (size_t bytes = 0; next != unkept.end() && (*next)->entry.header.position() == expected &&
                           bytes < kUsualChunkBytes && entries.size() < kMostChunkEntries;
         ++next, ++expected.index) {
      bytes += entries.emplace_back((*next)->entry).payload.size();
    }
    chunks.push_back(Chunk::of(log, std::move(entries)));
  }
  return chunks;
}

void Stock::free_memory() {
  std::erase_if(in_memory_, [this](const auto& each) {
    const bool is_in_chunk = items_.at(each.first).is_in_chunk;
    if (is_in_chunk) bytes_ -= each.second.entry.payload.size();
    return is_in_chunk;
  });
}

void Stock::remove_chunks_within(const RangeSet& written, ChunkStore& store) {
  std::erase_if(chunks_, [&](const auto& chunk) {
    const bool is_written = written.contains(chunk.second);
    if (is_written) store.remove(chunk.first);
    return is_written;
  });
}

}  // namespace framealign
