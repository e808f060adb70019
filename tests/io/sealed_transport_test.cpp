#include "platform/io/sealed_transport.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <set>

#include "io/harness.h"

namespace framealign::testing {
namespace {

constexpr uint64_t kRecordsPerKey = 3;
constexpr size_t kRecordOverhead = 18;

io::RecordCipher cipher(std::string_view secret) { return {sha256(bytes_of(secret)), kRecordsPerKey}; }

// A transport whose socket the test reads and writes by hand.
class End {
 public:
  End(std::string_view sending, std::string_view receiving)
      : sockets_(socket_pair()), transport_(sockets_[0].get(), cipher(sending), cipher(receiving)) {}

  io::Transport& transport() { return transport_; }
  void receive(ByteView bytes) const { raw_send(sockets_[1], bytes); }

  std::vector<std::byte> take_sent(size_t most) const {
    std::vector<std::byte> bytes(most);
    bytes.resize(static_cast<size_t>(std::max<ssize_t>(recv(sockets_[1].get(), bytes.data(), most, 0), 0)));
    return bytes;
  }

  std::vector<std::byte> record_of(std::string text) {
    iovec slot{text.data(), text.size()};
    transport_.write({&slot, 1});
    return take_sent(text.size() + kRecordOverhead);
  }

  Result<std::string> read_text() {
    std::string text(100, '\0');
    iovec slot{text.data(), text.size()};
    const io::Transfer read = transport_.read({&slot, 1});
    if (read.flow == io::Flow::ended) return tl::unexpected(read.why_ended);
    return text.substr(0, read.bytes);
  }

 private:
  std::array<Descriptor, 2> sockets_;
  io::SealedTransport transport_;
};

class SealedTransportTest : public ::testing::Test {
 protected:
  size_t any_size() { return 1 + dice_() % (size_t{1} << (dice_() % 17)); }

  std::vector<iovec> cut(std::span<const std::byte> bytes, size_t most_pieces) {
    std::vector<iovec> pieces;
    while (!bytes.empty() && pieces.size() < most_pieces) {
      const size_t size = dice_() % 8 == 0 ? 0 : std::min(any_size(), bytes.size());
      pieces.push_back({const_cast<std::byte*>(bytes.data()), size});
      bytes = bytes.subspan(size);
    }
    return pieces;
  }

  std::mt19937 dice_{1};  // NOLINT(cert-*, bugprone-random-generator-seed)
  End sender_{"there", "back"};
  End receiver_{"back", "there"};
};

TEST_F(SealedTransportTest, AStreamSurvivesBeingCutAnywhere) {
  const Bytes sent = noise(size_t{20} << 20, 1);
  std::vector<std::byte> arrived(sent.size());
  ByteView unsent = sent.view();
  for (std::span<std::byte> room = arrived; !room.empty();) {
    std::vector<iovec> from = cut(unsent, 1 + dice_() % 40);
    unsent = unsent.subspan(sender_.transport().write(from).bytes);
    receiver_.receive(sender_.take_sent(any_size()));
    for (io::Flow flow = io::Flow::open; flow == io::Flow::open && !room.empty();) {
      std::vector<iovec> into = cut(room, 2);
      const io::Transfer read = receiver_.transport().read(into);
      ASSERT_NE(read.flow, io::Flow::ended) << read.why_ended;
      room = room.subspan(read.bytes);
      flow = read.flow;
    }
  }
  EXPECT_TRUE(std::ranges::equal(arrived, sent.view()));
}

TEST_F(SealedTransportTest, TheSameTextNeverLooksTheSame) {
  const std::string text = "a picture that is sent again and again";
  std::set<std::vector<std::byte>> records;
  for (uint64_t count = 0; count < 4 * kRecordsPerKey; ++count) {
    const std::vector<std::byte> record = sender_.record_of(text);
    EXPECT_THAT(text_of(record), ::testing::Not(::testing::HasSubstr("picture")));
    EXPECT_TRUE(records.insert(record).second);
  }
}

TEST_F(SealedTransportTest, AnyAlteredByteEndsTheStream) {
  const std::vector<std::byte> record = sender_.record_of("a picture");
  for (size_t place = 0; place < record.size(); ++place) {
    std::vector<std::byte> altered = record;
    altered[place] ^= place == 1 ? std::byte{0x80} : std::byte{1};
    End receiver("back", "there");
    receiver.receive(altered);
    EXPECT_FALSE(receiver.read_text().has_value()) << "byte " << place;
  }
}

TEST_F(SealedTransportTest, ARecordCannotBeRepeatedSkippedOrSentBack) {
  const std::vector<std::byte> first = sender_.record_of("first");
  receiver_.receive(first);
  EXPECT_EQ(receiver_.read_text(), "first");
  receiver_.receive(first);
  EXPECT_FALSE(receiver_.read_text().has_value());

  End skipping("back", "there");
  skipping.receive(sender_.record_of("second"));
  EXPECT_FALSE(skipping.read_text().has_value());

  sender_.receive(first);
  EXPECT_FALSE(sender_.read_text().has_value());
}

}  // namespace
}  // namespace framealign::testing
