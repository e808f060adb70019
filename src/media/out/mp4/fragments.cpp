#include "media/out/mp4/fragments.h"

#include <algorithm>
#include <utility>

#include "media/common/bit_reader.h"
#include "media/out/mp4/boxes.h"

namespace framealign::media {
namespace {

constexpr uint32_t kRoomForTrack = 1024;
constexpr uint32_t kRoomForDefaults = 32;
constexpr int32_t kFirstLateId = 16;  // above the timecode track's, which follows those of the first fragment
static_assert(kFirstLateId > static_cast<int32_t>(kMaxTracks) + 1);

constexpr std::string_view kBeforeLength("mvex\0\0\0\x14mehd\1\0\0\0", 16);

using Buffer = std::vector<std::byte>;

void append(Buffer& out, ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void put_number(Buffer& out, size_t at, size_t number) {
  for (size_t i = 0; i < 4; ++i) out[at + i] = static_cast<std::byte>(number >> (24 - 8 * i));
}

Fragments::Room append_room(Buffer& out, uint32_t size) {
  const size_t start = out.size();
  append(out, bytes_of("sizefree"));
  out.resize(start + size);
  put_number(out, start, size);
  return {start, size};
}

// The box is written under the room's own header, which hides it until that is replaced too.
Result<> fill(Fragments::Room& room, ByteView box, std::vector<Fragments::Patch>& patches) {
  if (box.size() + kBoxHeader > room.size) return failure("a file's header has no room for another track");
  const auto rest = static_cast<uint32_t>(room.size - box.size());
  Buffer hidden(box.begin() + kBoxHeader, box.end());
  append_room(hidden, rest);
  patches.push_back({room.offset + kBoxHeader, std::move(hidden)});
  patches.push_back({room.offset, {box.begin(), box.begin() + kBoxHeader}});
  room = {room.offset + box.size(), rest};
  return {};
}

Buffer with_length(ByteView mvex) {
  Buffer out(4);
  append(out, bytes_of(kBeforeLength));
  out.resize(out.size() + sizeof(uint64_t));
  append(out, mvex.subspan(kBoxHeader));
  return out;
}

int32_t id_of_track(ByteView track) {
  const ByteView header = find_box(children_of(track), "tkhd");
  const bool long_times = byte_at(header, kBoxHeader) == 1;
  return static_cast<int32_t>(BitReader(header).skip(8 * (kBoxHeader + (long_times ? 20 : 12))).bits(32));
}

ByteView find_track(const std::vector<ByteView>& boxes, int32_t id) {
  const auto found =
      std::ranges::find_if(boxes, [&](ByteView box) { return type_of(box) == "trak" && id_of_track(box) == id; });
  return found != boxes.end() ? *found : ByteView();
}

}  // namespace

std::optional<size_t> Fragments::place_of_length(ByteView start) {
  const size_t found = text_of(start).substr(0, kLengthWithin).find(kBeforeLength);
  if (found == std::string_view::npos || found + kBeforeLength.size() + sizeof(uint64_t) > start.size())
    return std::nullopt;
  return found + kBeforeLength.size();
}

Result<Fragments::Writes> Fragments::next(Container container, const MovieLayout& layout,
                                          std::span<const Sample> samples) {
  const bool first = count++ == 0;
  std::vector<int32_t> late;
  for (const Sample& sample : samples) {
    if (tracks[sample.track].id != 0) continue;
    const auto number = static_cast<int32_t>(sample.track);
    // The header's edit list starts each track's own time at its first DTS. A later track's is the file's.
    tracks[sample.track] = first ? Track{1 + number, sample.dts} : Track{late.emplace_back(kFirstLateId + number), 0};
  }
  const Result<Buffer> file = mux(container, layout, samples);
  if (!file) return tl::unexpected(file.error());
  if (first) return Writes{.appended = with_room(*file)};

  Writes writes;
  const ByteView header = find_box(boxes_in(*file), "moov");
  for (const int32_t id : late) {
    if (auto added = add_to_header(header, id, writes.patches); !added) return tl::unexpected(added.error());
  }
  writes.appended.assign(header.data() + header.size(), file->data() + file->size());
  return writes;
}

// Each fragment has a muxer of its own, so going on after a crash is no special case.
Result<Buffer> Fragments::mux(Container container, const MovieLayout& layout, std::span<const Sample> samples) const {
  const bool first = count == 1;
  MovieMuxer::TrackIds ids{};
  for (const Sample& sample : samples) ids[sample.track] = tracks[sample.track].id;
  MemoryFile memory;
  MovieMuxer muxer(container, layout, memory.io());
  const std::string flags = "frag_custom+default_base_moof+skip_trailer+delay_moov";
  Result<> result = muxer.start(ids, first,
                                {{"movflags", flags + (first ? "" : "+frag_discont")},
                                 {"use_editlist", first ? "1" : "0"},
                                 {"fragment_index", std::to_string(count)}});
  for (auto next = samples.begin(); result && next != samples.end(); ++next) {
    Sample sample = *next;
    const int64_t origin = first ? 0 : tracks[sample.track].first_dts;
    sample.pts -= origin;
    sample.dts -= origin;
    result = muxer.write(sample);
  }
  return result.and_then([&] { return muxer.finish(); }).map([&] { return memory.take(); });
}

// Nothing in a fragmented file points to a place in it, so its header can grow.
Buffer Fragments::with_room(ByteView file) {
  Buffer out;
  for (const ByteView box : boxes_in(file)) type_of(box) == "moov" ? append_header(out, box) : append(out, box);
  return out;
}

void Fragments::append_header(Buffer& out, ByteView moov) {
  const size_t start = out.size();
  append(out, moov.first(kBoxHeader));
  const std::vector<ByteView> children = children_of(moov);
  for (const ByteView child : children) {
    const int32_t id = type_of(child) == "trak" ? id_of_track(child) : -1;
    const bool follows_the_picture = id > 0 ? id != tracks[0].id : type_of(child) == "mvex";
    if (follows_the_picture && for_tracks.offset == 0) append_sound_tracks(out, children);
    if (id != tracks[0].id && std::ranges::count(tracks, id, &Track::id) > 0) continue;
    const size_t child_start = out.size();
    type_of(child) == "mvex" ? append(out, with_length(child)) : append(out, child);
    if (type_of(child) == "mvhd") put_number(out, out.size() - 4, kFirstLateId + kMaxTracks);  // the next free id
    if (type_of(child) == "mvex") for_defaults = append_room(out, kMaxTracks * kRoomForDefaults);
    put_number(out, child_start, out.size() - child_start);
  }
  put_number(out, start, out.size() - start);
}

// Only their order says which is which, so each has a place of its own, whenever it begins.
void Fragments::append_sound_tracks(Buffer& out, const std::vector<ByteView>& boxes) {
  for_tracks = {out.size(), 0};
  for (size_t number = 1; number < kMaxTracks; ++number) {
    const ByteView track = find_track(boxes, tracks[number].id);
    invariant(track.size() + kBoxHeader <= kRoomForTrack);
    append(out, track);
    append_room(out, static_cast<uint32_t>(kRoomForTrack - track.size()));
  }
}

Result<> Fragments::add_to_header(ByteView header, int32_t id, std::vector<Patch>& patches) {
  const std::vector<ByteView> boxes = children_of(header);
  const std::vector<ByteView> defaults = children_of(find_box(boxes, "mvex"));
  const ByteView track = find_track(boxes, id);
  const auto its_defaults = std::ranges::find_if(
      defaults, [&](ByteView box) { return std::cmp_equal(BitReader(box).skip(8 * (kBoxHeader + 4)).bits(32), id); });
  invariant(!track.empty() && its_defaults != defaults.end());
  Room its_own{for_tracks.offset + static_cast<uint64_t>(id - kFirstLateId - 1) * kRoomForTrack, kRoomForTrack};
  return fill(for_defaults, *its_defaults, patches).and_then([&] {
    return fill(for_tracks.size == 0 ? its_own : for_tracks, track, patches);
  });
}

}  // namespace framealign::media
