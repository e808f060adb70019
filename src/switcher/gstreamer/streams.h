#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "switcher/gstreamer/buffers.h"
#include "switcher/gstreamer/feed.h"

namespace framealign::switcher::gstreamer {

// What a source pushes. Once begun it never pauses, whatever its camera does, since a mixer would wait for it.
class Stream {
 public:
  virtual ~Stream() = default;

  // A buffer with its running time, if one is due. `base` is the clock's time at running time zero.
  virtual std::optional<Described> next(SwitcherTime base, SwitcherTime now) = 0;
  virtual SwitcherTime next_look(SwitcherTime base, SwitcherTime now) const = 0;
  virtual void restart() = 0;  // running time has begun again
  virtual const std::string& problem() const = 0;
};

struct PictureChoices {
  FrameRate rate;
  bool keeps_last_picture = false;
  bool may_tell_of_fields = true;
};

std::unique_ptr<Stream> picture_stream(std::unique_ptr<Feed> feed, PictureChoices choices);
// Its count of channels never changes, since no muxer would follow. `choose_channels` is given the first sound's.
std::unique_ptr<Stream> sound_stream(std::unique_ptr<Feed> feed, std::function<int(int)> choose_channels);

inline constexpr auto kSoundLookInterval = 10ms;
inline constexpr Duration kWaitForSound = 100ms;  // after its time, before silence takes its place

}  // namespace framealign::switcher::gstreamer
