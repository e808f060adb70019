#pragma once

#include <vector>

#include "base/wire/view.h"
#include "playout/barrier/camera_fetcher.h"

namespace framealign {

// Finds out which of a camera's stores have told a complete output all that they had when the poll began.
class StorePoll {
 public:
  struct Answers {
    size_t given = 0;
    size_t missing = 0;
    size_t catching_up = 0;  // of those given: their lack of a frame says nothing
    Duration missing_for{};  // the least time that a store has failed to answer
    Duration absent_for{};   // the same, but a store that connects and fails again does not start afresh
    Duration settled_for{};  // since the stores came back
    Duration shortest_uptime = Duration::max();  // of the stores that have answered
    Duration longest_uptime{};
    ClusterTime horizon{};
    ClusterTime at_risk{};

    bool absent_were_waited_for(Duration age, Duration patience) const;  // for frames that old
  };

  void restart() { questions_.clear(); }
  // With `view`, it leaves out absent members that this output has never reached.
  Answers collect(const CameraFetcher& supply, MachineTime now, const View* view);

 private:
  struct Question {
    const ReaderLink* store = nullptr;
    uint32_t connection = 0;
    uint64_t advance = 0;  // once this is answered, the store has told all that it had when we got stuck
    std::optional<MachineTime> open_since;  // through any number of connections
  };

  std::vector<Question> questions_;
};

}  // namespace framealign
