#pragma once

#include "testbed/sim/recording/record_disk.h"
#include "testbed/world/world.h"

namespace framealign::sim {

// What runs on a scenario's `recording:N`. It outlives each process, as its disk does.
class RecordingMachine {
 public:
  RecordingMachine(Computer& computer, std::vector<Address> nodes)
      : computer_(computer),
        nodes_(std::move(nodes)),
        disk_(computer.world().stream_for("folders of " + computer.name())) {}
  RecordingMachine(const RecordingMachine&) = delete;
  RecordingMachine& operator=(const RecordingMachine&) = delete;
  virtual ~RecordingMachine() = default;

  virtual void start() = 0;
  // These two befall all its processes.
  virtual void kill() = 0;
  virtual void set_paused(bool paused) = 0;

  virtual void stop() = 0;  // as SIGTERM does
  virtual bool has_ended() const = 0;

  RecordDisk& disk() { return disk_; }

 protected:
  static void set_paused(Process& process, bool paused) { paused ? process.pause() : process.resume(); }

  Computer& computer_;
  std::vector<Address> nodes_;
  RecordDisk disk_;
};

}  // namespace framealign::sim
