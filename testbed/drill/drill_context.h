#pragma once

#include <memory>

#include "testbed/drill/console.h"
#include "testbed/drill/real_stage.h"

namespace framealign::drill {

// What a whole drill and one machine's share of a drill both need, and the loop that runs either.
class DrillContext {
 public:
  static Result<std::unique_ptr<DrillContext>> open(const Plan& plan, std::unique_ptr<Workspace> workspace);
  DrillContext(const Plan& plan, std::unique_ptr<Workspace> workspace, std::unique_ptr<SharedMemory> board,
               std::unique_ptr<RealHost> host);

  Board& board() { return board_->as_array<Board>().front(); }
  Console& console() { return console_; }
  // Runs the loop. Returns false once Ctrl-C or the like has come.
  bool wait(Duration span);

  Result<PacketSwitch*> build_switch();
  Result<> build_stage(StageOptions options, bool verbose);
  Stage& stage() { return *stage_; }
  // Runs the director to its end, then stops every process. Returns false if it was interrupted.
  bool perform(Director& director);

 private:
  std::string stamped(std::string_view text);

  const Plan& plan_;
  Console console_;
  std::unique_ptr<Workspace> workspace_;
  std::unique_ptr<SharedMemory> board_;
  std::unique_ptr<RealHost> host_;
  std::unique_ptr<WatchHandle> signals_;
  bool interrupted_ = false;
  const Director* director_ = nullptr;
  std::unique_ptr<PacketSwitch> switch_;
  std::unique_ptr<RealStage> stage_;
};

}  // namespace framealign::drill
