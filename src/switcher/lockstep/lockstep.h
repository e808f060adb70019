#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "media/common/rough_mark.h"
#include "playout/output/group.h"
#include "switcher/lockstep/absence.h"
#include "switcher/lockstep/allowance.h"
#include "switcher/lockstep/group_picker.h"
#include "switcher/lockstep/lane.h"

namespace framealign::switcher {

enum class Presence : uint8_t {
  starting,  // it is too soon to miss the first picture
  live,      // its picture moves, or did a moment ago
  absent,
  sound,  // the track has no pictures
};

// What a camera shows at one tick.
struct Sight {
  Presence presence = Presence::starting;
  Picture picture;        // the last one, however old
  std::string reason;     // why there is no new one; empty while it is live
  uint32_t rough_ms = 0;  // the picture's bound, unless it is aligned
  Duration period{};      // of the camera
};

// What the output knows that its groups do not say.
struct Surroundings {
  std::string problem;                           // why no node can be used
  std::optional<std::set<std::string>> cameras;  // that the cluster has, once it has said so
  std::map<std::string, std::string> refusals;   // why these were not subscribed to
};

// Takes one live output's groups through the cameras' decoders, and shows the same instant of every camera at each of
// a switcher's ticks. It has no decoder, thread or clock of its own.
class Lockstep {
 public:
  Lane& add(const std::string& camera);  // for its decoder, until remove()
  void remove(const std::string& camera) { cameras_.erase(camera); }
  void finish_job(Lane& lane, Result<Picture> picture, SwitcherTime now);

  void accept(const Group& group, SwitcherTime due, SwitcherTime now);  // from an output with `decode_order`
  void restart();                                                       // the next group is another output's
  void set_surroundings(Surroundings surroundings) { surroundings_ = std::move(surroundings); }
  const Surroundings& surroundings() const { return surroundings_; }

  void tick(SwitcherTime time, Duration period);
  const Sight& sight_of(const std::string& camera) const { return cameras_.at(camera).sight; }
  SwitcherTime time_of_sound(const Job& job) const;  // at which the pictures that were captured with it appear

 private:
  struct Watched {
    Lane lane;
    Absence absence;
    media::RoughMark rough;
    Sight sight;
    std::optional<SwitcherTime> missed_from;  // unless a new picture is shown first
  };

  Watched* find(const Camera* camera);
  void look_at(const std::string& name, Watched& camera, ClusterTime instant, SwitcherTime time) const;
  std::string reason_for(const std::string& name, const Watched& camera, SwitcherTime time) const;

  std::map<std::string, Watched> cameras_;
  Surroundings surroundings_;
  GroupPicker picker_;
  DecodingAllowance allowance_;
  Duration shortest_tick_ = Duration::max();
  SwitcherTime shortest_tick_at_{};
  Duration longest_wait_for_a_tick_ = FrameRate{}.period();
};

}  // namespace framealign::switcher
