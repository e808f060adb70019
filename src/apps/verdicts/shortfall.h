#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "time/clock/era_map.h"

namespace framealign {

// Frames, by camera.
class Tally {
 public:
  void add(const std::string& camera, uint64_t frames) {
    if (frames > 0) by_camera_[camera] += frames;
  }
  void add_about(const std::string& camera, uint64_t frames) {
    add(camera, frames);
    is_rough_ = true;
  }
  bool empty() const { return by_camera_.empty(); }
  std::string text() const;

 private:
  std::map<std::string, uint64_t> by_camera_;
  bool is_rough_ = false;
};

// What one recording's files lack.
struct HoldShortfall {
  Tally lacked;  // and may yet get
  Tally in_chunks;
  std::map<Loss, Tally> lost;
  Tally given_up;                   // with their machines
  std::set<std::string> uncounted;  // the cameras of lost runs that nobody lists any more
  std::set<std::string> forbidden;  // cameras that it asks for by name, and that its key does not cover
  bool awaits_a_source = false;

  bool has_losses() const { return !lost.empty() || !uncounted.empty() || !forbidden.empty(); }
};

struct ShortfallFacts {
  const Catalog& catalog;
  const EraMap& eras;
  std::function<bool(SourceId)> is_given_up;
  bool nodes_keep_more = false;  // some node has frames that the hold lacks
};

HoldShortfall shortfall_of(const Hold& hold, const ShortfallFacts& facts);
// The cameras with frames that it asks for, and that its key does not cover.
std::set<std::string> forbidden_to(const Hold& hold, const Catalog& catalog, const EraMap& eras);

}  // namespace framealign
