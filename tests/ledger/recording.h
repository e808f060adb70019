#pragma once

#include "ledger/reading.h"
#include "playout/copier/copier.h"
#include "playout/copier/memory_folder.h"

namespace framealign::rig {

// A copier of one camera from the present on, into memory.
class Recording {
 public:
  Recording(Rig& rig, const std::string& camera)
      : reading(rig, "recorder of " + camera),
        copier(reading.computer.start_process(), *reading.reader, nullptr, folder, folder, options_for(camera)),
        world_(rig.world) {}

  void run_for(Duration span) {
    for (; span > 0ns; span -= 1s) {
      world_.run_for(1s);
      invariant(copier.checkpoint(false).has_value());
    }
  }

  size_t frames_of(const std::string& camera) const {
    if (!folder.files().contains(camera)) return 0;
    return static_cast<size_t>(std::ranges::count_if(folder.files().at(camera), [](const MemoryFolder::Frame& frame) {
      return frame.handed.entry.header.kind != EntryKind::end;
    }));
  }

  Reading reading;
  MemoryFolder folder;
  Copier copier;

 private:
  CopierOptions options_for(const std::string& camera) const {
    const ClusterTime now = reading.now();
    return {.terms = {{camera, now, ClusterTime::max(), occasion_at(reading.reader->view(), now)}}};
  }

  sim::World& world_;
};

}  // namespace framealign::rig
