#include "media/transport/ts_cleaner.h"

#include <gtest/gtest.h>

namespace framealign::media {
namespace {

// Sends frames of so many packets, four to a datagram. One is doubled 16 packets later, so its counter follows on, and
// it is at the same place in another frame.
bool drops_the_double(int packets_per_frame, bool frames_differ) {
  constexpr size_t kDatagram = 4 * kTsPacketBytes;
  std::string stream;
  for (int number = 0; number < 33; ++number) {
    const bool starts = number % packets_per_frame == 0;
    std::string packet{'\x47', starts ? '\x41' : '\x01', '\0', static_cast<char>(0x10 | (number & 0xf))};
    if (starts) packet += {'\0', '\0', '\1', '\xe0', static_cast<char>(number)};  // which stands for its stamp
    const auto shade = static_cast<size_t>(frames_differ ? number : 0);
    while (packet.size() < kTsPacketBytes) packet += static_cast<char>(packet.size() / 4 + shade);
    stream += packet;
  }
  const ByteView bytes = bytes_of(stream);
  TsCleaner cleaner;
  cleaner.add_datagram(bytes.first(kTsPacketBytes), {});
  for (size_t at = kTsPacketBytes; at < bytes.size(); at += kDatagram) {
    if (at == kTsPacketBytes + 4 * kDatagram) cleaner.add_datagram(bytes.subspan(kTsPacketBytes, kDatagram), {});
    cleaner.add_datagram(bytes.subspan(at, kDatagram), {});
  }
  std::vector<std::byte> clean(2 * bytes.size());
  clean.resize(cleaner.read(clean));
  return text_of(clean) == stream;
}

TEST(TsCleaner, DropsADoubleThatHoldsTheStartOfAFrame) { EXPECT_TRUE(drops_the_double(4, false)); }

TEST(TsCleaner, DropsADoubleThatLandsInADifferentFrame) { EXPECT_TRUE(drops_the_double(16, true)); }

}  // namespace
}  // namespace framealign::media
