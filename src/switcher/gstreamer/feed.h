#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "switcher/gstreamer/elements.h"
#include "switcher/receiver/receiver.h"

namespace framealign::switcher::gstreamer {

// One source's part in the receiver that all the sources of its pipeline share. Each source has a thread of its own,
// so whichever comes to a tick first takes that tick's pictures for all of them.
class Feed {
 public:
  enum class Kind : uint8_t { pictures, sound };

  static Result<std::unique_ptr<Feed>> open(GstElement* source, const Connection& connection, const std::string& track,
                                            Kind kind);
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  ~Feed();

  Sight sight_at(SwitcherTime tick, Duration period);
  std::optional<Sound> take_sound();
  bool had_pictures_by(SwitcherTime time) const;  // any source of the pipeline

 private:
  struct Shared;

  Feed(std::shared_ptr<Shared> shared, const std::string& track, Kind kind);
  void keep(const Sound& sound);

  std::shared_ptr<Shared> shared_;
  Kind kind_;
  std::deque<std::pair<SwitcherTime, Sight>> sights_;  // guarded by the shared mutex
  std::mutex sounds_mutex_;
  std::deque<Sound> sounds_;
  Receiver::Tap tap_;
};

// A source that is further behind than this skips to the present.
inline constexpr Duration kLongestBacklog = 2 * kLongestDecoding;

}  // namespace framealign::switcher::gstreamer
