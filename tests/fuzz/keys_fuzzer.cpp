#include <sys/socket.h>

#include "fuzz/input.h"
#include "platform/access/datagram_seal.h"
#include "platform/access/files.h"
#include "platform/io/tls.h"

// All that a stranger's bytes can reach on a node with keys, and key files.
namespace framealign::fuzz {
namespace {

const Key& node_key() {
  static const Key kKey = *Issuer().issue({"node", Role::node, {"*"}});
  return kKey;
}

void shake_hands(Input input) {
  static const io::TlsContext kContext(node_key(), true);
  std::array<int, 2> ends{};
  invariant(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
  const Descriptor client_end(ends[0]);
  const Descriptor node_end(ends[1]);
  io::TlsTransport client(kContext, io::Side::dialing, client_end.get());
  invariant(client.shake_hands().has_value());
  std::vector<std::byte> hello(4096);
  hello.resize(static_cast<size_t>(read(node_end.get(), hello.data(), hello.size())));
  input.edit(hello);
  const ByteView more = input.rest();
  hello.insert(hello.end(), more.begin(), more.end());
  invariant(write(client_end.get(), hello.data(), hello.size()) == std::ssize(hello));
  invariant(!io::TlsTransport(kContext, io::Side::accepting, node_end.get()).shake_hands().value_or(false));
}

void parse_key_file(Input input) {
  const std::string valid = node_key().text();
  std::vector<std::byte> bytes(bytes_of(valid).begin(), bytes_of(valid).end());
  input.edit(bytes);
  const ByteView more = input.rest();
  bytes.insert(bytes.end(), more.begin(), more.end());
  if (const auto key = Key::parse({reinterpret_cast<const char*>(bytes.data()), bytes.size()})) {
    invariant(Grant::decode(key->grant.encode())->id() == key->grant.id());
  }
}

void try_input(Input input) {
  switch (input.below(5)) {
    case 0:
      shake_hands(input);
      break;
    case 1:
      parse_key_file(input);
      break;
    case 2:
      invariant(!DatagramSeal(node_key()).open(input.rest()));
      break;
    case 3:
      invariant(!node_key().authority.check(input.rest()));
      break;
    default:
      if (const auto grant = Grant::decode(input.rest())) invariant(role_of(grant->id()) == grant->identity.role);
  }
}

}  // namespace
}  // namespace framealign::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  framealign::fuzz::try_input({data, size});
  return 0;
}
