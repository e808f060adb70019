#include "media/out/record/leftovers.h"

#include <fcntl.h>

#include <algorithm>
#include <sstream>

#include "base/files/descriptor.h"
#include "base/files/durable.h"
#include "media/out/record/destination.h"

namespace framealign::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHeader = "run,index,offset,bytes,reason,seq,timecode,key,format\n";

Result<> write_at(const fs::path& file, uint64_t offset, ByteView bytes) {
  return Descriptor::open(file, O_WRONLY | O_CREAT)
      .and_then([&](const Descriptor& open) {
        return open.cut_to(offset).and_then([&] { return open.write(bytes); }).and_then([&] { return open.sync(); });
      })
      .and_then([&] { return offset == 0 ? sync_folder_of(file) : Result<>(); })
      .map_error([&](const std::string& why) { return fmt::format("{}: {}", file.string(), why); });
}

}  // namespace

void Leftovers::Log::note(Position position, uint64_t size, std::string_view reason) {
  kept.add(Range::of(position));
  if (reason == Leftover::kUnknownFormat) of_unknown_format.add(Range::of(position));
  bytes += size;
}

Result<> Leftovers::load(const std::string& log) {
  Log& known = logs_[log] = {};
  const fs::path file = folder_ / file_name_of(log, 1, "csv");
  const Result<std::vector<std::byte>> text = read_if_there(file);
  if (!text) return tl::unexpected(text.error());
  std::istringstream rows{std::string(text_of(*text))};
  // A last line with no end is from a write that a crash cut short.
  for (std::string line; std::getline(rows, line) && !rows.eof(); known.bytes_of_rows += line.size() + 1) {
    if (known.bytes_of_rows == 0) continue;
    std::ranges::replace(line, ',', ' ');
    std::istringstream cells(line);
    Position position;
    uint64_t offset = 0;
    uint32_t size = 0;
    std::string reason;
    cells >> position.run >> position.index >> offset >> size >> reason;
    if (!cells || offset != known.bytes || position.index == UINT64_MAX)
      return failure("{} is damaged; move it and its .bin away", file.string());
    known.note(position, size, reason);
  }
  return {};
}

Result<> Leftovers::keep(std::span<const Leftover> frames) {
  if (frames.empty()) return {};
  for (auto& [name, log] : logs_) {
    if (auto kept = keep(name, log, frames); !kept) return kept;
  }
  return {};
}

Result<> Leftovers::keep(const std::string& name, Log& log, std::span<const Leftover> frames) const {
  if (log.bytes_of_rows > 0 && is_there(folder_ / file_name_of(name, 1, "csv")) == false &&
      is_there(folder_ / file_name_of(name, 1, "bin")) == false)
    log.bytes = log.bytes_of_rows = 0;  // they have been moved away
  Log after = log;
  std::string rows(log.bytes_of_rows == 0 ? kHeader : "");
  std::string bytes;
  for (const auto& [its_log, entry, timecode, reason] : frames) {
    const EntryHeader& header = entry.header;
    invariant(logs_.contains(its_log));
    if (its_log != name || after.kept.contains(Range::of(header.position()))) continue;
    rows += fmt::format("{},{},{},{},{},{},{},{:d},{:08x}\n", header.run, header.index, after.bytes,
                        entry.payload.size(), reason, header.seq, timecode, header.key, header.format);
    bytes += text_of(entry.payload.view());
    after.note(header.position(), entry.payload.size(), reason);
  }
  if (after.kept.size() == log.kept.size()) return {};
  after.bytes_of_rows += rows.size();
  return make_folder(folder_)
      .and_then([&] { return write_at(folder_ / file_name_of(name, 1, "bin"), log.bytes, bytes_of(bytes)); })
      .and_then([&] { return write_at(folder_ / file_name_of(name, 1, "csv"), log.bytes_of_rows, bytes_of(rows)); })
      .map([&] { log = std::move(after); });
}

std::map<std::string, RangeSet> Leftovers::of_unknown_format() const {
  std::map<std::string, RangeSet> all;
  for (const auto& [name, log] : logs_) {
    if (!log.of_unknown_format.empty()) all[name] = log.of_unknown_format;
  }
  return all;
}

}  // namespace framealign::media
