#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/wire/entry.h"
#include "media/common/codec.h"
#include "switcher/lockstep/sound_pacer.h"

struct SwrContext;

namespace framealign::switcher {

// Each block starts where the last one ended, or else over 100 ms later.
struct Sound {
  SwitcherTime time{};
  int channels = 2;            // 1, 2, 6 or 8, in the order of a WAV file
  std::vector<float> samples;  // interleaved, at kSampleRate

  Samples length() const { return Samples(std::ssize(samples) / channels); }
  void skip(Samples count) {
    samples.erase(samples.begin(), samples.begin() + std::min(count, length()).count() * channels);
  }
};

// Decodes a track of sound, and resamples it to the switcher's clock.
class SoundDecoder {
 public:
  Result<Sound> decode(const Entry& frame, SwitcherTime wanted);  // it may have no samples

 private:
  struct FreeResampler {
    void operator()(SwrContext* resampler) const;
  };

  Result<> open(const Entry& frame);
  Result<> resample(const AVFrame& decoded, double stretch, Sound& sound);

  std::optional<media::TrackFormat> format_;
  media::Owned<AVCodecContext> context_;
  std::unique_ptr<SwrContext, FreeResampler> resampler_;
  SoundPacer pacer_;
};

}  // namespace framealign::switcher
