#include "media/timing/sound_drift.h"

#include <gtest/gtest.h>

#include <functional>

namespace framealign::media {
namespace {

using Lateness = std::function<double(double stamp)>;  // from an encoder to the muxer; all in seconds

// Plays half a minute through a muxer that keeps its packets in order of their stamps.
bool falls_behind(const Lateness& sound_lateness, const Lateness& picture_lateness) {
  SoundDrift drift;
  double sound = 0;
  double picture = 0.001;
  while (sound < 30) {
    const MachineTime now(1h +
                          from_seconds(std::max(sound + sound_lateness(sound), picture + picture_lateness(picture))));
    if (picture < sound) {
      drift.note_picture(TimelineTime(from_seconds(picture)), now);
      picture += 1.0 / 60;
    } else {
      const Packet frame{.timing = {.pts = TimelineTime(from_seconds(sound))},
                         .arrival = {now},
                         .stated_rate = FrameRate{48000, 1024}};
      drift.add(frame, MachineTime(1h + from_seconds(sound)), {}, false);
      sound += 1024.0 / 48000;
    }
  }
  return drift.has_fallen_behind();
}

double steady(double /*stamp*/) { return 0.04; }
double rising(double stamp) { return 0.04 + stamp * 0.002; }

TEST(SoundDrift, SoundThatFallsBehindIsFoundBesideAPicture) {
  EXPECT_TRUE(falls_behind(rising, steady));
  EXPECT_FALSE(falls_behind(steady, steady));
}

TEST(SoundDrift, SoundThatWaitsForEverSlowerPicturesIsNotBlamed) { EXPECT_FALSE(falls_behind(steady, rising)); }

}  // namespace
}  // namespace framealign::media
