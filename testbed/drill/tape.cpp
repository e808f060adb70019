#include "testbed/drill/tape.h"

#include <array>

#include "base/core/limits.h"

namespace framealign::drill {
namespace {

constexpr std::string_view kFirstLine = "framealign share 1\n";

struct EntryHeading {
  uint8_t type = 0;
  TrueTime time{};
  uint32_t size = 0;
  uint64_t hash = 0;
  FRAMEALIGN_FIELDS(type, time, size, hash)
};
const size_t kHeadingBytes = wire::encoded_size(EntryHeading{});

void put(std::ofstream& file, ByteView bytes) {
  file.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
}

bool get(std::ifstream& file, std::vector<std::byte>& bytes, size_t size) {
  bytes.resize(size);
  return file.read(reinterpret_cast<char*>(bytes.data()), static_cast<std::streamsize>(size)).good();
}

}  // namespace

Result<TapeWriter> TapeWriter::create(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::exists(path, error)) return failure("{} exists already", path.string());
  TapeWriter writer;
  writer.path_ = path;
  writer.file_.open(path, std::ios::binary);
  put(writer.file_, bytes_of(kFirstLine));
  if (auto flushed = writer.flush(); !flushed) return tl::unexpected(flushed.error());
  return writer;
}

void TapeWriter::write(uint8_t type, TrueTime time, ByteView body) {
  put(file_, wire::encode(EntryHeading{type, time, static_cast<uint32_t>(body.size()), hash_of(body)}));
  put(file_, body);
}

Result<> TapeWriter::flush() {
  if (!file_.flush()) return failure("cannot write {}", path_.string());
  return {};
}

Result<TapeReader> TapeReader::open(const std::filesystem::path& path) {
  TapeReader reader;
  reader.path_ = path;
  reader.file_.open(path, std::ios::binary);
  if (!reader.file_) return failure("cannot read {}", path.string());
  std::optional<TapeOpening> opening;
  if (get(reader.file_, reader.body_, kFirstLine.size()) && std::ranges::equal(reader.body_, bytes_of(kFirstLine))) {
    reader.advance();
    if (!reader.at_end_) opening = wire::decode<TapeOpening>(reader.body_);
  }
  if (!opening) return failure("{} is not a share's record, or its capture never began", path.string());
  reader.opening_ = std::move(*opening);
  reader.advance();
  return reader;
}

void TapeReader::advance() {
  const auto heading = get(file_, body_, kHeadingBytes) ? wire::decode<EntryHeading>(body_) : std::nullopt;
  at_end_ =
      !heading || heading->size > kMaxBodyBytes || !get(file_, body_, heading->size) || hash_of(body_) != heading->hash;
  if (at_end_) return;
  type_ = heading->type;
  time_ = heading->time;
}

}  // namespace framealign::drill
