#pragma once

#include <memory>
#include <optional>

#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"
#include "testbed/check/plain_rule.h"
#include "testbed/scenario/plan.h"

namespace framealign::sim {

// What a recording has on its disk, and what the simulator knows of it. It outlives each recorder.
struct RecordingState {
  MemoryFolder folder;
  HoldId hold = 0;
  std::optional<ClusterTime> since;
  std::optional<ClusterTime> until;
  Occasion start;
  uint32_t era_of_end = 0;

  checking::Span period{checking::kNever, checking::kNever};  // in true time, and certainly within those two
  TrueTime held_since = checking::kNever;                     // the nodes have known of it
  bool is_whole = false;  // its recorder said so as it ended, so it is never run again

  std::vector<PlainRule::Kept> frames();
};

// One run of `record`: the shipped copier, reader and hold, which write to a folder in memory.
class Recorder {
 public:
  struct Options {
    std::vector<Address> nodes;
    TrueClock true_now;
    TrueTime capture_start{};
    std::function<void(std::string)> fail;
  };

  // All references outlive it.
  Recorder(Host& host, const Plan& plan, const RecordingPlan& planned, RecordingState& state, Options options);

  void stop() { is_told_to_stop_ = true; }  // as Ctrl-C does
  bool has_ended() const { return !reader_; }
  uint64_t entries_fetched() const { return copier_ ? copier_->entries_fetched() : 0; }

 private:
  void tick();
  void begin();
  void set_the_end();
  void checkpoint(bool last);

  Host& host_;
  const Plan& plan_;
  const RecordingPlan& planned_;
  RecordingState& state_;
  Options options_;
  std::unique_ptr<LedgerReader> reader_;
  std::optional<HoldKeeper> keeper_;
  std::optional<Copier> copier_;
  TrueTime picked_start_ = checking::kNever;
  bool is_told_to_stop_ = false;
  std::optional<Copier::Outlook> last_word_;
  MachineTime next_checkpoint_{};
  Ticker ticker_;
};

}  // namespace framealign::sim
