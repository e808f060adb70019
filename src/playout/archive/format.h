#pragma once

#include <string>
#include <vector>

#include "base/wire/view.h"
#include "playout/ledger/listing.h"

// An archive's objects. README.md says how they fit together.
namespace framealign::archive {

inline constexpr uint64_t kFanOut = 16;
inline constexpr uint8_t kMostLevels = 8;
inline constexpr const char* kRootName = "root";
inline constexpr std::array kContextNames{"context", "context.copy"};

// A pack at level 0, and at each higher level kFanOut parts of the level below.
struct Part {
  uint8_t level = 0;
  uint64_t number = 0;
  FRAMEALIGN_FIELDS(level, number)
  auto operator<=>(const Part&) const = default;

  uint64_t packs() const;
  Part parent() const { return {static_cast<uint8_t>(level + 1), number / kFanOut}; }
  Part child(uint64_t place) const { return {static_cast<uint8_t>(level - 1), (number * kFanOut) + place}; }
  std::string index_name() const;
  std::string frames_name() const;  // of a pack
};

// Consecutive entries of one run, as they lie in a pack.
struct Strip {
  struct Item {
    ClusterTime time{};
    uint32_t payload_bytes = 0;
    bool key = false;
    FRAMEALIGN_FIELDS(time, payload_bytes, key)
  };

  RunKey run;
  uint64_t first = 0;
  uint64_t offset = 0;  // from the end of the pack's table
  std::vector<Item> items;
  FRAMEALIGN_FIELDS(run, first, offset, items)
};

struct PackTable {
  uint64_t archive = 0;  // a random id, so that another archive's object counts as damage
  Part part;
  std::vector<Strip> strips;  // by run
  FRAMEALIGN_FIELDS(archive, part, strips)

  bool well_formed() const;
};

// Consecutive entries of one run, somewhere in one part.
struct Extent {
  Part part;
  uint64_t first = 0;
  uint64_t end = 0;
  ClusterTime earliest{};
  ClusterTime latest{};
  uint64_t payload_bytes = 0;
  bool opens_with_keyframe = false;
  FRAMEALIGN_FIELDS(part, first, end, earliest, latest, payload_bytes, opens_with_keyframe)
};

struct IndexedRun {
  RunKey run;
  std::vector<Extent> extents;  // in order, and at least one
  FRAMEALIGN_FIELDS(run, extents)

  std::vector<Extent> joined() const;
};

struct Index {
  std::vector<IndexedRun> runs;  // in order
  FRAMEALIGN_FIELDS(runs)

  static Index of(const PackTable& table);
  const IndexedRun* find(const RunKey& run) const;
  void add(const Index& other);  // but no extent that overlaps one of its own
  Index take_children_of(Part parent);
  Index as_one(Part part) const;
  bool well_formed() const;
};

// Says which of a part's children has which entries.
struct Page {
  uint64_t archive = 0;
  Part part;
  Index index;
  FRAMEALIGN_FIELDS(archive, part, index)

  bool well_formed() const;
};

// The same for the parts that are in no page yet.
struct Root {
  uint64_t archive = 0;
  uint64_t packs = 0;
  Index index;
  FRAMEALIGN_FIELDS(archive, packs, index)

  bool well_formed() const;
};

// What the cluster knew of the frames, and may since have forgotten.
struct Context {
  static constexpr auto kLayout = wire::Layout::growable;

  uint64_t archive = 0;
  uint64_t cluster = 0;
  View view;
  std::vector<CatalogRecord> manifests;
  std::vector<SourceId> closed;  // of those, by a goodbye, a successor or an operator
  FRAMEALIGN_FIELDS(archive, cluster, view, manifests, closed)

  bool well_formed() const;
};

// Those four are each sealed as: "FAAR", the version (4 bytes), the body's size (4), the body, the hash of all that
// (8).
inline constexpr size_t kPreambleBytes = 12;
inline constexpr size_t kHashBytes = sizeof(uint64_t);
std::vector<std::byte> seal_body(ByteView body);
Result<size_t> sealed_size(ByteView preamble);
Result<ByteView> unseal_body(ByteView sealed);

template <class T>
std::vector<std::byte> seal(const T& object) {
  return seal_body(wire::encode(object));
}

template <class T>
Result<T> unseal(ByteView sealed) {
  return unseal_body(sealed).and_then([](ByteView body) -> Result<T> {
    std::optional<T> object = wire::decode<T>(body);
    if (!object || !object->well_formed()) return failure("it is malformed");
    return std::move(*object);
  });
}

// In a pack, an entry is its header, the header's hash, and the payload, whose hash is in the header.
inline constexpr size_t kEntryHeadBytes = 96 + kHashBytes;
void append_entry_head(std::vector<std::byte>& out, const EntryHeader& header);
std::optional<EntryHeader> intact_header_of(ByteView entry);  // empty if any of the entry is damaged

}  // namespace framealign::archive
