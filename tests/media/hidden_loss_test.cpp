#include <gmock/gmock.h>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/bit_reader.h"
#include "media/transport/ts_reader.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;
using namespace made;
using made::Frame;

constexpr size_t kPayloadBytes = 184;
constexpr size_t kPesHeaderBytes = 19;

std::vector<Buffer> packets_of(ByteView stream, size_t each = 1) {
  std::vector<Buffer> datagrams;
  for (; !stream.empty(); stream = stream.subspan(datagrams.back().size())) {
    const ByteView piece = stream.first(std::min(each * kTsPacketBytes, stream.size()));
    datagrams.emplace_back(piece.begin(), piece.end());
  }
  return datagrams;
}

std::deque<Packet> received(const std::vector<Buffer>& datagrams) {
  static const std::unique_ptr<RealHost> host = must(RealHost::create());
  Collector out;
  TsReader reader({}, out, *host);
  auto next = datagrams.begin();
  reader.run([&] {
    if (next == datagrams.end()) return false;
    reader.add_datagram(*next++, {host->now()});
    return true;
  });
  return std::move(out.pictures);
}

Buffer stream_without_lengths(Codec codec, const std::vector<Frame>& frames) {
  std::vector<Pes> packets = one_pes_each(frames);
  for (Pes& pes : packets) pes.has_length = false;
  return transport_stream(codec, packets);
}

// As in any outage that is long enough for the pictures' numbers to come round. Their own counter shows nothing.
std::vector<Buffer> with_tables_lost_before(size_t picture, ByteView stream) {
  std::vector<Buffer> packets = packets_of(stream);
  const auto place = std::ranges::find_if(packets, [&, seen = size_t{0}](const Buffer& packet) mutable {
    return byte_at(packet, 1) == 0x41 && seen++ == picture;
  });
  const auto is_table = [](const Buffer& packet) { return byte_at(packet, 1) == 0x40; };
  for (Buffer& packet : std::ranges::subrange(place, packets.end())) packet[3] ^= std::byte(is_table(packet) ? 8 : 0);
  Buffer table = *std::find_if(std::make_reverse_iterator(place), packets.rend(), is_table);
  table[3] ^= std::byte{8};
  packets.insert(place, table);
  return packets;
}

const std::vector<std::pair<Codec, std::string>> kEncoders{
    {Codec::h264, "keyint=40:bframes=0"},
    {Codec::h264, "keyint=12:bframes=0:cqm=jvt"},
    {Codec::h264, "keyint=20:bframes=3:b-adapt=0:open-gop=1:aud=1"},
    {Codec::h264, "keyint=20:bframes=2:b-adapt=0:interlaced=1:slices=2"},
    {Codec::hevc, "keyint=20:bframes=3:b-adapt=0:temporal-layers=1"},
    {Codec::hevc, "keyint=12:bframes=0:open-gop=0:scaling-list=default"}};

// Of the pictures that ingest would keep: those from a keyframe on, with no loss since.
int decoding_errors(Codec codec, const std::vector<Frame>& sent, const std::deque<Packet>& got) {
  int errors = 0;
  bool is_broken = true;
  size_t next = 0;
  for (const Packet& picture : got) {
    is_broken = !picture.key && (is_broken || picture.after_loss);
    if (is_broken) continue;
    const auto place = static_cast<size_t>(
        std::ranges::find_if(
            sent, [&](const Frame& frame) { return std::ranges::equal(frame.bytes, picture.payload.view()); }) -
        sent.begin());
    if (place == sent.size()) return errors + 1;
    for (; next < place && !picture.key; ++next) {
      const unsigned type =
          byte_at(sent[next].bytes, read_picture_head(codec, sent[next].bytes).slice_at.value_or(0) + 3);
      const bool is_reference = codec == Codec::h264 ? (type & 0x60) != 0 : type >> 1 > 14 || (type & 2) != 0;
      errors += is_reference ? 1 : 0;
    }
    next = place + 1;
  }
  return errors;
}

TEST(HiddenLoss, NoPictureIsPassedWithoutItsReferences) {
  for (const auto& [codec, options] : kEncoders) {
    const std::vector<Frame> frames = video(codec, 100, options);
    for (size_t first = 42; first < 62; first += 3) {
      for (size_t count = 1; count < 26; ++count) {
        std::vector<Frame> rest = frames;
        rest.erase(rest.begin() + static_cast<ptrdiff_t>(first), rest.begin() + static_cast<ptrdiff_t>(first + count));
        ASSERT_EQ(decoding_errors(codec, frames,
                                  received(with_tables_lost_before(first, stream_without_lengths(codec, rest)))),
                  0)
            << options << ": " << count << " from " << first;
      }
    }
  }
}

// The pictures' counter goes on as if nothing were missing, and the tables' shows it only when they next come.
std::deque<Packet> received_through_an_outage(ByteView stream, int first, int count) {
  static const std::unique_ptr<RealHost> host = must(RealHost::create());
  const MachineTime origin = host->now() + 1h;  // so that the reader sees no pause
  Collector out;
  TsReader reader({}, out, *host);
  std::vector<Buffer> packets = packets_of(stream);
  auto next = packets.begin();
  int picture = -1;
  unsigned counter = 0;
  reader.run([&] {
    if (next == packets.end()) return false;
    Buffer& packet = *next++;
    picture += byte_at(packet, 1) == 0x41 ? 1 : 0;
    if (picture >= first && picture < first + count) return true;
    if ((byte_at(packet, 1) & 0x1f) == 1) packet[3] = (packet[3] & std::byte{0xf0}) | std::byte(counter++ & 0xf);
    reader.add_datagram(packet, {origin + picture * 20ms});
    return true;
  });
  return std::move(out.pictures);
}

TEST(HiddenLoss, NoPictureIsPassedBeforeTheNextTablesCanShowAnOutage) {
  const std::vector<Frame> frames = video(Codec::h264, 100, "keyint=40:bframes=0");
  const Buffer stream = stream_without_lengths(Codec::h264, frames);
  for (int first = 42; first < 50; ++first) {
    const std::deque<Packet> got = received_through_an_outage(stream, first, 16);
    EXPECT_EQ(decoding_errors(Codec::h264, frames, got), 0) << first;
    EXPECT_EQ(got.size(), frames.size() - 16) << first;
  }
}

TEST(HiddenLoss, APictureThatWasGivenAnothersEndIsNotPassed) {
  for (const Codec codec : {Codec::h264, Codec::hevc}) {
    std::vector<Frame> frames = video(codec, 30, "keyint=30:bframes=0");
    for (Frame& frame : std::span(frames).subspan(1))
      frame.bytes.resize(8 * kPayloadBytes - kPesHeaderBytes - 1, std::byte(0x40 + frame.pts / kPeriodTicks));
    std::vector<Buffer> datagrams = packets_of(stream_without_lengths(codec, frames));
    const auto cut = datagrams.end() - (8 * 10 + 4);
    datagrams.erase(cut, cut + 16);
    const std::deque<Packet> got = received(datagrams);
    ASSERT_EQ(got.size(), 27);
    EXPECT_TRUE(got[19].after_loss);
  }
}

TEST(HiddenLoss, AnEncoderThatSkipsFramesLosesNoMore) {
  for (const auto& [codec, options] : kEncoders) {
    std::vector<Frame> frames = video(codec, 100, options);
    const auto skips_before = [](int64_t ticks) {
      const int64_t pauses = std::max<int64_t>(ticks, 0) / (5 * kPeriodTicks);
      return pauses * (pauses + 1) / 2;  // each is a frame longer than the last
    };
    for (Frame& frame : frames) {
      for (int64_t* stamp : {&frame.pts, &frame.dts}) *stamp += skips_before(*stamp) * kPeriodTicks;
    }
    const std::deque<Packet> got = received({transport_stream(codec, one_pes_each(frames))});
    ASSERT_EQ(got.size(), frames.size()) << options;
    EXPECT_EQ(std::count_if(got.begin() + 1, got.end(), std::mem_fn(&Packet::after_loss)), 0) << options;
  }
}

TEST(Datagrams, EqualPartsOfEqualFramesAreNotTakenForDoubles) {
  std::vector<Frame> frames(20, video(Codec::h264, 1, "bframes=0").at(0));
  for (int64_t time = 0; Frame & frame : frames) {
    while (frame.bytes.size() < 16 * kPayloadBytes - kPesHeaderBytes - 1)
      frame.bytes.push_back(std::byte(4 + frame.bytes.size() % 251));
    frame.pts = frame.dts = time += kPeriodTicks;
  }
  const Buffer stream = transport_stream(Codec::h264, one_pes_each(frames));
  const ByteView pictures = ByteView(stream).last(frames.size() * 16 * kTsPacketBytes);
  std::vector<Buffer> datagrams = packets_of(ByteView(stream).first(stream.size() - pictures.size()));
  std::ranges::copy(packets_of(pictures, 4), std::back_inserter(datagrams));
  EXPECT_EQ(received(datagrams).size(), frames.size());
}

// In packets of at most this size.
std::vector<Pes> split(const std::vector<Frame>& frames, size_t size) {
  std::vector<Pes> packets;
  for (const Frame& frame : frames) {
    for (size_t at = 0; at < frame.bytes.size(); at += size) {
      const ByteView part = ByteView(frame.bytes).subspan(at, std::min(size, frame.bytes.size() - at));
      packets.push_back(
          {{part.begin(), part.end()}, at == 0 ? std::optional(std::pair(frame.pts, frame.dts)) : std::nullopt});
    }
  }
  return packets;
}

TEST(SplitPictures, TheLastIsKeptOnlyIfItsLastPacketCame) {
  std::vector<Frame> frames = video(Codec::h264, 20, "bframes=0");
  for (Frame& frame : frames) frame.bytes.resize(5000, std::byte{'x'});
  std::vector<Pes> packets = split(frames, 4000);
  EXPECT_EQ(received({transport_stream(Codec::h264, packets)}).size(), 20);
  packets.pop_back();
  EXPECT_EQ(received({transport_stream(Codec::h264, packets)}).size(), 19);
}

TEST(SplitPictures, WithNoHoldTheFirstThatIsTooLargeForOnePacketIsWhole) {
  std::vector<Frame> frames = video(Codec::h264, 90, "bframes=0");
  frames[75].bytes.resize(70'000, std::byte{'x'});
  Collector out(true);
  for (const Pes& pes : split(frames, 65'000))
    out.add(
        {.format = static_cast<uint32_t>(Codec::h264),
         .bytes = pes.bytes,
         .timing = pes.pts_and_dts ? std::optional(Timing{TimelineTime(pes.pts_and_dts->first * 11us)}) : std::nullopt,
         .end = Piece::End::of_sending});
  EXPECT_EQ(out.pictures.at(75).payload.size(), 70'000);
}

}  // namespace
}  // namespace framealign::media
