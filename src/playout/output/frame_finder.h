#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/wire/store_messages.h"
#include "cluster/links/node_link.h"
#include "playout/output/group.h"

namespace framealign {

// Fetches single frames by number, by asking every store.
class FrameFinder {
 public:
  using Done = std::function<void(Result<Frame>)>;

  static constexpr std::string_view kTooFewAnswered = "nodes that may hold that frame did not answer";

  // `camera` is null if the output has never had it.
  void find(const Camera* camera, RunId run, uint64_t seq, Done done);
  bool busy() const { return !searches_.empty(); }
  // Sends the open questions to stores that have not had them, and ends searches that cannot succeed.
  void maintain(const std::vector<NodeLink*>& stores, MachineTime now);
  Result<> on_found(const Found& found, Bytes& payload);

 private:
  struct Question {
    Address store;
    uint32_t connection = 0;
    uint64_t ticket = 0;
  };
  struct Search {
    const Camera* camera = nullptr;
    Lookup request;
    Done done;
    std::optional<MachineTime> started;
    std::vector<Question> asked;
    std::vector<Address> refused_by;
  };

  void finish(size_t place, Result<Frame> result);

  std::deque<Search> searches_;
  uint64_t last_ticket_ = 0;
};

}  // namespace framealign
