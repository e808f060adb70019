#include <gmock/gmock.h>

#include "io/harness.h"
#include "media/in/input.h"
#include "media/out/muxer.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

std::string transport_stream_of(int frames, size_t frame_bytes) {
  AVIOContext* memory = nullptr;
  invariant(avio_open_dyn_buf(&memory) == 0);
  Muxer muxer("mpegts", *memory);
  muxer.add_track({}, {1, kVideoTicksPerSecond});
  must(muxer.start({{"omit_video_pes_length", "0"}}));
  std::string frame("\0\0\0\1\x09\xf0\0\0\1\x65", 10);
  frame.resize(frame_bytes, 'x');
  for (int64_t number = 0; number < frames; ++number) {
    must(muxer.write(0, {.pts = number * 1500, .dts = number * 1500, .key = true}, bytes_of(frame)));
  }
  must(muxer.finish());
  uint8_t* data = nullptr;
  const auto size = static_cast<size_t>(avio_close_dyn_buf(memory, &data));
  const std::unique_ptr<void, void (*)(void*)> owner(data, av_free);
  return {reinterpret_cast<const char*>(data), size};
}

TEST(TsInput, LargeDatagramsAreReadWhole) {
  constexpr int kFrames = 150;
  constexpr size_t kFrameBytes = 50'000;
  constexpr size_t kDatagramBytes = size_t{256} * 188;
  const std::string stream = transport_stream_of(kFrames, kFrameBytes);
  const Address at = free_address();
  const sockaddr_in to = loopback_at(at.port);
  const Descriptor sender = new_socket(SOCK_DGRAM);
  std::string_view rest = stream;
  int idle_polls = 0;
  // A frame takes more than one datagram, so none waits for room.
  const auto send_next = [&] {
    const std::string_view datagram = rest.substr(0, kDatagramBytes);
    rest.remove_prefix(datagram.size());
    sendto(sender.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    return !datagram.empty() || ++idle_polls < 10;
  };
  const auto host = must(RealHost::create());
  const auto input = must(open_transport_stream(must(Endpoint::parse("udp://" + at.text(), {})), *host, send_next));
  int whole = 0;
  while (const auto packet = must(input->next())) whole += packet->payload.size() == kFrameBytes ? 1 : 0;
  EXPECT_EQ(whole, kFrames);
}

TEST(TsInput, AReadErrorIsNotTheEndOfTheInput) {
  const auto host = must(RealHost::create());
  const auto input = must(open_transport_stream(must(Endpoint::parse("/", {})), *host, [] { return true; }));
  const auto packet = input->next();
  ASSERT_FALSE(packet);
  EXPECT_THAT(packet.error(), ::testing::HasSubstr("directory"));
}

}  // namespace
}  // namespace framealign::media
