#include <gmock/gmock.h>

#include <future>
#include <ranges>
#include <thread>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/srt_socket.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using made::Buffer;
using Words = std::vector<uint32_t>;
using Clock = std::chrono::steady_clock;

constexpr auto kPassphrase = "a long passphrase";
constexpr uint32_t kFirstSequence = 1000;
constexpr uint32_t kConclusion = UINT32_MAX;
const KeepWaiting kForever = [] { return true; };
// Places in a handshake.
constexpr size_t kAddressee = 3;
constexpr size_t kVersion = 4;
constexpr size_t kSequence = 6;
constexpr size_t kStep = 9;
constexpr size_t kSocket = 10;
constexpr size_t kCookie = 11;
constexpr size_t kExtensions = 16;

Endpoint endpoint(const std::string& passphrase, Duration latency = 20ms) {
  return {
      .kind = Endpoint::Kind::srt, .address = free_address(), .srt = {.latency = latency, .passphrase = passphrase}};
}

// A peer that has no passphrase, and writes its packets by hand.
class PlainPeer {
 public:
  void call(const Address& to) { other_ = loopback_at(to.port); }
  void listen(const Address& at) const {
    const sockaddr_in address = loopback_at(at.port);
    invariant(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  }

  void send(Words words) const {
    for (uint32_t& word : words) word = htonl(word);
    sendto(socket_.get(), words.data(), 4 * words.size(), 0, reinterpret_cast<const sockaddr*>(&other_), sizeof other_);
  }

  Words receive(Duration patience = kPatience) {
    Words words(400);
    socklen_t size = sizeof other_;
    if (!socket_.readable_within(patience)) return {};
    words.resize(
        recvfrom(socket_.get(), words.data(), 4 * words.size(), 0, reinterpret_cast<sockaddr*>(&other_), &size) / 4);
    for (uint32_t& word : words) word = ntohl(word);
    return words;
  }

  // True if the listener agrees.
  bool shake_hands(uint32_t version, uint32_t flags, const Words& extensions) {
    Words handshake{1U << 31, 0, 0, 0, 4, 2, kFirstSequence, 1500, 8192, 1, 77, 0, 0, 0, 0, 0};
    send(handshake);
    handshake[kCookie] = receive().at(kCookie);
    handshake[kVersion] = version;
    handshake[kVersion + 1] = flags;
    handshake[kStep] = kConclusion;
    handshake.insert(handshake.end(), extensions.begin(), extensions.end());
    send(handshake);
    const Words answer = receive(500ms);
    return answer.size() > kStep && answer[kStep] == kConclusion;
  }

 private:
  Descriptor socket_ = new_socket(SOCK_DGRAM);
  sockaddr_in other_{};
};

struct Handshake {
  uint32_t version = 0;
  uint32_t flags = 0;
  Words extensions;
};

// The old handshake; today's with no keys; and today's with an answer to keys that says "none", or nothing.
std::vector<Handshake> handshakes_without_keys() {
  return {{4, 2, {}},
          {5, 1, {0x10003, 0x010501, 0x3f, 0x140014}},
          {5, 3, {0x10003, 0x010501, 0x3f, 0x140014, 0x40001, 0}},
          {5, 3, {0x10003, 0x010501, 0x3f, 0x140014, 0x40000, 0}}};
}

SrtSocket accept_soon(const SrtSocket& listener) {
  for (const auto until = Clock::now() + kPatience; Clock::now() < until; listener.await_input(10ms)) {
    if (SrtSocket caller = listener.accept()) return caller;
  }
  throw std::runtime_error("nobody called");
}

void expect_only_the_right_caller_is_accepted(const SrtSocket& listener, const Endpoint& at) {
  for (const auto& [version, flags, extensions] : handshakes_without_keys()) {
    PlainPeer peer;
    peer.call(at.address);
    EXPECT_FALSE(peer.shake_hands(version, flags, extensions)) << ::testing::PrintToString(extensions);
  }
  const SrtSocket right = must(SrtSocket::call(at, kForever));
  const SrtSocket first = accept_soon(listener);
  must(first.send(bytes_of("pictures"), kForever));
  right.await_input(kPatience);
  std::array<std::byte, SrtSocket::kLargestMessage> message{};
  EXPECT_EQ(must(right.receive(message)).size, 8);
}

TEST(Srt, ACallerWithoutThePassphraseIsRefusedAndKeepsNobodyWaiting) {
  const Endpoint at = endpoint(kPassphrase);
  expect_only_the_right_caller_is_accepted(must(SrtSocket::listen(at)), at);
}

TEST(Srt, NorDoesARouterSeatIt) {
  Endpoint at = endpoint("");
  const SrtSocket::Admit admit = [](std::string_view /*id*/) { return kPassphrase; };
  const std::vector<SrtSocket> listeners = must(SrtSocket::listen_for_readers(at, 1, admit));
  at.srt.passphrase = kPassphrase;
  expect_only_the_right_caller_is_accepted(listeners.front(), at);
}

TEST(Srt, WithNoPassphraseOldAndNewCallersAreWelcome) {
  const Endpoint at = endpoint("");
  const SrtSocket listener = must(SrtSocket::listen(at));
  for (const auto& [version, flags, extensions] : handshakes_without_keys() | std::views::take(2)) {
    PlainPeer peer;
    peer.call(at.address);
    EXPECT_TRUE(peer.shake_hands(version, flags, extensions));
  }
}

// A listener answers keys by sending them back, which it can do without the passphrase.
size_t bytes_taken_from_a_listener_in_the_clear(const std::string& passphrase) {
  const Endpoint at = endpoint(passphrase);
  PlainPeer peer;
  peer.listen(at.address);
  auto calling = std::async(std::launch::async, [&] { return must(SrtSocket::call(at, kForever)); });
  Words handshake;
  do {
    handshake = peer.receive();
    handshake.at(kAddressee) = std::exchange(handshake.at(kSocket), 77);
    handshake[kVersion] = 5;
    if (handshake[kStep] != kConclusion) handshake[kVersion + 1] = 0x4a17;
    for (size_t place = kExtensions; place < handshake.size(); place += 1 + (handshake[place] & 0xffff))
      handshake[place] += 0x10000;  // each request becomes its answer
    peer.send(handshake);
  } while (handshake[kStep] != kConclusion);
  const SrtSocket connection = calling.get();
  std::array<std::byte, SrtSocket::kLargestMessage> message{};
  size_t taken = 0;
  for (uint32_t sent = 0; sent < 10; ++sent) {
    peer.send({handshake[kSequence] + sent, 0xc0000001 + sent, 0, handshake[kAddressee], 0x47474747});
    connection.await_input(50ms);
    taken += must(connection.receive(message)).size;
  }
  return taken;
}

TEST(Srt, WhatAListenerSendsInTheClearIsTakenOnlyWithNoPassphrase) {
  EXPECT_GT(bytes_taken_from_a_listener_in_the_clear(""), 0);
  EXPECT_EQ(bytes_taken_from_a_listener_in_the_clear(kPassphrase), 0);
}

// An input, and encoders that call it.
class SrtTakes : public ::testing::Test {
 protected:
  void open(Duration latency) {
    at_ = endpoint("", latency);
    input_ = must(open_input({at_}, out_, *host_));
  }

  void run_until(size_t pictures, const std::function<void()>& encoder) {
    auto encoding = std::async(std::launch::async, encoder);
    const auto until = Clock::now() + kPatience / 2;
    must(input_->run([&] { return out_.pictures.size() < pictures && Clock::now() < until; }));
    encoding.get();
    EXPECT_EQ(out_.pictures.size(), pictures);
  }

  static void hang_up(SrtSocket& connection) {
    std::this_thread::sleep_for(100ms);  // closing discards what is unsent
    connection = {};
  }

  std::vector<made::Frame> frames_ = made::video(Codec::h264, 20, "keyint=10:bframes=0");
  Buffer stream_ = made::transport_stream(Codec::h264, made::one_pes_each(frames_));
  std::unique_ptr<RealHost> host_ = must(RealHost::create());
  made::Collector out_;
  Endpoint at_;
  std::unique_ptr<Input> input_;
};

TEST_F(SrtTakes, WhatEndsAStillIsKeptThoughTheEncoderHangsUpAtOnceAndAnotherCalls) {
  open(600ms);
  run_until(2 * frames_.size(), [&] {
    SrtSocket connection = must(SrtSocket::call(at_, kForever));
    must(connection.send(ByteView(stream_).first(size_t{10} * 188), kForever));
    std::this_thread::sleep_for(2s);
    must(connection.send(ByteView(stream_).subspan(size_t{10} * 188), kForever));
    hang_up(connection);
    connection = must(SrtSocket::call(at_, kForever));
    must(connection.send(stream_, kForever));
    hang_up(connection);
  });
}

TEST_F(SrtTakes, ALongLatencyOfAFastCameraFitsTheBuffer) {
  open(20ms);
  at_.srt.latency = 5s;
  for (made::Frame& frame : frames_) frame.bytes.resize(1'000'000, std::byte{'x'});
  std::vector<made::Pes> packets = made::one_pes_each(frames_);
  for (made::Pes& pes : packets) pes.has_length = false;
  stream_ = made::transport_stream(Codec::h264, packets);
  run_until(frames_.size(), [&] {
    SrtSocket connection = must(SrtSocket::call(at_, kForever));
    for (ByteView rest = stream_; !rest.empty(); std::this_thread::sleep_for(5ms)) {
      const ByteView some = rest.first(std::min<size_t>(rest.size(), size_t{100} * 1316));
      must(connection.send(some, kForever));
      rest = rest.subspan(some.size());
    }
    std::this_thread::sleep_for(1s);
    hang_up(connection);
  });
  for (const Packet& picture : out_.pictures) EXPECT_EQ(picture.payload.size(), 1'000'000);
}

}  // namespace
}  // namespace framealign::media
