#pragma once

#include "platform/io/real_host.h"

namespace framealign::media {

// A host for a command that blocks. The simulator has one too.
class CommandLoop {
 public:
  static Result<std::unique_ptr<CommandLoop>> open(const HostOptions& options);  // the real one

  virtual ~CommandLoop() = default;
  virtual Host& host() = 0;
  virtual void run_until(const std::function<bool()>& done, MachineTime deadline) = 0;  // as RealHost's
  virtual int signals_caught() const = 0;                                               // SIGINT and SIGTERM
};

}  // namespace framealign::media
