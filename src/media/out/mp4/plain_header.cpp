#include "media/out/mp4/plain_header.h"

#include <algorithm>
#include <array>

#include "media/common/libav.h"
#include "media/out/mp4/boxes.h"

namespace framealign::media {
namespace {

constexpr std::array<std::string_view, 4> kWayToTheTables{"trak", "mdia", "minf", "stbl"};

size_t time_bytes_after_flags(BoxReader& reader) { return reader.number(4) >> 24 == 1 ? 8 : 4; }

// An `mvhd` or `mdhd` has its ticks in a second there, and a `tkhd` its id.
uint32_t number_after_dates(ByteView header) {
  BoxReader reader(header);
  reader.take(2 * time_bytes_after_flags(reader));
  return static_cast<uint32_t>(reader.number(4));
}

uint32_t ticks_of(ByteView track) { return number_after_dates(box_at(track, {"mdia", "mdhd"})); }

uint64_t rescaled(uint64_t time, uint32_t from, uint32_t to, AVRounding rounding) {
  const auto bounded = static_cast<int64_t>(std::min(time, uint64_t{1} << 60));
  return static_cast<uint64_t>(std::max<int64_t>(av_rescale_rnd(bounded, to, std::max(from, 1U), rounding), 0));
}

std::string_view kind_of(ByteView track) {
  BoxReader handler(box_at(track, {"mdia", "hdlr"}));
  handler.take(8);
  return text_of(handler.take(4));
}

// Any of those three.
void write_with_length(ByteView header, uint64_t length, BoxWriter& out) {
  BoxReader reader(header);
  const uint64_t flags = BoxReader(reader).number(4) & 0xffffff;
  const size_t old_bytes = time_bytes_after_flags(reader);
  const size_t new_bytes = length > INT32_MAX ? 8 : 4;
  out.open(type_of(header));
  out.number(flags | (new_bytes == 8 ? 1 << 24 : 0));
  for (int date = 0; date < 2; ++date) out.number(reader.number(old_bytes), new_bytes);
  out.append(reader.take(type_of(header) == "tkhd" ? 8 : 4));
  reader.take(old_bytes);
  out.number(length, new_bytes);
  out.append(reader.rest());
  out.close();
}

}  // namespace

PlainHeader::PlainHeader(std::vector<std::byte> fragmented_header)
    : header_(std::move(fragmented_header)), movie_ticks_(number_after_dates(box_at(header_, {"mvhd"}))) {
  for (const ByteView box : whole_children_of(box_at(header_, {"mvex"}))) {
    BoxReader reader(box);
    std::array<uint32_t, 6> fields{};
    for (uint32_t& field : fields) field = static_cast<uint32_t>(reader.number(4));
    const auto [version, id, description, duration, size, flags] = fields;
    if (type_of(box) == "trex") tables_.emplace(id, SampleTable({duration, size, flags}));
  }
}

Result<> PlainHeader::add_fragment(ByteView fragment, uint64_t offset, uint64_t file_bytes) {
  for (const ByteView box : whole_children_of(fragment)) {
    if (type_of(box) != "traf") continue;
    const auto table = tables_.find(BoxReader(box_at(box, {"tfhd"})).number(8) & UINT32_MAX);
    if (table == tables_.end()) return failure("a fragment is of a track that its header lacks");
    if (Result<> added = table->second.add(box, offset, file_bytes); !added) return added;
  }
  return {};
}

SampleTable* PlainHeader::table_of(ByteView track) {
  const auto found = tables_.find(number_after_dates(box_at(track, {"tkhd"})));
  return type_of(track) == "trak" && found != tables_.end() && !found->second.empty() ? &found->second : nullptr;
}

// The fragmented header has the start of each track that began with the file. A later one counts in the file's time.
PlainHeader::Edit PlainHeader::edit_of(ByteView track, const SampleTable& table) const {
  Edit edit;
  BoxReader list(box_at(track, {"edts", "elst"}));
  const size_t bytes = time_bytes_after_flags(list);
  for (uint64_t left = list.number(4); left > 0 && list.is_sound(); --left) {
    const uint64_t length = list.number(bytes);
    const uint64_t start = list.number(bytes);
    list.take(4);
    const bool is_empty = start >> (8 * bytes - 1) != 0;
    (is_empty ? edit.delay : edit.hidden) += is_empty ? length : start;
  }
  const uint64_t skipped = std::min(edit.hidden, table.first_dts());
  edit.hidden -= skipped;
  edit.delay += rescaled(table.first_dts() - skipped, ticks_of(track), movie_ticks_, AV_ROUND_NEAR_INF);
  const uint64_t until = std::max(static_cast<uint64_t>(table.shown_until()), edit.hidden);
  edit.shown = rescaled(until - edit.hidden, ticks_of(track), movie_ticks_, AV_ROUND_UP);
  return edit;
}

void PlainHeader::write_track_part(ByteView box, const SampleTable& table, Edit edit, BoxWriter& out,
                                   size_t depth) const {
  const std::string_view type = type_of(box);
  if (depth == kWayToTheTables.size()) {
    if (type == "stsd") out.append(box);
  } else if (type == kWayToTheTables.at(depth)) {
    out.open(type);
    for (const ByteView child : whole_children_of(box)) write_track_part(child, table, edit, out, depth + 1);
    if (type == kWayToTheTables.back()) table.write(out);
    out.close();
  } else if (type == "mdhd") {
    write_with_length(box, table.length(), out);
  } else if (type == "tkhd") {
    write_with_length(box, edit.delay + edit.shown, out);
    const size_t bytes = std::max({edit.delay, edit.hidden, edit.shown}) > INT32_MAX ? 8 : 4;
    const auto add_edit = [&](uint64_t length, uint64_t start) {
      out.number(length, bytes);
      out.number(start, bytes);
      out.number(1 << 16);  // the usual speed
    };
    out.open("edts");
    out.open("elst", bytes == 8 ? 1 : 0);
    out.number(edit.delay > 0 ? 2 : 1);
    if (edit.delay > 0) add_edit(edit.delay, UINT64_MAX);
    add_edit(edit.shown, edit.hidden);
    out.close();
    out.close();
  } else if (type != "edts") {
    out.append(box);
  }
}

Result<std::vector<std::byte>> PlainHeader::finish() {
  const std::vector<ByteView> boxes = whole_children_of(header_);
  uint64_t longest = 0;
  uint64_t pictures = 0;
  for (const ByteView box : boxes) {
    SampleTable* table = table_of(box);
    if (table == nullptr) continue;
    // Its one sample lasted only for the first fragment. It comes after the picture's track.
    if (kind_of(box) == "tmcd") table->stretch_to(rescaled(pictures, movie_ticks_, ticks_of(box), AV_ROUND_DOWN));
    const Edit edit = edit_of(box, *table);
    if (kind_of(box) == "vide") pictures = edit.delay + edit.shown;
    longest = std::max(longest, edit.delay + edit.shown);
  }
  if (longest == 0) return failure("it has no samples");
  BoxWriter out;
  out.open("moov");
  for (const ByteView box : boxes) {
    if (const SampleTable* table = table_of(box)) write_track_part(box, *table, edit_of(box, *table), out, 0);
    if (type_of(box) == "mvhd") write_with_length(box, longest, out);
    if (type_of(box) == "udta") out.append(box);
  }
  out.close();
  return out.bytes();
}

}  // namespace framealign::media
