#pragma once

#include "apps/multiview/reel_filler.h"
#include "apps/multiview/shelf.h"
#include "playout/tape/tape_loader.h"

namespace framealign::multiview {

// Fills the shelf's replay reels from a few ledger readers that stay connected. Reels that are at one moment, as a
// page's are, share each question to the nodes, and those that have no picture yet go first.
class ReplayPuller {
 public:
  // It takes the reels that full-rate tiles opened, or else the others.
  static Result<std::unique_ptr<ReplayPuller>> start(Host& host, const LedgerOptions& options, Shelf& shelf,
                                                     bool in_full);

 private:
  struct Line {
    std::unique_ptr<LedgerReader> reader;
    std::unique_ptr<TapeLoader> loader;
    bool is_urgent = false;  // its last load was for first pictures
  };
  struct Replay {
    ReelFiller filler;
    const Line* line = nullptr;  // that is loading for it
    ClusterTime asked_through{};
    MachineTime asked_at;
  };

  ReplayPuller(Host& host, Shelf& shelf, bool in_full);
  bool has_news();
  void follow_shelf();
  std::map<std::pair<bool, ClusterTime>, std::vector<Replay*>> find_hungry();

  Host& host_;
  Shelf& shelf_;
  bool in_full_;
  uint64_t demands_seen_ = 0;
  bool has_loaded_ = false;  // since the last look
  std::unique_ptr<Timer> timer_;
  std::list<Line> lines_;
  std::map<std::shared_ptr<Reel>, Replay> replays_;
};

}  // namespace framealign::multiview
