#include "media/out/gap_index.h"

#include <cctype>

namespace framealign::media {
namespace {

constexpr size_t kLongestStem = 200;

// Quoted, and never a spreadsheet's formula.
std::string cell_of(std::string_view text) {
  std::string cell = text.find_first_of("=+-@") == 0 ? "\"'" : "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

}  // namespace

std::string file_name_of(std::string_view camera, uint32_t part, std::string_view extension) {
  std::string stem;
  for (const char letter : camera) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool plain = std::isalnum(byte) != 0 || byte >= 0x80 || letter == '_' || (letter == '-' && !stem.empty());
    stem += plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
  }
  if (stem.size() > kLongestStem)
    stem = fmt::format("{}~{:016x}", stem.substr(0, kLongestStem), hash_of(bytes_of(camera)));
  return part <= 1 ? fmt::format("{}.{}", stem, extension) : fmt::format("{}.{}.{}", stem, part, extension);
}

void GapIndex::add_gap(const Gap& gap, std::span<const uint64_t> kept, const TimecodeOf& timecode_of) {
  uint64_t next = gap.first_seq;
  const auto add_through = [&](uint64_t last, bool in_file) {
    add_part({gap.camera, gap.run, next, last, gap.reason}, in_file, timecode_of(next));
    next = last + 1;
  };
  for (size_t place = 0; place < kept.size(); ++place) {
    if (next < kept[place]) add_through(kept[place] - 1, false);
    while (place + 1 < kept.size() && kept[place + 1] == kept[place] + 1) ++place;
    add_through(kept[place], true);
  }
  if (next <= gap.last_seq) add_through(gap.last_seq, false);
}

void GapIndex::add_part(const Gap& gap, bool in_file, std::string_view timecode) {
  const bool endless = gap.last_seq == Gap::kToEndOfRun;
  rows_ += fmt::format("{},{},{},{},{},{},{},{}\n", cell_of(gap.camera->name), timecode,
                       endless ? "" : std::to_string(gap.last_seq - gap.first_seq + 1), in_file ? "yes" : "no",
                       name_of(gap.reason), gap.run, gap.first_seq, endless ? "" : std::to_string(gap.last_seq));
}

void GapIndex::add_left_out(std::string_view camera, const EntryHeader& header, std::string_view timecode,
                            std::string_view reason) {
  rows_ +=
      fmt::format("{},{},1,no,{},{},{},{}\n", cell_of(camera), timecode, reason, header.run, header.seq, header.seq);
}

void GapIndex::add_refresh(std::string_view camera, std::string_view timecode, int64_t frames) {
  rows_ += fmt::format("{},{},{},yes,refreshing,,,\n", cell_of(camera), timecode, frames);
}

void GapIndex::add_hole(std::string_view camera, std::string_view timecode, int64_t frames) {
  rows_ += fmt::format("{},{},{},no,hole,,,\n", cell_of(camera), timecode, frames);
}

void GapIndex::count_missing(const std::string& camera, int64_t frames) const {
  if (on_hole && frames > 0) on_hole(camera, static_cast<uint64_t>(frames));
}

}  // namespace framealign::media
