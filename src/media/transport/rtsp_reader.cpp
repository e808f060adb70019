#include "media/transport/rtsp_reader.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <utility>

#include "media/common/bit_reader.h"

namespace framealign::media {
namespace {

constexpr size_t kMostMessageBytes = 64 << 10;
constexpr size_t kPacketHeaderBytes = 4;
constexpr std::string_view kVersion = "RTSP/1.";

std::string_view trimmed(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t\r"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t\r") + 1);
}

}  // namespace

std::string in_lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return lower;
}

std::optional<unsigned> number_after(std::string_view label, std::string_view header) {
  const size_t at = in_lower_case(header).find(label);
  if (at == std::string::npos) return std::nullopt;
  const std::string_view digits = trimmed(header.substr(at + label.size()));
  unsigned number = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), number).ec != std::errc()) return std::nullopt;
  return number;
}

std::string RtspMessage::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

void RtspReader::add(ByteView bytes) {
  held_.erase(0, std::exchange(taken_, 0));
  held_ += text_of(bytes);
}

Result<RtspReader::Item> RtspReader::take() {
  // Some cameras pad their messages.
  taken_ = std::min(held_.find_first_not_of(std::string_view("\r\n \0", 4), taken_), held_.size());
  const std::string_view rest = std::string_view(held_).substr(taken_);
  if (!rest.starts_with('$')) return take_message(rest);
  const ByteView bytes = bytes_of(rest);
  const size_t size = BitReader(bytes).skip(16).bits(16);
  if (bytes.size() < kPacketHeaderBytes + size) return Item();
  taken_ += kPacketHeaderBytes + size;
  const ByteView packet = bytes.subspan(kPacketHeaderBytes, size);
  return InterleavedPacket{byte_at(bytes, 1), {packet.begin(), packet.end()}};
}

Result<RtspReader::Item> RtspReader::take_message(std::string_view rest) {
  const auto not_rtsp = [] { return failure("what it sends is not RTSP"); };
  RtspMessage message;
  size_t at = 0;
  while (true) {
    const size_t end = rest.substr(0, kMostMessageBytes).find('\n', at);
    if (end == std::string_view::npos) return rest.size() < kMostMessageBytes ? Result<Item>() : not_rtsp();
    const bool is_first = at == 0;
    const std::string_view line = trimmed(rest.substr(at, end - at));
    at = end + 1;
    if (is_first && line.find(kVersion) == std::string_view::npos) return not_rtsp();
    if (line.empty()) break;
    if (is_first && line.starts_with(kVersion)) {
      constexpr unsigned kGreatestStatus = 999;
      message.status = static_cast<int>(std::min(number_after(" ", line).value_or(kGreatestStatus), kGreatestStatus));
    } else if (const size_t colon = line.find(':'); !is_first && colon != std::string_view::npos) {
      message.headers.emplace(in_lower_case(trimmed(line.substr(0, colon))), trimmed(line.substr(colon + 1)));
    }
  }
  const size_t size = number_after("", message.header("content-length")).value_or(0);
  if (size > kMostMessageBytes) return not_rtsp();
  if (rest.size() < at + size) return Item();
  message.body = rest.substr(at, size);
  taken_ += at + size;
  return message;
}

}  // namespace framealign::media
