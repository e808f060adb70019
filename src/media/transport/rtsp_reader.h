#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"

namespace framealign::media {

// An answer, or with no status a request of the camera's own.
struct RtspMessage {
  int status = 0;
  std::multimap<std::string, std::string> headers;  // by their names in lower case
  std::string body;

  std::string header(const std::string& name) const;  // empty if it has none
};

// RTP or RTCP.
struct InterleavedPacket {
  unsigned channel = 0;
  std::vector<std::byte> bytes;
};

// Cuts what an RTSP camera sends over TCP (RFC 2326) into messages and packets.
class RtspReader {
 public:
  using Item = std::variant<std::monostate, RtspMessage, InterleavedPacket>;

  void add(ByteView bytes);
  Result<Item> take();  // the first alternative until more has come

 private:
  Result<Item> take_message(std::string_view rest);

  std::string held_;
  size_t taken_ = 0;
};

std::string in_lower_case(std::string_view text);
// The number that follows `label` in a header, or starts it if the label is empty.
std::optional<unsigned> number_after(std::string_view label, std::string_view header);

}  // namespace framealign::media
