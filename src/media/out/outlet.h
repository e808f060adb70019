#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "media/common/endpoint.h"
#include "media/out/muxer.h"
#include "platform/io/real_host.h"

namespace framealign::media {

inline constexpr AVRational kTsTick{1, 90000};
inline constexpr Duration kDecoderLead = 50ms;  // of each DTS over the PCR: B-frames make the stream this uneven
inline constexpr size_t kMaxPrograms = 96;      // libavformat writes the table of services as a single section

struct Program {
  std::string name;
  TrackFormat picture;
  std::optional<TrackFormat> sound;
};

// Writes a multi-program MPEG-TS from a thread of its own, so that a slow reader never makes the output miss a group.
// A reader that is new, or too far behind, takes up each program at its next keyframe.
class Outlet {
 public:
  using Programs = std::shared_ptr<const std::vector<Program>>;
  struct Batch {
    Programs programs;
    std::vector<std::pair<size_t, Sample>> samples;  // by program
  };

  Outlet(const Endpoint& to, Logger logger);
  ~Outlet();

  void push(Batch batch);
  // Set once it has stopped for good; a success means that a pipe's reader left.
  std::optional<Result<>> outcome() const;

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;  // shared with the thread, which a blocked pipe can hold past our end
  std::thread thread_;
};

}  // namespace framealign::media
