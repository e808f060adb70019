#include "apps/show/added_cameras.h"

#include <algorithm>
#include <set>

#include "base/wire/debts.h"
#include "time/clock/time_of_day.h"

namespace framealign::show {
namespace {

constexpr Duration kLookInterval = 2s;

}  // namespace

std::optional<ClusterTime> time_before(const HoldKeeper& keeper, const View& view, MachineTime now, MachineTime then) {
  const std::optional<ClusterTime> present = keeper.cluster_time_at(now);
  return present && view.era != 0 ? std::optional(rewound(view, *present, now - then)) : std::nullopt;
}

std::vector<std::string> with_their_sound(const std::vector<std::string>& cameras) {
  std::vector<std::string> all;
  for (const std::string& camera : cameras) all.insert(all.end(), {camera, camera + std::string(kAnySound)});
  return all;
}

bool AddedCameras::maintain(const View& view) {
  if (host_.now() < next_look_) return true;
  HoldKeeper& recorders = recorders_ ? *recorders_ : recorders_.emplace(host_, recording_, name_);
  HoldKeeper& own = own_ ? *own_ : own_.emplace(host_, hold_of_added_cameras(recording_), name_);
  recorders.maintain(view);
  own.maintain(view);
  const std::optional<ClusterTime> asked_at = time_before(own, view, host_.now(), asked_at_);
  if (!recorders.knows_earlier_word() || !own.knows_earlier_word() || !asked_at) return true;
  const Hold before = own.earlier_word().value_or(Hold{.state = HoldState::released});
  const std::vector<std::string> lacking = lacking_in(recorders.earlier_word().value_or(Hold{}), before);
  const bool awaits_recorder = std::ranges::find_first_of(lacking, cameras_) != lacking.end();
  if (!has_spoken_ && (awaits_recorder ? has_looked_ : before.is_open())) {
    Hold hold{.cameras = with_sound_ ? with_their_sound(lacking) : lacking,
              .from = before.is_honoured() ? std::min(before.from, *asked_at) : *asked_at,
              .state = lacking.empty() ? HoldState::released : HoldState::expected};
    if (!lacking.empty() && !awaits_recorder) std::tie(hold.to, hold.state) = std::pair(*asked_at, HoldState::complete);
    own.publish(std::move(hold));
    has_spoken_ = true;
  }
  if (has_spoken_ && !own.is_stored() && own.refusal().empty()) return true;
  recorders_.reset();
  own_.reset();
  has_spoken_ = false;
  has_looked_ = true;
  next_look_ = host_.now() + kLookInterval;
  return awaits_recorder;
}

// A camera that has been taken out again stays, until its recorder takes on what it captured meanwhile.
std::vector<std::string> AddedCameras::lacking_in(const Hold& recorders, const Hold& own) const {
  if (recorders.version == 0 || recorders.state != HoldState::recording) return {};
  std::set<std::string> lacking(cameras_.begin(), cameras_.end());
  for (const std::string& camera : own.cameras) {
    if (own.is_honoured() && !camera.ends_with(kAnySound)) lacking.insert(camera);
  }
  for (const std::string& camera : recorders.cameras) lacking.erase(camera);
  return {lacking.begin(), lacking.end()};
}

}  // namespace framealign::show
