#include "base/wire/hold.h"

#include <algorithm>
#include <array>

#include "base/core/limits.h"
#include "base/wire/catalog.h"
#include "base/wire/owed.h"

namespace framealign {
namespace {

Result<> check_camera(const HeldCamera& camera, const std::string& name) {
  if (auto valid = check_name(camera.name); !valid) return failure("a camera of hold {}: {}", name, valid.error());
  if (!plausible_time(camera.from) || !plausible_time(camera.first_from))
    return failure("hold {} has an impossible time", name);
  if (camera.forgotten.size() > MachineFloor::kMostMachines + 1)
    return failure("hold {} lists too many machines", name);
  const auto is_bad = [](const MissedRange& range) {
    return range.loss > Loss::forbidden || range.entries.first > range.entries.end;
  };
  if (std::ranges::any_of(camera.missed, is_bad)) return failure("hold {} has an impossible loss", name);
  return {};
}

}  // namespace

HoldId show_hold_id(std::string_view machine, std::string_view name) {
  return hash_of(bytes_of(name), hash_of(bytes_of(machine))) | 1;
}

std::string_view name_of(Loss loss) {
  constexpr std::array<std::string_view, 5> kNames{"dropped", "expired", "lost", "unwritten", "forbidden"};
  return kNames.at(static_cast<size_t>(loss));
}

bool may_be_forgotten(const std::vector<MachineFloor>& floors, uint64_t machine, uint64_t spool, ClusterTime began) {
  return std::ranges::any_of(floors, [&](const MachineFloor& floor) {
    const bool spools_are_known = floor.spool != MachineFloor::kAny && spool != MachineFloor::kAny;
    const bool may_be_its =
        spools_are_known ? floor.spool == spool : floor.machine == machine || floor.machine == MachineFloor::kAny;
    return machine == MachineFloor::kAny || (may_be_its && began < floor.before);
  });
}

RangeSet HeldCamera::settled() const {
  RangeSet settled;
  for (const Range& range : kept) settled.add(range);
  for (const MissedRange& range : missed) settled.add(range.entries);
  return settled;
}

std::vector<std::string> Hold::cameras_silent_at_the_end() const {
  std::vector<std::string> names;
  for (const HeldCamera& camera : progress) {
    if (!camera.presumed_later.empty()) names.push_back(camera.name);
  }
  return names;
}

bool Hold::is_honoured() const { return is_open() || state == HoldState::complete || state == HoldState::marked; }

bool Hold::covers(const std::string& camera) const { return HeldCameras(*this).includes(camera); }

const HeldCamera* Hold::progress_of(const std::string& camera) const {
  const auto found = std::ranges::lower_bound(progress, camera, {}, &HeldCamera::name);
  return found != progress.end() && found->name == camera ? &*found : nullptr;
}

ClusterTime Hold::start_of(const std::string& camera) const {
  const HeldCamera* own = progress_of(camera);
  return own != nullptr ? std::max(from, own->from) : from;
}

Result<> Hold::check() const {
  if (id == 0 || version == 0 || version >= uint64_t{1} << 63) return failure("a hold needs an id and a version");
  if (auto valid = check_name(name); !valid) return failure("the hold's name: {}", valid.error());
  if (state > HoldState::put_down) return failure("hold {} has an unknown state", name);
  if (!plausible_time(from) || !plausible_time(heard_through) || (to != kOpenEnded && !plausible_time(to)) ||
      !start.well_formed() || !end.well_formed())
    return failure("hold {} has an impossible time", name);
  if (std::max({cameras.size(), progress.size(), key_cameras.size()}) > kMaxCamerasPerOutput)
    return failure("hold {} has over {} cameras", name, kMaxCamerasPerOutput);
  if (std::ranges::adjacent_find(progress, std::ranges::greater_equal(), &HeldCamera::name) != progress.end())
    return failure("hold {} lists its cameras out of order", name);
  const auto is_impossible = [](const Debt& debt) {
    return !plausible_time(debt.since) || (debt.until != kOpenEnded && !plausible_time(debt.until));
  };
  if (std::ranges::any_of(debts, is_impossible) || std::ranges::any_of(behind, is_impossible))
    return failure("hold {} has an impossible time", name);
  for (const AwaitedSource& source : awaited) {
    if (auto valid = check_name(source.machine); !valid)
      return failure("a machine of hold {}: {}", name, valid.error());
  }
  for (const auto& [log, entries, since] : written) {
    if (!check_name(log) || entries.first > entries.end || !plausible_time(since))
      return failure("hold {} says that it has written impossible frames", name);
  }
  for (const HeldCamera& camera : progress) {
    if (auto valid = check_camera(camera, name); !valid) return valid;
  }
  return {};
}

CatalogRecord record_of(const Hold& hold) { return make_record({RecordKind::hold, hold.id}, hold.version, hold); }

CatalogRecord closure_of(const Hold& hold) { return {{RecordKind::hold_closure, hold.id}, hold.version, {}}; }

CatalogRecord vacancy_of(const Hold& hold) { return {{RecordKind::hold_vacancy, hold.id}, hold.version, {}}; }

bool is_vacant(const Catalog& catalog, const Hold& hold) {
  return hold.place.is_vacant || catalog.version_of({RecordKind::hold_vacancy, hold.id}) == hold.version;
}

Result<Hold> hold_in(const Catalog& catalog, HoldId id) {
  const auto record = catalog.records().find({RecordKind::hold, id});
  if (record == catalog.records().end()) return Hold{.id = id};
  std::optional<Hold> hold = body_of<Hold>(record->second);
  if (!hold || hold->id != id || hold->version != record->second.version || !hold->check())
    return failure("hold {:x} is damaged", id);
  const bool is_closed = catalog.version_of({RecordKind::hold_closure, id}) >= hold->version;
  if (is_closed && hold->state != HoldState::released) hold->state = HoldState::given_up;
  return std::move(*hold);
}

std::vector<Hold> holds_in(const Catalog& catalog) {
  std::vector<Hold> holds;
  for (const CatalogRecord* record : catalog.records_of(RecordKind::hold)) {
    if (Result<Hold> hold = hold_in(catalog, record->key.author)) holds.push_back(std::move(*hold));
  }
  return holds;
}

}  // namespace framealign
