#pragma once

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
  virtual const std::string& problem() const = 0;
};

std::unique_ptr<Stream> picture_stream(std::unique_ptr<Feed> feed, FrameRate rate, bool keeps_last_picture);
std::unique_ptr<Stream> sound_stream(std::unique_ptr<Feed> feed);

}  // namespace framealign::switcher::gstreamer
