#include "media/out/gap_index.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ranges>

#include "media/out/timecode.h"

namespace framealign::media {
namespace {

// Quoted, and never a spreadsheet's formula.
std::string cell_of(std::string_view text) {
  std::string cell = text.find_first_of("=+-@") == 0 ? "\"'" : "\"";
  for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
  return cell + '"';
}

std::string row_of_hole(std::string_view camera, std::string_view timecode, int64_t frames) {
  return fmt::format("{},{},{},no,hole,,,\n", cell_of(camera), timecode, frames);
}

std::string_view reason_of(const Lack& lack) {
  switch (lack.standing) {
    case Standing::held:
    case Standing::pending:
      return "pending";
    case Standing::unavailable:
      return "unavailable";
    case Standing::dropped:
      return "agent_overflow";
    case Standing::expired:
      return "expired";
    case Standing::lost:
      break;
  }
  return lack.has_known_end() ? "lost" : "source_ended";
}

std::optional<uint64_t> number_in(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() && number < uint64_t{1} << 63 ? std::optional(number) : std::nullopt;
}

struct Row {
  std::string_view camera, timecode, frames, in_file, reason, run, first_seq, last_seq;
};

// From the right, since only a camera's name can have a comma.
std::optional<Row> split(std::string_view line) {
  Row row;
  for (std::string_view* cell :
       {&row.last_seq, &row.first_seq, &row.run, &row.reason, &row.in_file, &row.frames, &row.timecode}) {
    const size_t comma = line.rfind(',');
    if (comma == std::string_view::npos) return std::nullopt;
    *cell = line.substr(comma + 1);
    line = line.substr(0, comma);
  }
  row.camera = line;
  return row;
}

bool comes_again(const Row& row, std::span<const Lack> lacks) {
  return row.reason == "pending" || row.reason == "unavailable" || std::ranges::any_of(lacks, [&](const Lack& lack) {
           return number_in(row.run) == lack.entries.run && row.reason == reason_of(lack) &&
                  number_in(row.first_seq) == lack.entries.first && row.camera == cell_of(lack.log);
         });
}

}  // namespace

void GapIndex::add_file(std::string_view text, std::span<const Lack> lacks) {
  if (text.starts_with(kHeader)) text.remove_prefix(kHeader.size());
  // A crash of an earlier release could leave half a row at the end.
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
    const std::optional<Row> row = split(text.substr(0, end));
    if (row && comes_again(*row, lacks)) continue;
    const Row cells = row.value_or(Row{});
    const auto [run, first, last] =
        std::array{number_in(cells.run), number_in(cells.first_seq), number_in(cells.last_seq)};
    if (run && first && last && *first <= *last) {
      add_seqs({std::string(cells.camera), fmt::format("{},{}", cells.in_file, cells.reason), *run}, *first, *last,
               std::string(cells.timecode));
    } else {
      add_plain(std::string(text.substr(0, end + 1)));
    }
  }
}

std::vector<GapIndex::Hole> GapIndex::holes_in(std::string_view text, std::string_view camera) {
  const std::string cell = cell_of(camera);
  std::vector<Hole> holes;
  for (size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
    const Row row = text.starts_with(cell) ? split(text.substr(0, end)).value_or(Row{}) : Row{};
    const uint64_t frames = number_in(row.frames).value_or(0);
    if (row.camera == cell && row.reason == "hole" && frames <= INT32_MAX)
      holes.push_back({std::string(row.timecode), static_cast<int64_t>(frames)});
  }
  return holes;
}

void GapIndex::add_seqs(const Kind& kind, uint64_t first, uint64_t last, std::string timecode) {
  std::map<uint64_t, Seqs>& stretches = stretches_[kind];
  auto next = stretches.upper_bound(first);
  if (next != stretches.begin() && std::prev(next)->second.last + 1 >= first) --next;
  Seqs joined{last, std::move(timecode), ++revision_};
  for (; next != stretches.end() && next->first <= last + 1; next = stretches.erase(next)) {
    Seqs& other = next->second;
    if (next->first <= first) std::tie(first, joined.timecode) = std::pair(next->first, std::move(other.timecode));
    joined.last = std::max(joined.last, other.last);
    joined.number = std::min(joined.number, other.number);
  }
  stretches.emplace(first, std::move(joined));
}

void GapIndex::add_plain(std::string row) {
  if (plain_rows_.try_emplace(std::move(row), revision_ + 1).second) ++revision_;
}

void GapIndex::add_left_out(std::string_view log, const EntryHeader& header, std::string timecode,
                            std::string_view reason) {
  ++frames_left_out;
  add_seqs({cell_of(log), fmt::format("no,{}", reason), header.run}, header.seq, header.seq, std::move(timecode));
}

void GapIndex::add_unsynced(const std::string& log, const EntryHeader& header, std::string timecode) {
  ++unsynced_frames[log];
  add_seqs({cell_of(log), "yes,unsynced", header.run}, header.seq, header.seq, std::move(timecode));
}

void GapIndex::add_refresh(std::string_view camera, std::string_view timecode, int64_t frames) {
  add_plain(fmt::format("{},{},{},yes,refreshing,,,\n", cell_of(camera), timecode, frames));
}

void GapIndex::add_hole(std::string_view camera, std::string_view timecode, int64_t frames) {
  add_plain(row_of_hole(camera, timecode, frames));
}

void GapIndex::add_surplus(std::string_view log, std::string_view timecode) {
  add_plain(fmt::format("{},{},,yes,surplus,,,\n", cell_of(log), timecode));
}

void GapIndex::apply(std::string_view camera, const PictureMap::Change& change) {
  const auto start_of = [](const Range& hole) {
    return timecode_of(static_cast<int64_t>(hole.first), PictureMap::rate_of(hole));
  };
  for (const Range& hole : change.gone)
    revision_ += plain_rows_.erase(row_of_hole(camera, start_of(hole), static_cast<int64_t>(hole.size())));
  for (const Range& hole : change.come) add_hole(camera, start_of(hole), static_cast<int64_t>(hole.size()));
}

int64_t GapIndex::note_hole(const std::string& camera, Range frames) {
  const PictureMap::Change change = picture_maps[camera].add_hole(frames);
  apply(camera, change);
  for (const Range& hole : change.come) {
    const auto time_of = [&](uint64_t frame) {
      return time_of_frame(static_cast<int64_t>(frame), PictureMap::rate_of(hole));
    };
    const uint64_t number = recent_holes.empty() ? 1 : recent_holes.back().number + 1;
    recent_holes.push_back({number, camera, time_of(hole.first), time_of(hole.end), hole.size()});
  }
  while (recent_holes.size() > Freeze::kMostReported) recent_holes.pop_front();
  return change.frames();
}

void GapIndex::note_pictures(const std::string& camera, Range frames) {
  const PictureMap::Change change = picture_maps[camera].fill(frames);
  if (change.gone.empty()) return;
  apply(camera, change);
  for (uint64_t* count : {&missing_pictures[camera], &newly_missing})
    *count -= std::min(*count, static_cast<uint64_t>(-change.frames()));
}

std::string GapIndex::row_of(const Lack& lack, std::string_view timecode) {
  const auto if_it_ends = [&](uint64_t number) { return lack.has_known_end() ? std::to_string(number) : ""; };
  return fmt::format("{},{},{},no,{},{},{},{}\n", cell_of(lack.log), timecode, if_it_ends(lack.entries.size()),
                     reason_of(lack), lack.entries.run, lack.entries.first, if_it_ends(lack.entries.end - 1));
}

std::string GapIndex::rows() const {
  std::map<uint64_t, std::string> numbered;
  for (const auto& [row, number] : plain_rows_) numbered[number] = row;
  for (const auto& [kind, stretches] : stretches_) {
    for (const auto& [first, seqs] : stretches) {
      numbered[seqs.number] = fmt::format("{},{},{},{},{},{},{}\n", kind.cell, seqs.timecode, seqs.last - first + 1,
                                          kind.fate, kind.run, first, seqs.last);
    }
  }
  std::string text;
  for (const std::string& row : numbered | std::views::values) text += row;
  return text;
}

}  // namespace framealign::media
