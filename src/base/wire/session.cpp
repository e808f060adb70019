#include "base/wire/session.h"

namespace framealign {

Result<Hello> read_hello(const Message& message) {
  ByteView body = message.body;
  Hello hello;
  if (message.type != static_cast<uint8_t>(Hello::kType) || !wire::take(body, hello.magic) ||
      hello.magic != kWireMagic || !wire::take(body, hello.version)) {
    return failure("the first message must be a framealign Hello");
  }
  if (hello.version != kWireVersion) {
    return failure("protocol version {} is not supported; this side speaks version {}", hello.version, kWireVersion);
  }
  auto decoded = wire::decode<Hello>(message.body);
  if (!decoded) return failure("the Hello is malformed");
  return check_name(decoded->name).map([&] { return *decoded; });
}

}  // namespace framealign
