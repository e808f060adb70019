#pragma once

#include <map>
#include <string>

#include "base/wire/catalog.h"
#include "base/wire/show_messages.h"
#include "base/wire/store_messages.h"

namespace framealign {

// The open sources that have fallen silent, each until it is closed or its watermark covers that silence.
// Live outputs do not follow the catalog, so stores tell them what this means for each camera.
class SilentSources {
 public:
  explicit SilentSources(const Catalog& catalog) : catalog_(catalog) {}

  // Call it a few times a second. Returns whether unlisted_runs() may have changed.
  bool review(MachineTime now, ClusterTime present);
  // `is_idle`: no agent has the camera's name, so any source may have begun it.
  UnlistedRuns unlisted_runs(const std::string& camera, RunId newest_run, bool is_idle) const;
  const Catalog& catalog() const { return catalog_; }

 private:
  struct Silence {
    MachineTime since;
    ClusterTime listed_through{};
    ClusterTime lasted_until{};
  };

  const Catalog& catalog_;
  std::map<SourceId, Silence> silences_;
  ClusterTime any_from_ = ClusterTime::max();  // of the sources whose clocks can still align a frame
};

void add_machines(CameraList& list, const Catalog& catalog, MachineTime now);

}  // namespace framealign
