// The time of each frame in a clip or a recording, as libavformat reads it back.
#include <gmock/gmock.h>

#include <fstream>
#include <ranges>

#include "io/harness.h"
#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/mp4/fragments.h"
#include "media/out/mp4/plain_file.h"
#include "media/out/record/camera_file_writer.h"
#include "media/out/timecode.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

constexpr ClusterTime kStart(1000s);
constexpr WallTime kNoon(500'004h);
constexpr FrameRate kRate{25, 1};
constexpr Duration kPeriod = kRate.period();
constexpr Duration kSoundPeriod = 20ms;
constexpr int kPictures = 96;

// By track and `seq`, in milliseconds after noon.
using Times = std::map<std::pair<size_t, uint64_t>, int64_t>;

// Its last two bytes tell which frame it is.
Bytes tagged(made::Buffer bytes, uint64_t seq) {
  for (const uint64_t part : {seq / 128, seq % 128}) bytes.push_back(static_cast<std::byte>(128 + part));
  return Bytes::adopt(std::move(bytes));
}

Times read_back(const std::string& path, int64_t first_frame) {
  AVFormatContext* file = nullptr;
  EXPECT_EQ(avformat_open_input(&file, path.c_str(), nullptr, nullptr), 0);
  Times times;
  const Owned<AVPacket> packet(av_packet_alloc());
  for (; file != nullptr && av_read_frame(file, packet.get()) == 0; av_packet_unref(packet.get())) {
    const AVStream& stream = *file->streams[packet->stream_index];
    if (stream.codecpar->codec_type == AVMEDIA_TYPE_DATA || (packet->flags & AV_PKT_FLAG_DISCARD) != 0) continue;
    const ByteView tag = view_of(*packet).last(2);
    const Duration into_file(av_rescale_q(packet->pts, stream.time_base, kNanoseconds));
    times[{stream.codecpar->codec_type == AVMEDIA_TYPE_AUDIO, byte_at(tag, 0) % 128 * 128 + byte_at(tag, 1) % 128}] =
        std::chrono::round<std::chrono::milliseconds>(time_of_frame(first_frame, kRate) + into_file - kNoon).count();
  }
  avformat_close_input(&file);
  return times;
}

// A camera whose pictures are captured at `capture_of(seq)`, from kStart. Its GOPs have 12.
class Take {
 public:
  Take(int b_frames, const std::function<Duration(int64_t)>& capture_of, Duration sound_from = Duration::max()) {
    const auto made =
        made::video(Codec::h264, kPictures, fmt::format("keyint=12:scenecut=0:b-adapt=0:bframes={}", b_frames));
    const auto seq_of = [&](size_t index) {
      return static_cast<uint64_t>((made[index].pts - made[0].pts) / made::kPeriodTicks);
    };
    for (size_t index = 0, first = 0; index < made.size(); ++index) {
      if (seq_of(index) > seq_of(first)) first = index;
      EntryHeader header = header_at(capture_of(static_cast<int64_t>(seq_of(index))), seq_of(index), kRate);
      header.index = index;
      header.format = static_cast<uint32_t>(Codec::h264);
      header.key = made[index].key;
      header.bundle_time = kStart + capture_of(static_cast<int64_t>(first));
      header.bundle_offset = static_cast<uint8_t>(index - first);
      header.bundle_size = static_cast<uint8_t>(seq_of(first) + 1 - first);
      const ClusterTime decoded = kStart + capture_of((made[index].dts - made[0].pts) / made::kPeriodTicks);
      header.decode_lead_us = static_cast<uint32_t>((header.capture - decoded) / 1us);
      frames.push_back({&camera_, header, tagged(made[index].bytes, header.seq)});
    }
    for (uint64_t seq = 0; sound_from < capture_of(kPictures); sound_from += kSoundPeriod, ++seq)
      frames.push_back({&sound_, header_at(sound_from, seq, {50, 1}), tagged({std::byte{0xf8}}, seq)});
    std::ranges::stable_sort(frames, {}, [](const Frame& frame) { return frame.header.bundle_time; });
  }

  // Its first write has the frames until `first_cut`.
  Times record(Duration first_cut) {
    CameraFileWriter writer({.camera = "cam"}, {}, view_, gaps_);
    const std::string path = folder_ / "recording.mp4";
    std::ofstream file(path, std::ios::binary);
    Fragments fragments;
    for (const bool last : {false, true}) {
      for (const Frame& frame : frames) {
        if (last == (frame.header.bundle_time > kStart + first_cut)) add(writer, frame);
      }
      for (const CameraFileWriter::Passage& passage : writer.cut(kStart + 1min, last))
        file << framealign::text_of(must(fragments.next(Container::mp4, passage.layout, passage.samples)).appended)
             << std::flush;
    }
    const int64_t first_frame = writer.state().layout.first_frame;
    Times fragmented = read_back(path, first_frame);
    // Only in a plain file does libav obey the edit that hides sound from before the first picture.
    Times shown = fragmented;
    std::erase_if(shown, [&](const auto& each) {
      return kNoon + each.second * 1ms + kSoundPeriod <= time_of_frame(first_frame, kRate);
    });
    must(make_plain(path));
    EXPECT_THAT(read_back(path, first_frame), ::testing::ContainerEq(shown));
    return fragmented;
  }

  Times clip(Duration start) {
    CameraFileWriter writer({.camera = "cam"}, ClipBounds{kStart + start, kStart + start + 1s}, view_, gaps_);
    for (const Frame& frame : frames) add(writer, frame);
    const CameraFileWriter::Passage passage = writer.cut(kStart + 1min, true).at(0);
    const std::string path = folder_ / "clip.mp4";
    const std::unique_ptr<Movie> movie = must(Movie::create(path, Container::mp4, passage.layout, false));
    for (const Sample& sample : passage.samples) EXPECT_TRUE(movie->write(sample));
    EXPECT_TRUE(movie->finish());
    return read_back(path, passage.layout.first_frame);
  }

  // Of a camera that keeps to the beat.
  Times truth() const {
    Times times;
    for (const Frame& frame : frames)
      times[{track_of(frame), frame.header.seq}] = (frame.header.capture - kStart) / 1ms;
    return times;
  }

  std::vector<Frame> frames;

 private:
  static EntryHeader header_at(Duration at, uint64_t seq, FrameRate rate) {
    const ClusterTime time = kStart + at;
    const ClusterTime tick = kStart + at / kPeriod * kPeriod;
    return {1, seq, seq, time, time, tick, time, 0, 1, 0, 0, 0, rate, opus_format(1), EntryKind::aligned, true};
  }
  size_t track_of(const Frame& frame) const { return frame.camera == &sound_ ? 1 : 0; }
  void add(CameraFileWriter& writer, const Frame& frame) const {
    writer.add(frame, track_of(frame), frame.header.index > 0);
  }

  static constexpr uint64_t kBeat = uint64_t{20'000'000} << 32;
  TempFolder folder_;
  Camera camera_{"cam"};
  Camera sound_{"cam.audio"};
  View view_{.beats = {{kBeat, {}, {{{}, kStart, kBeat}}}}, .day = {{kStart, kNoon}}};
  GapIndex gaps_;
};

// The first that `some` has at another time than `all`.
std::string misplaced(const Times& some, const Times& all) {
  if (some.size() < 12) return "too few frames";
  for (const auto& [frame, time] : some) {
    if (time != all.at(frame))
      return fmt::format("frame {} of track {} is at {} ms, not {}", frame.second, frame.first, time, all.at(frame));
  }
  return "";
}

TEST(FileTimes, AClipThatStartsWhereNoPictureIsKeepsItsPicturesInPlace) {
  for (const int b_frames : {0, 2}) {
    for (const int64_t before : {23, 24, 26, 28}) {
      Take take(b_frames, [&](int64_t seq) { return kPeriod * (seq < before ? seq : seq + 3); }, 0s);
      for (int64_t first = before - 2; first < before + 5; ++first) {
        EXPECT_EQ(misplaced(take.clip(kPeriod * first), take.truth()), "")
            << b_frames << " B-frames, a hole at " << before << ", from " << first;
      }
    }
  }
}

TEST(FileTimes, ClipsOfAFreeRunningCameraAgreeWithItsRecordingAsItSlips) {
  for (const EntryKind kind : {EntryKind::aligned, EntryKind::unsynced}) {
    for (const Duration drift : {-20us, 20us}) {
      Take take(0, [&](int64_t seq) { return kPeriod * seq + kPeriod * 6 / 10 + drift * (seq - 30); });
      for (Frame& frame : take.frames | std::views::drop(6)) frame.header.kind = kind;
      const Times recorded = take.record(1s);
      for (Duration start = 500ms; start < 2500ms; start += 30ms)
        EXPECT_EQ(misplaced(take.clip(start), recorded), "") << drift.count() << " from " << start / 1ms;
    }
  }
}

TEST(FileTimes, ARecordingsTimesDoNotDependOnWhatItsFirstWriteHeld) {
  for (const int b_frames : {0, 2}) {
    for (const Duration pause : {0ms, 960ms}) {
      for (const Duration sound_from : {0ms, 1000ms, 1010ms}) {
        Take take(b_frames, [&](int64_t seq) { return 1s + kPeriod * seq + (seq > 0 ? pause : 0s); }, sound_from);
        for (const Duration cut : {1020ms, 1100ms, 2500ms}) {
          EXPECT_EQ(misplaced(take.record(cut), take.truth()), "")
              << b_frames << " B-frames, a pause of " << pause / 1ms << ", sound from " << sound_from / 1ms
              << ", cut at " << cut / 1ms;
        }
      }
    }
  }
}

}  // namespace
}  // namespace framealign::media
