#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "testbed/check/audit.h"
#include "testbed/check/run_info.h"
#include "testbed/director/stage.h"

namespace framealign {

// Runs a plan on a stage: starts everything, waits for the clocks to lock, captures, fires the events, drains, and
// gives the verdict.
//
//   while (const auto next = director.advance()) run_the_processes_until(*next);
//   return director.verdict();
class Director {
 public:
  // `plan` and `stage` outlive it.
  Director(const Plan& plan, Stage& stage, std::optional<std::filesystem::path> record);
  // For one machine's share of a run. Capture starts as agreed, locked or not, and events that are past are left out.
  Director(const Plan& plan, Stage& stage, TrueTime agreed_start, std::unique_ptr<Audit> audit);

  // Does what is due. Returns when to call it again (earlier is harmless), or nothing once the run is over.
  std::optional<TrueTime> advance();
  // After the run. The error is a record folder that could not be made.
  const Result<Verdict>& verdict() const { return verdict_; }

  Audit* audit() const { return audit_.get(); }  // null until the start of capture is fixed
  TrueTime capture_start() const { return capture_start_; }
  void fail(std::string what);                      // such as a crash; the run goes on
  void abort(std::string what);                     // fails, and ends the run at the next advance()
  std::function<void(const std::string&)> narrate;  // if set, is told of each phase and event
  std::function<void(const EventInfo&)> on_event;   // and this of each event, with its one target

 private:
  enum class Act : uint8_t { opening, locking, running, closing, over };
  struct PartyState {
    bool running = false;
    bool left = false;
    int outages = 0;
    std::vector<DiskFate> disk_fates;
    std::vector<const Event*> in_force;
    std::vector<size_t> drains;  // the audit's ids
    std::optional<TrueTime> notice_ends;
  };

  void open();
  bool locked() const;
  bool time_to_capture() const;
  void begin_capture();
  void schedule_disk_copies();
  void run_cues();
  void fire(const PlannedEvent& planned);
  void fire_at(std::optional<uint32_t> index, const PlannedEvent& planned);
  std::optional<uint32_t> resolve(const Target& target) const;
  void begin_outage(Party party, const PlannedEvent& planned);
  void begin_condition(Party party, const PlannedEvent& planned);
  void begin_drain(Party party, size_t id);
  void give_notice(const PlannedEvent& planned);
  void note_early_stop(Party party, TrueTime kill_time);
  void watch_drains();
  void start(Party party);
  void update_conditions(Party party);
  void begin_closing();
  void finish();
  void tell(const std::string& text) const;

  const Plan& plan_;
  Stage& stage_;
  std::optional<std::filesystem::path> record_;
  std::optional<TrueTime> agreed_start_;
  std::unique_ptr<Audit> given_audit_;
  Act act_ = Act::opening;
  TrueTime act_began_{};
  TrueTime capture_start_{};
  TrueTime next_check_{};
  std::unique_ptr<Audit> audit_;
  std::multimap<TrueTime, std::function<void()>> cues_;
  std::map<Party, PartyState> parties_;
  std::vector<std::string> early_failures_;
  Result<Verdict> verdict_;
};

}  // namespace framealign
