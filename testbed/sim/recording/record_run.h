#pragma once

#include <optional>

#include "testbed/sim/recording/fiber.h"
#include "testbed/sim/recording/record_disk.h"
#include "testbed/world/computer.h"

namespace framealign::sim {

// One process of `record`: all of the shipped command's logic, on a simulated host and disk. Destroying it kills it.
class RecordRun {
 public:
  using Words = std::vector<std::string>;  // as a gateway gives them

  RecordRun(Computer& computer, RecordDisk& disk, std::vector<Address> nodes, Words words, bool is_supervised);
  RecordRun(const RecordRun&) = delete;
  RecordRun& operator=(const RecordRun&) = delete;
  ~RecordRun() { process_.kill(); }

  void tell(Words words) { new_words_ = std::move(words); }
  void ask_to_stop();  // SIGTERM
  void kill();

  Process& process() const { return process_; }
  bool has_begun() const { return has_begun_; }
  bool has_ended() const { return !process_.alive(); }
  const std::optional<Result<>>& outcome() const { return outcome_; }  // empty if it was killed

 private:
  class Loop;

  void run(const Words& words);
  void wait(const std::function<bool()>& done, MachineTime deadline);
  void wake();

  Process& process_;
  RecordDisk& disk_;
  std::vector<Address> nodes_;
  bool is_supervised_;
  std::optional<Words> new_words_;
  Loop* loop_ = nullptr;  // while it catches signals
  bool has_begun_ = false;
  std::optional<Result<>> outcome_;
  const std::function<bool()>* done_ = nullptr;
  MachineTime deadline_ = MachineTime::min();
  std::unique_ptr<Timer> timer_;
  std::optional<Fiber> fiber_;
};

}  // namespace framealign::sim
