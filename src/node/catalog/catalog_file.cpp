#include "node/catalog/catalog_file.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr uint32_t kItemMagic = 0x54414346;  // "FCAT"

// The last item says that the file was not cut short.
enum class ItemKind : uint8_t { cluster = 1, record = 2, watermark = 3, last = 4 };

struct ItemHead {
  uint32_t magic = kItemMagic;
  ItemKind kind = ItemKind::last;
  uint32_t size = 0;
  uint32_t head_checksum = 0;  // or damage full of false heads would have the whole file hashed for each
  uint64_t checksum = 0;
  FRAMEALIGN_FIELDS(magic, kind, size, head_checksum, checksum)

  uint32_t own_checksum() const {
    return static_cast<uint32_t>(hash_of(wire::encode(ItemHead{magic, kind, size, 0, checksum})));
  }
};

template <class T>
void append_item(std::vector<std::byte>& file, ItemKind kind, const T& value) {
  const std::vector<std::byte> body = wire::encode(value);
  ItemHead head{.kind = kind, .size = static_cast<uint32_t>(body.size()), .checksum = hash_of(body)};
  head.head_checksum = head.own_checksum();
  wire::append(file, head);
  file.insert(file.end(), body.begin(), body.end());
}

// Skips the kinds of later releases.
bool take_item(CatalogFile& file, ItemKind kind, ByteView body) {
  if (kind == ItemKind::cluster) return wire::take(body, file.cluster);
  const auto add_to = [&]<class T>(std::vector<T>& list) {
    std::optional<T> item = wire::decode<T>(body);
    if (item) list.push_back(std::move(*item));
    return item.has_value();
  };
  if (kind == ItemKind::record) return add_to(file.contents.records);
  return kind != ItemKind::watermark || add_to(file.contents.watermarks);
}

}  // namespace

std::vector<std::byte> encode_catalog_file(uint64_t cluster, const CatalogNews& contents) {
  std::vector<std::byte> file;
  append_item(file, ItemKind::cluster, cluster);
  for (const CatalogRecord& record : contents.records) append_item(file, ItemKind::record, record);
  for (const Watermark& watermark : contents.watermarks) append_item(file, ItemKind::watermark, watermark);
  append_item(file, ItemKind::last, uint8_t{});
  return file;
}

CatalogFile decode_catalog_file(ByteView bytes) {
  CatalogFile file;
  bool is_whole = bytes.empty();
  bool is_searching = false;
  while (!bytes.empty()) {
    ByteView rest = bytes;
    ItemHead head;
    const bool has_head = wire::take(rest, head) && head.magic == kItemMagic && head.size <= rest.size() &&
                          head.head_checksum == head.own_checksum();
    const ByteView body = has_head ? rest.first(head.size) : ByteView();
    const bool is_intact = has_head && hash_of(body) == head.checksum && take_item(file, head.kind, body);
    file.damaged_places += !is_intact && !is_searching ? 1 : 0;
    is_searching = !is_intact;
    is_whole = is_intact && head.kind == ItemKind::last;
    bytes = has_head ? rest.subspan(head.size) : bytes.subspan(1);
  }
  file.damaged_places += is_whole || is_searching ? 0 : 1;
  return file;
}

}  // namespace framealign
