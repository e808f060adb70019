#include "node/store/ring/record_reader.h"

#include <set>

namespace framealign {
namespace {

constexpr Duration kUnreadableForGood = 1min;  // on a disk whose other reads work

}  // namespace

void RecordReader::read(std::vector<Wanted> wanted, Done done) {
  const auto pins = pins_.emplace(pins_.end());
  for (const Wanted& each : wanted) {
    if (pins->empty() || &*pins->back() != each.camera) pins->emplace_back(*each.camera);
  }
  read_pinned(std::move(wanted), [this, pins, done = std::move(done)](std::vector<std::optional<Entry>> entries) {
    done(std::move(entries));
    pins_.erase(pins);
  });
}

void RecordReader::read_pinned(std::vector<Wanted> wanted, Done done) {
  std::vector<Disk::Extent> extents;
  extents.reserve(2 * wanted.size());
  std::set<uint64_t> shelved;
  for (const auto& [camera, position] : wanted) {
    const Held* held = camera->index.find(position);
    if (held != nullptr && held->saved()) {
      chapters_.note_use(held->offset / kSegmentBytes);
      extents.push_back({held->offset, static_cast<uint32_t>(kRecordHeaderBytes)});
      extents.push_back({held->offset + kRecordHeaderBytes, held->payload_bytes});
      continue;
    }
    if (const Shelf::Piece* piece = camera->shelf.find(position)) shelved.insert(piece->segment);
    extents.resize(extents.size() + 2);  // or it went while others were being loaded
  }
  if (!shelved.empty()) return chapters_.load(shelved, [this, wanted, done] { read_pinned(wanted, done); });
  auto finish = [this, wanted = std::move(wanted), extents, began = host_.now(),
                 done = std::move(done)](std::vector<Bytes> pieces) {
    std::vector<std::optional<Entry>> entries;
    entries.reserve(wanted.size());
    std::vector<size_t> elsewhere;
    for (size_t i = 0; i < wanted.size(); ++i) {
      const auto [camera, position] = wanted[i];
      const bool was_read = !pieces[2 * i].empty() && pieces[2 * i + 1].size() == extents[2 * i + 1].size;
      if (was_read) watch_.note_read(began);
      entries.push_back(decode_record(pieces[2 * i].view(), std::move(pieces[2 * i + 1]), camera->name, position));
      if (entries.back()) {
        unreadable_.erase({camera->id, position});
      } else if (turn_to_another_copy(wanted[i], extents[2 * i].offset, was_read)) {
        elsewhere.push_back(i);
      }
    }
    read_again(wanted, elsewhere, std::move(entries), done);
  };
  disk_.read(std::move(extents), lifetime_.guard(std::move(finish)));
}

void RecordReader::read_again(const std::vector<Wanted>& wanted, const std::vector<size_t>& places,
                              std::vector<std::optional<Entry>> entries, const Done& done) {
  if (places.empty()) return done(std::move(entries));
  std::vector<Wanted> again;
  again.reserve(places.size());
  for (const size_t place : places) again.push_back(wanted[place]);
  read_pinned(std::move(again),
              [places, entries = std::move(entries), done](std::vector<std::optional<Entry>> found) mutable {
                for (size_t i = 0; i < places.size(); ++i) entries[places[i]] = std::move(found[i]);
                done(std::move(entries));
              });
}

// The copy at `offset` gave nothing. Returns whether this disk has another.
bool RecordReader::turn_to_another_copy(const Wanted& wanted, uint64_t offset, bool was_read) {
  const auto [camera, position] = wanted;
  Held* held = camera->index.find(position);
  if (held != nullptr && held->offset == offset) {
    if (!was_read && may_be_read_later(*camera, position, *held)) return false;
    forget_damaged(*camera, position, *held);
  }
  return camera->saved.contains(Range::of(position));
}

// It may be the only copy, so it is kept. But it is not listed, so that it gets another.
bool RecordReader::may_be_read_later(const StoredCamera& camera, Position position, Held& held) {
  if (!watch_.readable()) return !watch_.file_is_gone();
  host_.count("store_record_unreadable");
  held.recovered = true;
  const MachineTime since = unreadable_.try_emplace({camera.id, position}, host_.now()).first->second;
  return host_.now() - since < kUnreadableForGood && !watch_.file_is_gone();
}

void RecordReader::forget_damaged(StoredCamera& camera, Position position, Held& held) {
  host_.count("store_record_damaged");
  const bool was_whole = !ring_.may_be_torn(held.offset);
  unreadable_.erase({camera.id, position});
  camera.forget_copy(position, held);
  if (camera.saved.contains(Range::of(position))) return;
  found_damage_ |= was_whole;
  RangeSet gone;
  gone.add(Range::of(position));
  on_lost_(camera, gone);
}

RangeSet RecordReader::readable(const StoredCamera& camera) const {
  RangeSet copies = camera.saved;
  for (auto next = unreadable_.lower_bound({camera.id, {}});
       next != unreadable_.end() && next->first.first == camera.id; ++next)
    copies.remove(Range::of(next->first.second));
  return copies;
}

void RecordReader::forget_failures(const StoredCamera& camera, Range entries) {
  unreadable_.erase(unreadable_.lower_bound({camera.id, entries.start()}),
                    unreadable_.lower_bound({camera.id, entries.limit()}));
}

size_t size_on_disk(const std::vector<RecordReader::Wanted>& entries) {
  size_t bytes = 0;
  for (const auto& [camera, position] : entries)
    bytes += kRecordHeaderBytes + camera->about_saved(position).value_or(Held{}).payload_bytes;
  return bytes;
}

}  // namespace framealign
