#include <gmock/gmock.h>

#include <random>
#include <set>

#include "io/harness.h"
#include "made_streams.h"
#include "media/transport/rtp_stream.h"
#include "media/transport/srt_arrivals.h"
#include "testbed/world/world.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace made;
using made::Frame;
using ::testing::HasSubstr;

int64_t ticks_of(Duration span) { return to_ticks(span, {1, kVideoTicksPerSecond}); }

Buffer joined(const std::vector<ByteView>& units) {
  Buffer frame;
  for (const ByteView unit : units) append_unit(frame, unit);
  return frame;
}

Buffer with_plain_start_codes(ByteView frame) { return joined(units_of(frame)); }

// An input with no sockets.
struct Rig {
  void play(const std::vector<Buffer>& datagrams, bool as_rtp) {
    auto next = datagrams.begin();
    MachineTime now = host->now();
    reader.run([&] {
      if (next == datagrams.end()) {
        rtp.tend(MachineTime::max());
        return false;
      }
      now += 1ms;
      as_rtp ? rtp.add(*next++, now) : reader.add_datagram(*next++, {now});
      return true;
    });
    out.end_of_stream();
  }

  std::unique_ptr<RealHost> host = must(RealHost::create());
  Collector out;
  TsReader reader{{}, out, *host};
  RtpStream rtp{{.expect_reports = false}, out, reader};
};

class Mangler {
 public:
  explicit Mangler(uint64_t seed) : random_(seed) {}
  size_t below(size_t limit) { return random_() % limit; }

  // Cut anywhere, with each stamp where the standard puts it: on the first picture that starts in a packet.
  std::vector<Pes> recut(const std::vector<Frame>& frames) {
    const size_t style = below(4);
    Buffer all;
    std::vector<size_t> starts;
    std::set<size_t> cuts;
    for (const Frame& frame : frames) {
      starts.push_back(all.size());
      if (style < 2 || frame.key || (style == 2 && below(3) == 0)) cuts.insert(all.size());
      if (style == 1) cuts.insert(all.size() + 8 + below(frame.bytes.size() - 8));
      if (style == 3 && below(2) == 0) cuts.insert(all.size() + 8 + below(frame.bytes.size() - 8));
      all.insert(all.end(), frame.bytes.begin(), frame.bytes.end());
    }
    cuts.insert(all.size());
    const bool has_length = below(2) == 0;
    std::vector<Pes> packets;
    for (auto cut = cuts.begin(); std::next(cut) != cuts.end(); ++cut) {
      Pes& pes = packets.emplace_back(Pes{{all.data() + *cut, all.data() + *std::next(cut)}, {}, has_length});
      const auto start = std::ranges::lower_bound(starts, *cut);
      if (start == starts.end() || *start >= *std::next(cut)) continue;
      pes.pts_and_dts = {frames[start - starts.begin()].pts, frames[start - starts.begin()].dts};
    }
    return packets;
  }

  std::vector<Buffer> in_datagrams(ByteView stream, bool as_rtp) {
    const size_t size = as_rtp || below(2) == 0 ? kTsPacketBytes * (1 + below(7)) : 1472;
    std::vector<Buffer> datagrams;
    for (auto sequence = static_cast<uint16_t>(65500 + below(100)); !stream.empty(); ++sequence) {
      const ByteView piece = stream.first(std::min(size, stream.size()));
      datagrams.push_back(as_rtp ? rtp_packet(33, sequence, 0, false, piece) : Buffer(piece.begin(), piece.end()));
      stream = stream.subspan(piece.size());
    }
    return datagrams;
  }

  std::vector<Buffer> as_rtp(Codec codec, const std::vector<Frame>& frames) {
    const size_t most = 100 + below(1300);
    const size_t header = codec == Codec::hevc ? 2 : 1;
    const bool marks_every_unit = below(2) == 0;
    const auto origin = static_cast<uint32_t>(-kPeriodTicks * static_cast<int64_t>(below(100)));
    auto sequence = static_cast<uint16_t>(65500 + below(100));
    std::vector<Buffer> datagrams;
    for (const Frame& frame : frames) {
      const std::vector<ByteView> units = units_of(frame.bytes);
      for (const ByteView& unit : units) {
        for (size_t at = header; at < unit.size(); at += most) {
          const bool last = at + most >= unit.size();
          Buffer payload(unit.begin(), unit.begin() + static_cast<ptrdiff_t>(header));
          if (at > header || !last) make_fragment(codec, payload, (at == header ? 0x80 : 0) | (last ? 0x40 : 0));
          std::ranges::copy(unit.subspan(at, std::min(most, unit.size() - at)), std::back_inserter(payload));
          const bool marker = last && (marks_every_unit || &unit == &units.back());
          datagrams.push_back(rtp_packet(96, sequence++, origin + static_cast<uint32_t>(frame.pts), marker, payload));
        }
      }
    }
    return datagrams;
  }

  void reorder(std::vector<Buffer>& datagrams) {
    for (size_t at = 0; at + 5 < datagrams.size(); at += 5 + below(20))
      std::swap(datagrams[at], datagrams[at + 1 + below(4)]);
  }

  void double_some(std::vector<Buffer>& datagrams) {
    for (size_t at = below(20); at + 4 < datagrams.size(); at += 5 + below(30)) {
      datagrams.insert(datagrams.begin() + static_cast<ptrdiff_t>(at + 1 + below(3)), Buffer(datagrams[at]));
    }
  }

  void lose_some(std::vector<Buffer>& datagrams) {
    for (size_t at = 20 + below(50); at + 3 < datagrams.size(); at += 1 + below(100)) {
      datagrams.erase(datagrams.begin() + static_cast<ptrdiff_t>(at));
    }
  }

 private:
  static void make_fragment(Codec codec, Buffer& header, unsigned flags) {
    const auto first = static_cast<unsigned>(header[0]);
    header[0] = std::byte(codec == Codec::hevc ? 49 << 1 : (first & 0xe0) | 28);
    header.push_back(std::byte(flags | (codec == Codec::hevc ? first >> 1 : first & 0x1f)));
  }

  std::mt19937_64 random_;
};

// Each long still begins a new demuxer, and the picture after it may be as small as this.
TEST(TsReader, PassesOnASmallFirstPictureWithoutWaitingForMore) {
  struct Counter final : PieceSink {
    void add(const Piece& /*piece*/) override { ++pieces; }
    void refuse(size_t /*track*/, const std::string& /*cause*/) override {}
    void remark(const std::string& /*text*/) override {}
    void end_of_stream() override {}
    int pieces = 0;
  } sink;
  Buffer picture = video(Codec::h264, 2, "bframes=0").at(1).bytes;
  picture.resize(40);
  const std::unique_ptr<RealHost> host = must(RealHost::create());
  TsReader reader({}, sink, *host);
  std::vector<int> pieces_at_each_wait;
  reader.run([&] {
    if (pieces_at_each_wait.empty())
      reader.add(transport_stream(Codec::h264, {{picture, std::pair(0, 0)}}), {host->now()});
    pieces_at_each_wait.push_back(sink.pieces);
    return pieces_at_each_wait.size() < 2;
  });
  EXPECT_EQ(pieces_at_each_wait, (std::vector{0, 1}));
}

struct Source {
  Codec codec;
  std::vector<Frame> frames;
};

const std::vector<Source>& sources() {
  static const std::vector<Source> all{
      {Codec::h264, video(Codec::h264, 60, "keyint=15:bframes=0")},
      {Codec::h264, video(Codec::h264, 60, "keyint=15:bframes=3:b-adapt=0:aud=1")},
      {Codec::h264, video(Codec::h264, 60, "keyint=16:bframes=2:b-adapt=0:open-gop=1:slices=3")},
      {Codec::h264, video(Codec::h264, 60, "keyint=15:bframes=0:intra-refresh=1:ref=1")},
      {Codec::hevc, video(Codec::hevc, 60, "keyint=16:bframes=3:b-adapt=0")},
      {Codec::hevc, video(Codec::hevc, 60, "keyint=15:bframes=0:open-gop=0:aud=1")}};
  return all;
}

std::deque<Packet> mangled(const Source& source, uint64_t seed, bool with_loss) {
  Mangler mangler(seed);
  const size_t carrier = mangler.below(3);
  const bool as_rtp = carrier > 0;
  std::vector<Buffer> datagrams =
      carrier == 2 ? mangler.as_rtp(source.codec, source.frames)
                   : mangler.in_datagrams(transport_stream(source.codec, mangler.recut(source.frames)), as_rtp);
  if (with_loss) mangler.lose_some(datagrams);
  if (as_rtp) mangler.reorder(datagrams);
  mangler.double_some(datagrams);
  Rig rig;
  rig.play(datagrams, as_rtp);
  return std::move(rig.out.pictures);
}

// Pictures at 30 fps with no length, and a still before the 20th, in virtual time.
struct Still : ::testing::Test {
  void play(size_t sent_before_it, ByteView filler) {
    const Buffer stream = transport_stream(Codec::h264, packets);
    std::deque<ByteView> steps{ByteView(stream).first(sent_before_it)};
    steps.insert(steps.end(), 120, filler);
    steps.push_back(ByteView(stream).subspan(sent_before_it));
    reader.run([&] {
      if (steps.empty()) return false;
      world.run_for(100ms);
      if (!steps.front().empty()) reader.add(steps.front(), {process.now()});
      steps.pop_front();
      return true;
    });
  }

  size_t size_of_first_20() const {
    return transport_stream(Codec::h264, {packets.begin(), packets.begin() + 20}).size();
  }

  void expect_all_whole() const {
    ASSERT_EQ(out.pictures.size(), frames.size());
    for (size_t place = 0; place < frames.size(); ++place)
      EXPECT_EQ(with_plain_start_codes(out.pictures[place].payload.view()),
                with_plain_start_codes(frames[place].bytes));
  }

  static std::vector<Pes> without_lengths(std::vector<Pes> packets) {
    for (Pes& each : packets) each.has_length = false;
    return packets;
  }

  const std::vector<Frame> frames = video(Codec::h264, 40, "keyint=60:bframes=0:qp=1");
  const std::vector<Pes> packets = without_lengths(one_pes_each(frames));
  sim::World world;
  sim::Process& process = world.add_computer("capture").start_process();
  Collector out;
  TsReader reader{{}, out, process};
};

TEST_F(Still, APictureWhoseEndWaitsInItsSenderComesWhole) {
  ASSERT_GT(frames[19].bytes.size(), kTsPacketBytes);
  play(size_of_first_20() - kTsPacketBytes, {});
  expect_all_whole();
}

TEST_F(Still, TablesThatGoOnAreNoReasonToRefuseTheStream) {
  play(size_of_first_20(), ByteView(transport_stream(Codec::h264, packets)).first(kTsPacketBytes));
  EXPECT_EQ(out.refusal, "");
  expect_all_whole();
}

TEST_F(Still, ButBytesOfAnotherKindAre) {
  play(size_of_first_20(), Buffer(1000, std::byte{'x'}));
  EXPECT_NE(out.refusal, "");
}

TEST(Transport, RepacketisedReorderedAndDoubledStreamsComeThroughWhole) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    const Source& source = sources()[seed % sources().size()];
    const std::deque<Packet> got = mangled(source, seed, false);
    // Nothing may show that the last frame has ended.
    ASSERT_GE(got.size() + 1, source.frames.size()) << "seed " << seed;
    ASSERT_LE(got.size(), source.frames.size()) << "seed " << seed;
    for (size_t i = 0; i < got.size(); ++i) {
      const Frame& sent = source.frames[i];
      ASSERT_TRUE(with_plain_start_codes(got[i].payload.view()) == with_plain_start_codes(sent.bytes))
          << "seed " << seed << ", " << i;
      ASSERT_EQ(ticks_of(got[i].timing.pts - got[0].timing.pts), sent.pts - source.frames[0].pts)
          << "seed " << seed << ", " << i;
      ASSERT_EQ(got[i].key, sent.key) << "seed " << seed << ", " << i;
      ASSERT_TRUE(i == 0 || !got[i].after_loss) << "seed " << seed << ", " << i;
    }
  }
}

TEST(Transport, APictureWithNoLengthDoesNotWaitOutAStill) {
  const Source& source = sources()[0];
  const auto pictures_by_each_packet = [&](bool has_length) {
    std::vector<Pes> packets = one_pes_each(source.frames);
    for (Pes& pes : packets) pes.has_length = has_length;
    const Buffer stream = transport_stream(source.codec, packets);
    Rig rig;
    std::vector<size_t> counts;
    rig.reader.run([&] {
      const size_t at = counts.size() * kTsPacketBytes;
      counts.push_back(rig.out.pictures.size());
      if (at < stream.size()) rig.reader.add(ByteView(stream).subspan(at, kTsPacketBytes), {rig.host->now() - 1s});
      return at < stream.size();
    });
    EXPECT_EQ(std::ranges::count(rig.out.pictures, true, &Packet::after_loss), 1);  // the first
    return counts;
  };
  EXPECT_EQ(pictures_by_each_packet(false).back(), pictures_by_each_packet(true).back());
}

TEST(Transport, ALossDamagesNoFrameAndIsAlwaysTold) {
  const auto slices_of = [](Codec codec, ByteView frame) {
    return with_plain_start_codes(frame.subspan(read_picture_head(codec, frame).slice_at.value_or(0)));
  };
  size_t losses = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    const Source& source = sources()[seed % sources().size()];
    size_t next = 0;
    for (const Packet& got : mangled(source, seed, true)) {
      const size_t expected = next;
      const Buffer slices = slices_of(source.codec, got.payload.view());
      while (next < source.frames.size() && slices_of(source.codec, source.frames[next].bytes) != slices) ++next;
      ASSERT_LT(next, source.frames.size()) << "seed " << seed << ": a damaged frame after " << expected;
      ASSERT_TRUE(next == expected || got.after_loss) << "seed " << seed << ", " << next;
      losses += next++ == expected ? 0 : 1;
    }
  }
  EXPECT_GT(losses, 300);
}

// The sanitizer build makes this a test of every bound.
TEST(Transport, GarbageGivesNothingMuchLargerThanItself) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Source& source = sources()[seed % sources().size()];
    Mangler mangler(seed);
    const bool as_rtp = seed % 4 < 2;
    std::vector<Buffer> datagrams =
        as_rtp ? mangler.as_rtp(source.codec, source.frames)
               : mangler.in_datagrams(transport_stream(source.codec, mangler.recut(source.frames)), false);
    size_t sent = 0;
    for (Buffer& datagram : datagrams) {
      if (mangler.below(3) == 0)
        datagram[mangler.below(std::min<size_t>(datagram.size(), 24))] = std::byte(mangler.below(256));
      if (mangler.below(30) == 0) datagram.resize(mangler.below(datagram.size()));
      sent += datagram.size();
    }
    Rig rig;
    rig.play(datagrams, as_rtp);
    size_t got = 0;
    for (const Packet& picture : rig.out.pictures) got += picture.payload.size();
    ASSERT_LE(got, 2 * sent) << seed;
  }
}

TEST(Transport, MpegTsKeepsEveryByteThroughNewPidsAndCodecs) {
  Rig rig;
  std::vector<Buffer> datagrams;
  std::vector<Frame> sent;
  for (const auto& [index, pid] : {std::pair{1, 0x100}, {0, 0x101}, {4, 0x101}, {2, 0x100}}) {
    const Source& source = sources()[index];
    datagrams.push_back(transport_stream(source.codec, one_pes_each(source.frames), pid));
    sent.insert(sent.end(), source.frames.begin(), source.frames.end());
  }
  rig.play(datagrams, false);
  ASSERT_EQ(rig.out.pictures.size(), sent.size());
  for (size_t i = 0; i < sent.size(); ++i)
    ASSERT_TRUE(std::ranges::equal(rig.out.pictures[i].payload.view(), sent[i].bytes)) << i;
  EXPECT_EQ(rig.out.pictures[150].format, static_cast<uint32_t>(Codec::hevc));
}

TEST(Transport, WithoutLengthsTheLastFrameIsKeptOnlyIfItsPaddingShowsItWhole) {
  constexpr size_t kFillsTenPackets = 10 * 184 - 19;
  std::vector<Pes> packets = one_pes_each(sources()[0].frames);
  for (Pes& pes : packets) pes.has_length = false;
  packets[20].bytes.resize(kFillsTenPackets, std::byte{'x'});
  for (const size_t last_size : {kFillsTenPackets - 1, kFillsTenPackets}) {
    packets.back().bytes.resize(last_size, std::byte{'x'});
    Rig rig;
    rig.play({transport_stream(Codec::h264, packets)}, false);
    EXPECT_EQ(rig.out.pictures.size(), last_size == kFillsTenPackets ? 59 : 60);
  }
}

TEST(Transport, APesLengthThatIsALittleWrongLosesNoPicture) {
  const std::vector<Frame>& frames = sources()[0].frames;
  for (const bool is_filled : {false, true}) {
    std::vector<Pes> packets = one_pes_each(frames);
    for (Pes& pes : packets) {
      const auto room = static_cast<int>(183 - (pes.bytes.size() + 18) % 184);
      if (is_filled) pes.bytes.insert(pes.bytes.end(), room, std::byte{0xff});
      pes.length_error = is_filled ? -room : 3;
    }
    Rig rig;
    rig.play({transport_stream(Codec::h264, packets)}, false);
    ASSERT_EQ(rig.out.pictures.size(), frames.size());
    for (size_t i = 0; i < frames.size(); ++i)
      ASSERT_TRUE(std::ranges::equal(rig.out.pictures[i].payload.view(), frames[i].bytes)) << i;
  }
}

TEST(Transport, ButOneThatSixteenLostPacketsWouldExplainIsALoss) {
  std::vector<Pes> packets = one_pes_each(sources()[0].frames);
  packets[20].length_error = 16 * 184;
  Rig rig;
  rig.play({transport_stream(Codec::h264, packets)}, false);
  EXPECT_LT(rig.out.pictures.size(), packets.size());
  EXPECT_TRUE(std::ranges::any_of(rig.out.pictures, &Packet::after_loss));
}

TEST(Transport, AnyMuxDelayIsAFault) {
  for (const int64_t lead : {0, 900, 9000, 63000}) {
    Rig rig;
    rig.play({transport_stream(Codec::h264, one_pes_each(sources()[1].frames), 0x100, lead)}, false);
    ASSERT_EQ(rig.out.pictures.size(), 60);
    for (const Packet& picture : rig.out.pictures) ASSERT_EQ(picture.timing.stamp.fault.empty(), lead == 0) << lead;
  }
}

TEST(Transport, LargeDatagramsAreReadWhole) {
  constexpr int kFrames = 150;
  constexpr size_t kFrameBytes = 50'000;
  constexpr size_t kDatagramBytes = size_t{256} * 188;
  std::vector<Frame> frames(kFrames, sources()[1].frames[0]);
  for (int number = 0; number < kFrames; ++number) {
    frames[number].bytes.resize(kFrameBytes, std::byte{'x'});
    frames[number].pts = frames[number].dts = number * kPeriodTicks;
  }
  const Buffer stream = transport_stream(Codec::h264, one_pes_each(frames));
  const Address at = free_address();
  const sockaddr_in to = loopback_at(at.port);
  const Descriptor sender = new_socket(SOCK_DGRAM);
  ByteView rest = stream;
  int idle_polls = 0;
  const auto send_next = [&] {
    const ByteView datagram = rest.first(std::min(kDatagramBytes, rest.size()));
    rest = rest.subspan(datagram.size());
    sendto(sender.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    return !datagram.empty() || ++idle_polls < 10;
  };
  const auto host = must(RealHost::create());
  Collector out;
  must(must(open_input({must(Endpoint::parse("udp://" + at.text(), {}))}, out, *host))->run(send_next));
  EXPECT_EQ(std::ranges::count(out.pictures, kFrameBytes, [](const Packet& picture) { return picture.payload.size(); }),
            kFrames);
}

// As ffmpeg's rtp_mpegts sends them.
TEST(Transport, APictureWhoseEndWaitsForAFullDatagramHasArrivedWithItsRest) {
  std::vector<Frame> frames = sources()[0].frames;
  for (size_t at = 0; at < frames.size(); ++at) frames[at].bytes.resize(20'000 + 200 * at, std::byte{'x'});
  const Buffer stream = transport_stream(Codec::h264, one_pes_each(frames));
  Rig rig;
  const MachineTime start = rig.host->now();
  ByteView rest = stream;
  int begun = 0;
  uint16_t sequence = 0;
  rig.reader.run([&] {
    const ByteView payload = rest.first(std::min(7 * kTsPacketBytes, rest.size()));
    rest = rest.subspan(payload.size());
    if (framealign::text_of(payload).find(std::string_view("\0\0\1\xe0", 4)) != std::string_view::npos) ++begun;
    rig.rtp.add(rtp_packet(33, sequence++, 0, false, payload), start + (begun - 1) * 30ms);
    return !rest.empty();
  });
  ASSERT_EQ(rig.out.pictures.size(), frames.size());
  for (int at = 0; at < std::ssize(frames); ++at)
    EXPECT_EQ((rig.out.pictures[at].arrival.at_machine() - start) / 1ms, at * 30) << at;
}

TEST(Transport, WhatAFullSocketDropsIsALossWhateverTheCountersSay) {
  constexpr size_t kDatagramBytes = 16 * kTsPacketBytes;
  std::vector<Frame> frames = sources()[0].frames;
  frames[3].bytes.resize(3'000'000, std::byte{'x'});
  for (size_t at = 9000; at < frames[3].bytes.size(); ++at) frames[3].bytes[at] = std::byte(1 + at % 251);
  std::vector<Pes> packets = one_pes_each(frames);
  for (Pes& pes : packets) pes.has_length = false;
  const Buffer stream = transport_stream(Codec::h264, packets);
  const Address at = free_address();
  const sockaddr_in to = loopback_at(at.port);
  const Descriptor sender = new_socket(SOCK_DGRAM);
  const auto host = must(RealHost::create());
  Collector out;
  const auto input = must(open_input({must(Endpoint::parse("udp://" + at.text(), {}))}, out, *host));
  ByteView rest = stream;
  const auto send_some = [&](int count) {
    for (; count > 0 && !rest.empty(); --count) {
      const ByteView datagram = rest.first(std::min(kDatagramBytes, rest.size()));
      rest = rest.subspan(datagram.size());
      sendto(sender.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
    }
    return !rest.empty();
  };
  const int small = 100'000;
  for (int handle = 0; handle < 64; ++handle) setsockopt(handle, SOL_SOCKET, SO_RCVBUF, &small, sizeof small);
  int polls = 0;
  must(input->run([&] { return send_some(++polls == 100 ? 400 : 1); }));
  EXPECT_GT(out.pictures.size(), 40);
  for (const Packet& picture : out.pictures) EXPECT_LT(picture.payload.size(), 1'000'000);
}

TEST(Transport, AGroupTakesManyReadersAndAnyOtherAddressOne) {
  const auto host = must(RealHost::create());
  const Address own = free_address();
  const Descriptor first = must(listen_udp(own, *host));
  EXPECT_FALSE(listen_udp(own, *host));
  const Address group{"239.255.77.1", free_address().port};
  const Result<Descriptor> member = listen_udp(group, *host);
  if (!member) GTEST_SKIP() << "this machine has no route for multicast: " << member.error();
  EXPECT_TRUE(listen_udp(group, *host));
}

// So a picture that lost so many packets passes as good, unless its length is stated.
TEST(Twins, APictureThatLostSixteenPacketsOfBareUdpAndAShorterPicture) {
  constexpr ptrdiff_t kPayloadBytes = kTsPacketBytes - 4;
  const auto stream_of = [](size_t size, bool has_length) {
    made::Frame frame = sources()[0].frames[0];
    frame.bytes.resize(frame.bytes.size() + size, std::byte{'x'});
    std::vector<Pes> packets = one_pes_each({frame, sources()[0].frames[1]});
    for (Pes& pes : packets) pes.has_length = has_length;
    return transport_stream(Codec::h264, packets);
  };
  for (const bool has_length : {false, true}) {
    Buffer damaged = stream_of(60 * kPayloadBytes, has_length);
    const auto within = std::ranges::search_n(damaged, kPayloadBytes, std::byte{'x'}).end();
    damaged.erase(within, within + 16 * kTsPacketBytes);
    EXPECT_EQ(damaged == stream_of(44 * kPayloadBytes, has_length), !has_length);
  }
}

TEST(Transport, AReadErrorIsNotTheEndOfTheInput) {
  const auto host = must(RealHost::create());
  Collector out;
  const Result<> outcome = must(open_input({must(Endpoint::parse("/", {}))}, out, *host))->run([] { return true; });
  ASSERT_FALSE(outcome);
  EXPECT_THAT(outcome.error(), HasSubstr("directory"));
}

TEST(SrtArrivals, ALateHandshakeMovesNoArrivalBeforeOrAfterLibsrtCorrectsIt) {
  constexpr Duration kLatency = 120ms;
  constexpr MachineTime kCorrectedAt(15s);
  SrtArrivals arrivals(kLatency);
  std::deque<MachineTime> buffer;
  MachineTime next(1s);
  for (MachineTime now(1s); now < MachineTime(30s); now += arrivals.pause()) {
    for (; next <= now; next += 16667us) buffer.push_back(next);
    arrivals.look(buffer.size(), now);
    const Duration held = kLatency + (now < kCorrectedAt ? 9ms : 0ms);
    for (; !buffer.empty() && buffer.front() + held <= now; buffer.pop_front()) {
      const Duration error = arrivals.take(buffer.front() + held).at_machine() - buffer.front();
      ASSERT_TRUE(error >= 0ns && error <= 1ms) << to_ms(error);
    }
  }
  EXPECT_EQ(arrivals.pause(), 40ms);
}

TEST(SrtArrivals, LossAtTheStartDoesNotHideALateHandshake) {
  constexpr Duration kLatency = 120ms;
  SrtArrivals arrivals(kLatency, SrtArrivals::Watch::for_good);
  for (MachineTime came(1s); came < MachineTime(10s); came += 200ms) {
    const MachineTime due = came + kLatency + 50ms;
    const bool is_behind_a_loss = came < MachineTime(4s);
    arrivals.look(1, is_behind_a_loss ? due : came);
    EXPECT_TRUE(arrivals.take(due).at_machine() == came || is_behind_a_loss);
  }
}

TEST(SrtArrivals, AQueueOnTheWayBackMovesNoArrivalAfterItHasGone) {
  constexpr Duration kLatency = 120ms;
  SrtArrivals arrivals(kLatency, SrtArrivals::Watch::for_good);
  for (MachineTime came(1s); came < MachineTime(30s); came += 200ms) {
    arrivals.look(1, came);
    arrivals.note_round_trip(came > MachineTime(5s) && came < MachineTime(7s) ? 120ms : 20ms);
    EXPECT_EQ(arrivals.take(came + kLatency - (came > MachineTime(16s) ? 6ms : 0ms)).at_machine(), came);
  }
}

// For 10 s the way back takes 60 ms longer, and libsrt moves its times by half of that until 30 s.
TEST(SrtArrivals, SuchAQueueIsADoubtIfEveryMessageWaitsForARepair) {
  constexpr Duration kLatency = 240ms;
  for (const bool loses : {true, false}) {
    SrtArrivals arrivals(kLatency, SrtArrivals::Watch::for_good);
    int64_t missed = 0;
    for (MachineTime came(1s); came < MachineTime(60s); came += 20ms) {
      const bool is_queued = came > MachineTime(5s) && came < MachineTime(15s);
      const bool has_moved = came > MachineTime(12s) && came < MachineTime(30s);
      arrivals.look(1, came + (is_queued && loses ? 80ms : 0ms));
      const Duration early = came - arrivals.take(came + kLatency - (has_moved ? 30ms : 0ms)).at_machine();
      arrivals.note_round_trip(is_queued ? 80ms : 20ms);
      arrivals.note_missed(missed += is_queued && loses ? 1 : 0);
      ASSERT_LE(to_ms(early), to_ms(arrivals.doubt())) << to_seconds(came.time_since_epoch());
      ASSERT_TRUE(loses || arrivals.doubt() == 0ns);
    }
    EXPECT_EQ(arrivals.doubt(), 0ns);
  }
}

// After 6 s, one way takes 60 ms longer. libsrt takes half of that for the way here, and moves its times in steps.
TEST(SrtArrivals, AQueueOnTheWayBackMovesNoArrivalAndAShortOneOnTheWayHereIsStillHidden) {
  constexpr Duration kLatency = 120ms;
  for (const bool is_on_the_way_back : {true, false}) {
    const auto queue_at = [&](MachineTime time) {
      return time > MachineTime(6s) && (is_on_the_way_back || time < MachineTime(9s)) ? 60ms : 0ms;
    };
    SrtArrivals arrivals(kLatency, SrtArrivals::Watch::for_good);
    std::deque<MachineTime> buffer;
    MachineTime next(1s);
    for (MachineTime now(1s); now < MachineTime(40s); now += arrivals.pause()) {
      for (; next + (is_on_the_way_back ? 0ms : queue_at(next)) <= now; next += 16667us) buffer.push_back(next);
      arrivals.look(buffer.size(), now);
      arrivals.note_round_trip(20ms + queue_at(now - 100ms));
      const Duration held = kLatency - (is_on_the_way_back ? 15ms * (now.time_since_epoch() / 16s) : 0ms);
      for (; !buffer.empty() && buffer.front() + held <= now; buffer.pop_front()) {
        const Duration error = arrivals.take(buffer.front() + held).at_machine() - buffer.front();
        ASSERT_TRUE(error >= 0ns && error <= 1ms) << to_ms(error);
      }
    }
  }
}

TEST(Endpoint, KeepsPasswordsAndKeysOutOfItsName) {
  const Endpoint camera = must(Endpoint::parse("rtsp://admin:p@ss/word@camera.example/main?x=1", {}));
  EXPECT_EQ(camera.url(), "rtsp://camera.example:554");
  EXPECT_EQ(camera.login, "admin:p%40ss%2Fword");
  EXPECT_EQ(camera.path, "/main?x=1");
  EXPECT_EQ(must(Endpoint::parse("rtsp://admin@[::1]:8554", {.passphrase = "a:% "})).login, "admin:a:%25%20");
  const std::string longest(500, 'p');
  EXPECT_EQ(must(Endpoint::parse("rtsp://admin@[::1]", {.passphrase = longest})).login, "admin:" + longest);
  EXPECT_EQ(must(Endpoint::parse("rtmp://127.0.0.1/live/key", {})).url(), "rtmp://127.0.0.1:1935");
}

}  // namespace
}  // namespace framealign::media
