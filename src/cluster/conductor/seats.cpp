#include "cluster/conductor/seats.h"

#include <algorithm>

namespace framealign::conductor {

Seats::Seats(const std::vector<Member>& configured) {
  for (const Member& seat : configured) holders_.push_back(seat.name);
  std::ranges::sort(holders_);
  hash_ = hash_of(wire::encode(holders_));
}

std::optional<size_t> Seats::seat_of(std::string_view name) const {
  const auto found = std::ranges::find(holders_, name);
  return found == holders_.end() ? std::nullopt : std::optional<size_t>(found - holders_.begin());
}

void Seats::learn(std::span<const Heir> heirs) {
  for (const Heir& heir : heirs) {
    if (heir.seat >= count() || !check_name(heir.name)) continue;
    auto known = std::ranges::find(heirs_, heir.seat, &Heir::seat);
    if (known == heirs_.end()) known = heirs_.insert(known, heir);
    if (heir.named_in > known->named_in) *known = heir;
    holders_[heir.seat] = known->name;
  }
}

void Seats::fill_vacancies(const View& view) {
  for (size_t seat = 0; seat < count(); ++seat) {
    if (std::ranges::find(view.members, holders_[seat], &Member::name) != view.members.end()) continue;
    const auto spare = std::ranges::find_if(
        view.members, [&](const Member& member) { return member.state == MemberState::up && !seat_of(member.name); });
    if (spare == view.members.end()) return;
    const Heir heir{static_cast<uint8_t>(seat), spare->name, Edition::of(view)};
    learn({&heir, 1});
  }
}

}  // namespace framealign::conductor
