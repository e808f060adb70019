#pragma once

#include <unordered_map>

#include "base/core/camera_choice.h"
#include "base/wire/hold.h"

// What a hold is owed. Nodes keep, repair copies and `finish` awaits by these same rules.
namespace framealign {

// The cameras that a hold covers. It remembers its answers, since a hold may have thousands of patterns.
class HeldCameras {
 public:
  HeldCameras() = default;
  explicit HeldCameras(const Hold& hold) : key_cameras_(hold.key_cameras), choice_(hold.cameras) {}

  bool includes(const std::string& camera);
  void forget_answers() { answers_ = {}; }

 private:
  std::vector<std::string> key_cameras_;
  CameraChoice choice_;
  std::unordered_map<std::string, bool> answers_;
};

bool has_same_cameras(const Hold& one, const Hold& other);
RangeSet set_of(const std::vector<Range>& ranges);

// Those of `entries` that the hold's recorder has no copy of, and could use. That includes the ones that it has called
// lost or expired, which are owed again as soon as a node has them. `progress` is null if it has kept nothing.
RangeSet owed(const HeldCamera* progress, RangeSet entries);
// Those that a program would ask for again if it resumed from an older cursor.
RangeSet owed_on_resuming(const HeldCamera* progress, const RangeSet& entries);

}  // namespace framealign
