#pragma once

#include "base/core/lifetime.h"
#include "playout/ledger/ledger_reader.h"
#include "playout/tape/tape.h"

namespace framealign {

// Fills tapes from the ledger, one span at a time. Somebody is waiting for them, so it waits only for frames that may
// still be in an encoder. Any others that are not held are holes.
class TapeLoader {
 public:
  using Tapes = std::vector<std::shared_ptr<Tape>>;

  TapeLoader(LedgerReader& reader, std::function<void()> on_loaded)
      : reader_(reader), on_loaded_(std::move(on_loaded)) {}

  void load(Tapes tapes, ClusterTime from, ClusterTime to);  // in place of any span that it is loading
  void follow();                                             // after each change of the reader
  bool is_idle() const { return !job_; }

 private:
  struct Job {
    Tapes tapes;
    ClusterTime from{};
    ClusterTime to{};
    ClusterTime listed_at = ClusterTime::max();
    bool has_asked = false;
    size_t open_fetches = 0;
    Lifetime lifetime;
  };
  // One tape's share of a job.
  struct Plan {
    std::shared_ptr<Tape> tape;
    ClusterTime through{};
    std::vector<Tape::Hole> holes;
    RangeSet lacking;
  };

  Plan plan_for(const std::shared_ptr<Tape>& tape, ClusterTime now) const;
  void fetch(const std::shared_ptr<Plan>& plan, Range entries);
  void finish(const Plan& plan);

  LedgerReader& reader_;
  std::function<void()> on_loaded_;  // after each tape; it must not call the loader
  std::unique_ptr<Job> job_;
};

}  // namespace framealign
