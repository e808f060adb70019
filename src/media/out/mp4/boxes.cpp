#include "media/out/mp4/boxes.h"

#include <algorithm>
#include <functional>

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

uint64_t number_in(ByteView field) {
  uint64_t number = 0;
  for (const std::byte byte : field) number = number << 8 | std::to_integer<uint64_t>(byte);
  return number;
}

void set_number(std::span<std::byte> whole, ByteView field, uint64_t number) {
  const auto start = static_cast<size_t>(field.data() - whole.data());
  for (size_t at = field.size(); at-- > 0; number >>= 8) whole[start + at] = static_cast<std::byte>(number);
}

uint64_t shown_length(ByteView track) {
  uint64_t sum = 0;
  for (const ByteView length : lengths_of_edits(track)) sum += number_in(length);
  return sum;
}

std::string_view kind_of(ByteView track) {
  return text_of(descend(track, {"mdia", "hdlr"}).subspan(kFullBoxHeader + 4, 4));
}

std::vector<ByteView> tracks_of(ByteView moov) {
  std::vector<ByteView> tracks = children_of(moov);
  std::erase_if(tracks, [](ByteView box) { return type_of(box) != "trak"; });
  return tracks;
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
  const auto set = std::bind_front(set_number, moov);
  const std::vector<ByteView> tracks = tracks_of(moov);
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

// The picture has one edit, and gets a copy of it before that.
std::vector<std::byte> with_empty_start(ByteView moov, int64_t ticks) {
  std::vector<std::byte> grown(moov.begin(), moov.end());
  const auto add = [&](ByteView field, uint64_t more) { set_number(grown, field, number_in(field) + more); };
  const std::vector<ByteView> tracks = tracks_of(grown);
  const auto picture = std::ranges::find(tracks, "vide", kind_of);
  invariant(picture != tracks.end() && lengths_of_edits(*picture).size() == 1);
  const ByteView list = descend(*picture, {"edts", "elst"});
  const ByteView edit = list.subspan(kFullBoxHeader + 4);
  const size_t width = time_bytes(list);

  std::vector<std::byte> empty(edit.begin(), edit.end());
  set_number(empty, ByteView(empty).first(width), static_cast<uint64_t>(ticks));
  set_number(empty, ByteView(empty).subspan(width, width), ~uint64_t{0});
  add(edit.first(width), static_cast<uint64_t>(-ticks));
  add(edit.subspan(width, width), static_cast<uint64_t>(ticks));
  add(list.subspan(kFullBoxHeader, 4), 1);
  for (const ByteView box : {ByteView(grown), *picture, descend(*picture, {"edts"}), list})
    add(box.first(4), empty.size());
  grown.insert(grown.begin() + (edit.data() - grown.data()), empty.begin(), empty.end());
  return grown;
}

}  // namespace framealign::media
