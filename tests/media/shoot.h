#pragma once

#include "made_streams.h"
#include "media/common/sound_syntax.h"
#include "media/out/record/camera_file_writer.h"

namespace framealign::media::shooting {

inline constexpr ClusterTime kStart(1000s);
inline constexpr WallTime kNoon(500'004h);  // in UTC
inline constexpr Duration kSoundPeriod = 20ms;

class InZone {
 public:
  explicit InZone(const char* zone) {
    setenv("TZ", zone, 1);
    tzset();
  }
  InZone(const InZone&) = delete;
  InZone& operator=(const InZone&) = delete;
  ~InZone() {
    unsetenv("TZ");
    tzset();
  }
};

// A camera with a keyframe every two seconds, and sound. Times count from kStart.
struct Shoot {
  explicit Shoot(std::optional<CameraFileWriter::Bounds> its_bounds = {}, FrameRate its_rate = {25, 1})
      : bounds(its_bounds), rate(its_rate) {}

  void add_picture(Duration at, std::optional<ClusterTime> tick = {}) {  // by default, each is on a tick
    static const Bytes bytes = Bytes::adopt(made::video(Codec::h264, 1, "bframes=0").at(0).bytes);
    const auto gop = static_cast<uint64_t>(2s / rate.period());
    EntryHeader header = header_at(at, pictures++, static_cast<uint32_t>(Codec::h264), rate);
    header.key = header.index % gop == 0;
    header.tick = tick.value_or(header.tick);
    writer->add({&camera, header, bytes}, 0, header.index > 0);
  }
  void add_sound(Duration at) {
    const EntryHeader header = header_at(at, sounds++, opus_format(channels), {50, 1});
    writer->add({&sound, header, Bytes::copy_of(bytes_of("\xf8\xff\xfe"))}, 1, header.index > 0);
  }
  EntryHeader header_at(Duration at, uint64_t index, uint32_t format, FrameRate its_rate) const {
    const ClusterTime time = kStart + at;
    return {run, index, index, time, time, time, time, 0, era, 0, 0, 0, its_rate, format, kind, true};
  }

  // In the order of capture, with a cut every half second.
  void play(Duration from, Duration until, Duration sound_from = Duration::max()) {
    Duration picture = from;
    for (Duration now = from; now < until; now += kSoundPeriod) {
      for (; picture <= now; picture += rate.period()) add_picture(picture);
      if (now >= sound_from) add_sound(now);
      if (now % 500ms == 0ns) cut(now);
    }
  }
  void restart_encoder() {
    ++run;
    pictures = sounds = 0;
  }
  void cut(Duration now, bool last = false) {
    for (CameraFileWriter::Passage& passage : writer->cut(kStart + now, last)) {
      files.resize(passage.part);
      files.back().layout = passage.layout;
      std::ranges::move(passage.samples, std::back_inserter(files.back().samples));
    }
  }
  std::vector<size_t> counts(size_t track) const {
    std::vector<size_t> all;
    all.reserve(files.size());
    for (const auto& file : files) all.push_back(std::ranges::count(file.samples, track, &Sample::track));
    return all;
  }

  InZone zone{"UTC"};
  std::optional<CameraFileWriter::Bounds> bounds;
  FrameRate rate;
  Camera camera{"cam"};
  Camera sound{"cam.audio"};
  View view{.day = {{kStart, kNoon}}};
  EraMap eras;
  GapIndex gaps;
  std::optional<CameraFileWriter> writer{std::in_place, CameraFileWriter::State{.camera = "cam"}, bounds,
                                         Calendar(view, &eras), gaps};
  std::vector<CameraFileWriter::Passage> files;
  RunId run = 1;
  uint32_t era = 1;
  EntryKind kind = EntryKind::aligned;
  uint64_t pictures = 0;
  uint64_t sounds = 0;
  int channels = 1;
};

}  // namespace framealign::media::shooting
