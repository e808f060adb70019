#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "media/common/endpoint.h"
#include "media/out/ts/ts_muxer.h"
#include "platform/io/real_host.h"

namespace framealign::media {

// Writes a multi-program MPEG-TS from a thread of its own, so that a slow reader never makes the output miss a group.
// A reader that is new, or too far behind, takes up each program at its next keyframe.
class Outlet {
 public:
  Outlet(const Endpoint& to, Logger logger);
  ~Outlet();

  void push(TsBatch batch);
  void hang_up();  // on the present reader, at the next push
  bool has_reader() const;
  // Says that nothing more will be pushed. True once the reader has had all of it, or has gone.
  bool finish();
  // Set once it has stopped for good; a success means that a pipe's reader left.
  std::optional<Result<>> outcome() const;

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;  // shared with the thread, which a blocked pipe can hold past our end
  std::thread thread_;
};

}  // namespace framealign::media
