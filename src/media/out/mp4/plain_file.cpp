#include "media/out/mp4/plain_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/files/descriptor.h"
#include "media/out/mp4/boxes.h"
#include "media/out/mp4/plain_header.h"

namespace framealign::media {
namespace {

using Buffer = std::vector<std::byte>;

// The switch is the start of the file's second box, and so lies within its first sector. It is one of
//   fragmented: its size, "moov", 108, "mvhd", a version and two dates that are all zero
//   plain:      1, "mdat", its size (8 bytes), the old header's size, kPlainTag
constexpr size_t kSwitchBytes = 28;
constexpr size_t kSectorBytes = 512;
constexpr std::string_view kPlainTag = "FA plain";
// It follows the full header. Releases without plain files would cut that off as an unfinished write, but they leave a
// file alone that has a body with no fragment's head.
constexpr std::string_view kEmptyBody("\0\0\0\x08mdat", kBoxHeader);
constexpr uint32_t kMovieHeaderBytes = 108;
constexpr size_t kMostHeaderBytes = size_t{64} << 20;

struct Switch {
  enum class State : uint8_t { foreign, fragmented, plain };
  State state = State::foreign;
  uint64_t at = 0;
  uint64_t header_bytes = 0;
  uint64_t body_end = 0;  // if it is plain
};

Buffer fragmented_switch(uint64_t header_bytes) {
  BoxWriter out;
  out.number(header_bytes);
  out.append(bytes_of("moov"));
  out.number(kMovieHeaderBytes);
  out.append(bytes_of("mvhd"));
  out.append(Buffer(kSwitchBytes - out.bytes().size()));
  return out.bytes();
}

Buffer plain_switch(uint64_t body_bytes, uint64_t header_bytes) {
  BoxWriter out;
  out.number(1);
  out.append(bytes_of("mdat"));
  out.number(body_bytes, 8);
  out.number(header_bytes);
  out.append(bytes_of(kPlainTag));
  return out.bytes();
}

uint64_t number_at(ByteView bytes, size_t at, size_t size) {
  uint64_t value = 0;
  for (const std::byte byte : bytes.subspan(at, size)) value = value << 8 | std::to_integer<uint64_t>(byte);
  return value;
}

uint64_t length_of(const Descriptor& file) { return static_cast<uint64_t>(::lseek(file.get(), 0, SEEK_END)); }

Result<Switch> read_switch(const Descriptor& file) {
  return file.read_at(0, std::min<uint64_t>(kSectorBytes, length_of(file))).map([](const Buffer& start) -> Switch {
    const uint64_t at = start.size() > kBoxHeader ? number_at(start, 0, 4) : start.size();
    if (at + kSwitchBytes > start.size()) return {};
    const ByteView found = ByteView(start).subspan(at, kSwitchBytes);
    if (const uint64_t size = number_at(found, 0, 4); std::ranges::equal(found, fragmented_switch(size)))
      return {Switch::State::fragmented, at, size};
    const uint64_t body_bytes = number_at(found, 8, 8);
    const uint64_t header_bytes = number_at(found, 16, 4);
    if (!std::ranges::equal(found, plain_switch(body_bytes, header_bytes))) return {};
    return {Switch::State::plain, at, header_bytes, at + body_bytes};
  });
}

// Gives the end of the last fragment, with its mark. An earlier try may have left a header after that, or some of one.
Result<uint64_t> read_fragments(const Descriptor& file, uint64_t at, PlainHeader& header) {
  constexpr size_t kPeekBytes = 2 * kBoxHeader;
  const uint64_t length = length_of(file);
  while (at + kBoxHeader <= length) {
    const Result<Buffer> start = file.read_at(at, std::min<uint64_t>(kPeekBytes, length - at));
    if (!start) return tl::unexpected(start.error());
    const uint64_t size = number_at(*start, 0, 4);
    const std::string_view type = type_of(*start);
    if (type == "moov" ? at + size + kEmptyBody.size() == length : type == "free" && size == 0) break;
    if (size < kBoxHeader || at + size > length) return failure("it is damaged at byte {}", at);
    if (type == "moof") {
      const Result<> added = file.read_at(at, std::min(size, kMostHeaderBytes)).and_then([&](const Buffer& fragment) {
        return header.add_fragment(fragment, at, length);
      });
      if (!added) return tl::unexpected(added.error());
    }
    at += size;
  }
  return at;
}

Result<> convert(const Descriptor& file, const Switch& from) {
  if (from.header_bytes > std::min(kMostHeaderBytes, length_of(file) - from.at)) return failure("it is cut short");
  Result<Buffer> old = file.read_at(from.at, from.header_bytes);
  if (!old) return tl::unexpected(old.error());
  PlainHeader plain(std::move(*old));
  const Result<uint64_t> end = read_fragments(file, from.at + from.header_bytes, plain);
  Result<Buffer> header = end.and_then([&](uint64_t /*end*/) { return plain.finish(); });
  if (!header) return tl::unexpected(header.error());
  std::ranges::copy(bytes_of(kEmptyBody), std::back_inserter(*header));
  // Until the header is whole, it hides in a box that readers skip, and whose size of zero means "to the end".
  return file.cut_to(*end)
      .and_then([&] { return file.write_durably_at(*end, bytes_of({"\0\0\0\0free", kBoxHeader})); })
      .and_then([&] { return file.write_durably_at(*end + kBoxHeader, ByteView(*header).subspan(kBoxHeader)); })
      .and_then([&] { return file.write_durably_at(*end, ByteView(*header).first(kBoxHeader)); })
      .or_else([&](const std::string& /*why*/) { std::ignore = file.cut_to(*end); })
      .and_then([&] { return file.write_durably_at(from.at, plain_switch(*end - from.at, from.header_bytes)); });
}

Result<> convert_back(const Descriptor& file, const Switch& from) {
  return file.write_durably_at(from.at, fragmented_switch(from.header_bytes)).and_then([&] {
    return file.cut_to(std::min(from.body_end, length_of(file)));
  });
}

template <class Change>
Result<> change_if(const std::filesystem::path& path, Switch::State state, const Change& change) {
  return Descriptor::open(path, O_RDONLY).and_then(read_switch).and_then([&](const Switch& found) -> Result<> {
    if (found.state != state) return {};
    return Descriptor::open(path, O_RDWR).and_then([&](const Descriptor& file) { return change(file, found); });
  });
}

}  // namespace

Result<> make_plain(const std::filesystem::path& file) { return change_if(file, Switch::State::fragmented, convert); }

Result<> make_fragmented_again(const std::filesystem::path& file) {
  return change_if(file, Switch::State::plain, convert_back);
}

Result<bool> is_plain_and_cut_short(const std::filesystem::path& file) {
  return Descriptor::open(file, O_RDONLY).and_then([](const Descriptor& open) {
    return read_switch(open).and_then([&](const Switch& found) -> Result<bool> {
      if (found.state != Switch::State::plain) return false;
      const uint64_t after_body = length_of(open) - std::min(found.body_end, length_of(open));
      if (after_body < kBoxHeader) return true;
      return open.read_at(found.body_end, kBoxHeader).map([&](const Buffer& start) {
        return after_body < number_at(start, 0, 4) + kEmptyBody.size();
      });
    });
  });
}

}  // namespace framealign::media
