#include "media/timing/sound_drift.h"

#include <gtest/gtest.h>

#include <functional>

namespace framealign::media {
namespace {

using Lateness = std::function<double(double stamp)>;  // from an encoder to the muxer; all in seconds

struct Muxed {
  bool is_picture = false;
  double stamp = 0;
  MachineTime arrival;
  bool operator==(const Muxed&) const = default;
};

// Plays half a minute through a muxer that keeps its packets in order of their stamps.
std::vector<Muxed> mux(const Lateness& sound_lateness, const Lateness& picture_lateness) {
  std::vector<Muxed> stream;
  double sound = 0;
  double picture = 0.001;
  while (sound < 30) {
    const MachineTime now(1h +
                          from_seconds(std::max(sound + sound_lateness(sound), picture + picture_lateness(picture))));
    stream.push_back({picture < sound, std::min(picture, sound), now});
    picture < sound ? picture += 1.0 / 60 : sound += 1024.0 / 48000;
  }
  return stream;
}

bool falls_behind(const std::vector<Muxed>& stream) {
  SoundDrift drift;
  for (const auto& [is_picture, stamp, now] : stream) {
    const TimelineTime pts(from_seconds(stamp));
    if (is_picture) {
      drift.note_picture(pts, now);
    } else {
      const Packet frame{.timing = {.pts = pts}, .arrival = {now}, .stated_rate = FrameRate{48000, 1024}};
      drift.add(frame, MachineTime(1h + from_seconds(stamp)), {}, false);
    }
  }
  return drift.has_fallen_behind();
}

bool falls_behind(const Lateness& sound_lateness, const Lateness& picture_lateness) {
  return falls_behind(mux(sound_lateness, picture_lateness));
}

double steady(double /*stamp*/) { return 0.04; }
double rising(double stamp) { return 0.04 + stamp * 0.002; }

TEST(SoundDrift, SoundThatFallsBehindIsFoundBesideAPicture) {
  EXPECT_TRUE(falls_behind(rising, steady));
  EXPECT_FALSE(falls_behind(steady, steady));
}

TEST(SoundDrift, SoundThatWaitsForEverSlowerPicturesIsNotBlamed) { EXPECT_FALSE(falls_behind(steady, rising)); }

// Sound that is read apart from its picture seems to come by itself.
TEST(SoundDrift, NorIsItForGoodAfterABusySpell) {
  std::vector<Muxed> stream = mux(steady, [](double stamp) { return stamp < 5 ? 0.05 : 0.09; });
  ASSERT_FALSE(falls_behind(stream));
  MachineTime last{};
  for (Muxed& packet : stream) {
    const bool is_busy = packet.stamp > 10 && packet.stamp < 12;
    last = packet.arrival = std::max(packet.arrival, last + (is_busy ? 3ms : 0ms));
  }
  EXPECT_FALSE(falls_behind(stream));
}

TEST(SoundDrift, AStillPictureDoesNotClearSoundThatHasFallenBehind) {
  std::vector<Muxed> stream = mux(rising, steady);
  std::erase_if(stream, [](const Muxed& packet) { return packet.is_picture && packet.stamp > 25; });
  EXPECT_TRUE(falls_behind(stream));
}

// The drifting sound ends 60 ms wrong.
TEST(Twins, SoundThatDriftsAndSoundThatKeepsTimeBehindASlowerPicture) {
  const Lateness slow = [](double /*stamp*/) { return 0.14; };
  EXPECT_TRUE(mux(rising, slow) == mux(steady, slow));
}

TEST(SoundDrift, SmallFramesThatWaitForTheNextAreNoDrift) {
  const auto falls_behind_alone = [](size_t first_bytes, double drift_share) {
    SoundDrift drift;
    for (int number = 0; number < 500; ++number) {
      const size_t bytes = number < 100 ? first_bytes : 160;
      const MachineTime capture(1h + number * 20ms);
      const Duration age = (bytes == 160 ? 50ms : 30ms) + from_seconds(number * 0.02 * drift_share);
      drift.add({.payload = Bytes::adopt(std::vector<std::byte>(bytes)),
                 .arrival = {capture + age},
                 .stated_rate = FrameRate{50, 1}},
                capture, {}, true);
    }
    return drift.has_fallen_behind();
  };
  EXPECT_FALSE(falls_behind_alone(300, 0));
  EXPECT_TRUE(falls_behind_alone(300, 0.002));
  EXPECT_TRUE(falls_behind_alone(160, 0.002));
}

}  // namespace
}  // namespace framealign::media
