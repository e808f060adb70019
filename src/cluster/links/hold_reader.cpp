#include "cluster/links/hold_reader.h"

#include <algorithm>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {

void HoldReader::Witness::on_up() {
  has_asked_ = false;
  ask();
}

void HoldReader::Witness::ask() {
  if (!up() || answered == owner_.ids_.size() || std::exchange(has_asked_, true)) return;
  is_outdated = false;
  send(AskHold{.id = owner_.ids_[answered], .in_full = true});
}

Result<> HoldReader::Witness::handle(Message& message) {
  return wire::dispatch<HoldAnswer>(message, [this](HoldAnswer& answer) -> Result<> {
    if (!std::exchange(has_asked_, false)) return failure("it answers what nobody has asked");
    if (answer.hold.version != 0) {
      if (auto valid = answer.hold.check(); !valid) return valid;
    }
    if (!plausible_time(answer.now) || !plausible_time(answer.sealed_at) || answer.arrears > Arrears::some)
      return failure("its answer about a hold is malformed");
    if (!is_outdated) owner_.note(owner_.ids_[answered++], std::move(answer));
    ask();
    return {};
  });
}

HoldReader::HoldReader(Host& host, std::string name)
    : host_(host),
      hello_{.purpose = Purpose::control, .name = std::move(name), .instance = host.random()},
      witnesses_([this](const Address& address) { return std::make_unique<Witness>(*this, address); }) {}

void HoldReader::read(std::vector<HoldId> ids) {
  ids_ = std::move(ids);
  answers_.clear();
  clock_offset_.reset();
  for (const auto& [member, witness] : witnesses_) {
    witness->answered = 0;
    witness->is_outdated = true;
    witness->ask();
  }
}

void HoldReader::maintain(const View& view) {
  witnesses_.follow(view);
  for (const Member& member : view.members) witnesses_.to(member);
  witnesses_.maintain(host_.now());
}

void HoldReader::note(HoldId id, HoldAnswer answer) {
  if (answer.now != ClusterTime{}) clock_offset_ = answer.now.time_since_epoch() - host_.now().time_since_epoch();
  Hold& hold = answer.hold;
  if (hold.version == 0) hold.state = HoldState::released;
  if (answer.arrears == Arrears::untold) answer.arrears = hold.is_honoured() ? Arrears::some : Arrears::none;
  const auto [place, is_first] = answers_.try_emplace(id, answer);
  HoldAnswer& known = place->second;
  if (hold.version > known.hold.version || (hold.version == known.hold.version && hold.state == HoldState::given_up)) {
    known = std::move(answer);
  } else if (hold.version == known.hold.version && known.hold.state != HoldState::given_up) {
    known.arrears = std::max(known.arrears, answer.arrears);
    known.lacks_from = std::min(known.lacks_from, answer.lacks_from);
    known.sealed_at = std::min(known.sealed_at, answer.sealed_at);
  }
}

bool HoldReader::has_read_all() const {
  const auto is_unheard = [this](const Member& member) {
    const Witness* witness = witnesses_.find(member.name);
    return witness == nullptr || witness->answered < ids_.size();
  };
  const auto is_awaited = [&](const Member& member) {
    const Witness* witness = witnesses_.find(member.name);
    return is_unheard(member) && (witness == nullptr || witness->up());
  };
  const std::vector<Member>& members = witnesses_.members();
  return !std::ranges::all_of(members, is_unheard) && !may_hide_records(members, is_unheard) &&
         std::ranges::none_of(members, is_awaited);
}

std::optional<ClusterTime> HoldReader::cluster_time_at(MachineTime time) const {
  return clock_offset_ ? std::optional(ClusterTime(time.time_since_epoch() + *clock_offset_)) : std::nullopt;
}

}  // namespace framealign
