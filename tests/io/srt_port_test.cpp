#include "media/router/srt_port.h"

#include <gtest/gtest.h>

#include <thread>

namespace framealign::media {
namespace {

constexpr size_t kReaders = 96;
constexpr size_t kBytesEach = size_t{188} * 500;
constexpr auto kPassphrase = "a long passphrase";
constexpr Duration kLook = 10ms;

std::string stream_for(size_t reader) { return std::string(kBytesEach, static_cast<char>(reader)); }

TEST(SrtPort, NinetySixReadersShareOnePortWithOneThatNeverReads) {
  Endpoint at{.kind = Endpoint::Kind::srt, .address = {"127.0.0.1", 31000}, .srt = {.latency = 1s}};
  const auto open = [&] { return SrtPort::open(at, [](std::string_view /*id*/) { return kPassphrase; }); };
  Result<std::unique_ptr<SrtPort>> port = open();
  for (; !port && at.address.port < 32000; port = open()) ++at.address.port;
  ASSERT_TRUE(port);
  EXPECT_FALSE(open());
  const KeepWaiting forever = [] { return true; };
  EXPECT_FALSE(SrtSocket::call(at, forever));

  at.srt.passphrase = kPassphrase;
  std::vector<SrtSocket> callers;
  std::vector<SrtReader> readers;
  while (callers.size() <= kReaders) {
    callers.push_back(SrtSocket::call(at, forever).value());
    while (readers.size() < callers.size()) {
      std::ranges::move((*port)->accept(), std::back_inserter(readers));
      std::this_thread::yield();
    }
    ASSERT_TRUE(readers.back().socket().encrypted());
  }

  const Bytes megabyte = Bytes::adopt(std::vector<std::byte>(1 << 20));
  int taken = 0;
  while (taken < 100 && readers.back().send(megabyte, 0)) ++taken;
  EXPECT_LT(taken, 100);

  for (size_t reader = 0; reader < kReaders; ++reader)
    ASSERT_TRUE(readers[reader].send(Bytes::copy_of(bytes_of(stream_for(reader))), SrtSocket::now()));
  for (size_t reader = 0; reader < kReaders; ++reader) {
    std::string received;
    std::array<std::byte, SrtSocket::kLargestMessage> message{};
    for (Duration waited{}; received.size() < kBytesEach && waited < 1min;) {
      const size_t size = callers[reader].receive(message).value().size;
      received += text_of(ByteView(message).first(size));
      if (size > 0) continue;
      callers[reader].await_input(kLook);
      waited += kLook;
    }
    ASSERT_TRUE(received == stream_for(reader)) << reader;
  }
}

}  // namespace
}  // namespace framealign::media
