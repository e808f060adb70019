#pragma once

#include <functional>
#include <map>
#include <string>

#include "agent/uplink/camera_name_lease.h"
#include "agent/uplink/drafts.h"
#include "agent/uplink/outbox.h"

namespace framealign {

// One log: a camera's own, or one of its off-air ones.
struct CameraUplink {
  std::string name;
  CameraLog::Observer* observer = nullptr;  // null once the log is closed
  CameraNameLease lease;
  Outbox outbox;
  Drafts drafts;
  RangeSet dropped;
  bool must_tell_state = false;
  std::map<RunId, bool> reserved_on_air;  // for each reserved run, once that is decided
  bool opened_here = false;               // otherwise it is off air, or only in the spool

  // All of a reserved run goes to one log, whether its take or the spool has it.
  bool goes_on_air(RunId run) {
    const bool has_tenure = lease.has_tenure_of(run);
    return reserved_on_air.try_emplace(run, has_tenure).first->second && has_tenure;
  }
};

using CameraUplinks = std::map<uint32_t, CameraUplink>;  // by slot
using OpenLog = std::function<CameraUplink&(const std::string& name)>;

inline CameraUplink& log_for(CameraUplink& camera, BegunRun run, const OpenLog& open_log) {
  if (run.on_air) return camera;
  CameraUplink& log = open_log(log_name(camera.name, run.id, false));
  log.lease.inherit(run.id);
  return log;
}

}  // namespace framealign
