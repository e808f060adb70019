#include "media/out/boxes.h"

#include <algorithm>

#include "base/core/result.h"
#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr size_t kFullBoxHeader = kBoxHeader + 4;

ByteView descend(ByteView box, std::initializer_list<std::string_view> path) {
  for (const std::string_view type : path) box = find_box(children_of(box), type);
  return box;
}

size_t time_bytes(ByteView box) { return byte_at(box, kBoxHeader) == 1 ? 8 : 4; }

// It comes after two times, and then so many other bytes.
ByteView length_in(ByteView header, size_t between) {
  return header.subspan(kFullBoxHeader + 2 * time_bytes(header) + between, time_bytes(header));
}

std::vector<ByteView> lengths_of_edits(ByteView track) {
  const ByteView list = descend(track, {"edts", "elst"});
  std::vector<ByteView> lengths;
  for (size_t at = kFullBoxHeader + 4; at < list.size(); at += 2 * time_bytes(list) + 4)
    lengths.push_back(list.subspan(at, time_bytes(list)));
  return lengths;
}

uint64_t shown_length(ByteView track) {
  uint64_t sum = 0;
  for (const ByteView length : lengths_of_edits(track)) {
    uint64_t number = 0;
    for (const std::byte byte : length) number = number << 8 | std::to_integer<uint64_t>(byte);
    sum += number;
  }
  return sum;
}

std::string_view kind_of(ByteView track) {
  return text_of(descend(track, {"mdia", "hdlr"}).subspan(kFullBoxHeader + 4, 4));
}

}  // namespace

std::string_view type_of(ByteView box) { return text_of(box.subspan(4, 4)); }

std::vector<ByteView> boxes_in(ByteView bytes) {
  std::vector<ByteView> boxes;
  while (!bytes.empty()) {
    const size_t size = BitReader(bytes).bits(32);
    invariant(size >= kBoxHeader && size <= bytes.size());
    boxes.push_back(bytes.first(size));
    bytes = bytes.subspan(size);
  }
  return boxes;
}

std::vector<ByteView> children_of(ByteView box) { return boxes_in(box.subspan(kBoxHeader)); }

ByteView find_box(const std::vector<ByteView>& boxes, std::string_view type) {
  const auto found = std::ranges::find(boxes, type, type_of);
  invariant(found != boxes.end());
  return *found;
}

// The picture, its timecode and the whole all count in the same ticks.
void mend_lengths(std::span<std::byte> moov) {
  const auto set = [&](ByteView field, uint64_t number) {
    const auto start = static_cast<size_t>(field.data() - moov.data());
    for (size_t at = field.size(); at-- > 0; number >>= 8) moov[start + at] = static_cast<std::byte>(number);
  };
  std::vector<ByteView> tracks = children_of(moov);
  std::erase_if(tracks, [](ByteView box) { return type_of(box) != "trak"; });
  const auto picture = std::ranges::find(tracks, "vide", kind_of);
  if (picture == tracks.end()) return;
  const uint64_t pictures = shown_length(*picture);
  uint64_t longest = 0;
  for (const ByteView track : tracks) {
    if (kind_of(track) == "tmcd" && pictures < shown_length(track)) {
      set(lengths_of_edits(track).back(), pictures);
      set(length_in(descend(track, {"mdia", "mdhd"}), 4), pictures);
      set(descend(track, {"mdia", "minf", "stbl", "stts"}).last(4), pictures);
    }
    set(length_in(descend(track, {"tkhd"}), 8), shown_length(track));
    longest = std::max(longest, shown_length(track));
  }
  set(length_in(descend(moov, {"mvhd"}), 4), longest);
}

}  // namespace framealign::media
