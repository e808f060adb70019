#include "base/wire/session.h"

namespace framealign {
namespace {

constexpr std::string_view kUpgradeNeeded =
    "this program speaks protocol 1, which is now only for encoders and plain clients; upgrade it";

struct HelloStart {
  uint32_t magic = 0;
  uint16_t version = 0;
  FRAMEALIGN_FIELDS(magic, version)
};

struct PublicHello : Hello {
  FRAMEALIGN_FIELDS(magic, version, purpose, name, instance)
};

Result<Hello> read_public_hello(ByteView body) {
  std::optional<PublicHello> hello = wire::decode<PublicHello>(body);
  if (!hello) return failure("the Hello is malformed");
  for (const Purpose own : {Purpose::publish, Purpose::repair, Purpose::conduct}) {
    if (hello->purpose == own) return failure("{}", kUpgradeNeeded);
  }
  hello->newest_version = kPublicVersion;
  return *hello;
}

Result<Hello> read_peers_hello(ByteView body, uint16_t oldest) {
  const std::optional<Hello> hello = wire::decode<Hello>(body);
  if (!speaks_any_of(oldest, hello ? hello->newest_version : oldest)) {
    return failure("protocol version {} is not supported; this side speaks versions {} to {}", oldest, kPublicVersion,
                   kNewestVersion);
  }
  if (!hello) return failure("the Hello is malformed");
  return *hello;
}

}  // namespace

Result<> Hello::allows(const Message& message) const {
  if (version != kPublicVersion || is_public(static_cast<MessageType>(message.type))) return {};
  return failure("unexpected message of type {}: {}", message.type, kUpgradeNeeded);
}

Result<Hello> read_hello(const Message& message) {
  const auto start = wire::decode<HelloStart>(message.body);
  if (message.type != static_cast<uint8_t>(Hello::kType) || !start || start->magic != kWireMagic) {
    return failure("the first message must be a framealign Hello");
  }
  const Result<Hello> hello = start->version == kPublicVersion ? read_public_hello(message.body)
                                                               : read_peers_hello(message.body, start->version);
  return hello.and_then([](const Hello& valid) { return check_name(valid.name).map([&] { return valid; }); });
}

}  // namespace framealign
