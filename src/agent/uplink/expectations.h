#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/capture/camera_log.h"
#include "base/wire/manifest.h"

namespace framealign {

// The frames that an agent's encoders and pipes may still bring, from further back than its watermark allows for.
class Expectations {
 public:
  void follow(const FramesExpected& all);
  void leave_pipes_open(const std::vector<std::string>& cameras, MachineTime now);
  void pass_on(MachineTime now);  // to the next agent, if one comes

  // Each is dated once, so that the manifest does not change with the clock.
  void date(const std::function<ClusterTime(MachineTime)>& time_of);
  std::vector<ExpectedFrames> list() const;
  ClusterTime earliest_of(const std::string& camera) const;        // the greatest time if none is expected
  const std::set<std::string>& stills() const { return stills_; }  // cameras whose encoders hold nothing

 private:
  struct Expectation {
    ExpectFrames told;
    std::optional<MachineTime> lapses;  // then no encoder can take it back
    std::optional<ExpectedFrames> dated;
  };

  std::map<std::string, Expectation> by_camera_;
  std::set<std::string> stills_;
};

}  // namespace framealign
