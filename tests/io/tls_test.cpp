#include "platform/io/tls.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "io/harness.h"

namespace framealign::testing {
namespace {

constexpr uint64_t kRecordsPerKey = 5;
constexpr size_t kRecordBytes = 16384;
constexpr size_t kRecordHeadBytes = 5;
constexpr size_t kKeyUpdateBytes = 22;  // its five, a type and a tag

// A transport whose socket the test reads and writes by hand, so that it sees the records.
class End {
 public:
  End(const io::TlsContext& context, io::Side side) : tls(context, side, sockets_[0].get()) {}

  // Passes on what this end has sent, in pieces that cut records anywhere.
  bool pass_some_to(const End& other) {
    std::array<std::byte, 5000> piece{};
    const ssize_t size = recv(sockets_[1].get(), piece.data(), piece.size(), 0);
    if (size <= 0) return false;
    raw_send(other.sockets_[1], ByteView(piece).first(static_cast<size_t>(size)));
    wire.insert(wire.end(), piece.begin(), piece.begin() + size);
    return true;
  }

  // How many records of data went under each key.
  std::vector<uint64_t> records_by_key() const {
    std::vector<uint64_t> counts{0};
    for (size_t at = 0; at < wire.size();) {
      const size_t size = (std::to_integer<size_t>(wire.at(at + 3)) << 8) + std::to_integer<size_t>(wire.at(at + 4));
      at += kRecordHeadBytes + size;
      if (size == kKeyUpdateBytes) {
        counts.push_back(0);
      } else {
        ++counts.back();
      }
    }
    return counts;
  }

 private:
  std::array<Descriptor, 2> sockets_ = socket_pair();

 public:
  io::TlsTransport tls;
  std::vector<std::byte> wire;
};

// It writes faster than the test passes bytes on, so keys also change while the socket is full.
std::vector<std::byte> carry(ByteView rest, End& from, End& to) {
  std::vector<std::byte> arrived;
  do {
    iovec unsent{const_cast<std::byte*>(rest.data()), rest.size()};
    rest = rest.subspan(from.tls.write({&unsent, 1}).bytes);
    std::array<std::byte, 2 * kRecordBytes> buffer{};
    iovec room{buffer.data(), buffer.size()};
    const size_t size = to.tls.read({&room, 1}).bytes;
    arrived.insert(arrived.end(), buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(size));
  } while (from.pass_some_to(to));
  return arrived;
}

TEST(Tls, EachSideRenewsItsKeyAndLosesNoByte) {
  constexpr size_t kKeys = 12;
  const Issuer issuer = Issuer::for_new_cluster();
  const io::TlsContext agents(must(issuer.issue({"agent", Role::agent})), true, kRecordsPerKey);
  const io::TlsContext nodes(must(issuer.issue({"node", Role::node})), true, kRecordsPerKey);
  End agent(agents, io::Side::dialing);
  End node(nodes, io::Side::accepting);
  for (bool done = false; !done;) {
    done = must(agent.tls.shake_hands());
    agent.pass_some_to(node);
    done = must(node.tls.shake_hands()) && done;
    node.pass_some_to(agent);
  }

  for (const auto& [from, to] : {std::pair(&agent, &node), std::pair(&node, &agent)}) {
    from->wire.clear();
    const Bytes sent = noise(kKeys * kRecordsPerKey * kRecordBytes, 1);
    EXPECT_TRUE(std::ranges::equal(carry(sent.view(), *from, *to), sent.view()));
    EXPECT_EQ(from->records_by_key(), std::vector(kKeys, kRecordsPerKey));
  }
}

}  // namespace
}  // namespace framealign::testing
