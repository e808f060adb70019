#include "cluster/conductor/seats.h"

#include <algorithm>
#include <utility>

namespace framealign::conductor {
namespace {

uint64_t hash_of_names(std::vector<std::string> names) {
  std::ranges::sort(names);
  return hash_of(wire::encode(names));
}

Edition last_naming(std::span<const Heir> heirs) {
  return heirs.empty() ? Edition{} : std::ranges::max(heirs, {}, &Heir::named_in).named_in;
}

}  // namespace

Seats::Seats(const std::vector<Member>& configured, const Succession& remembered) {
  for (const Member& seat : configured) holders_.push_back(seat.name);
  std::ranges::sort(holders_);
  hash_ = settings_hash_ = holders_hash_ = hash_of_names(holders_);
  if (remembered.settings_hash != settings_hash_ && hash_of_names(remembered.holders) != settings_hash_) return;
  std::tie(hash_, holders_, heirs_) = std::tie(remembered.seats_hash, remembered.holders, remembered.heirs);
  holders_hash_ = hash_of_names(holders_);
}

bool Seats::join_succession_of(const Status& peer) {
  if (peer.seats_hash == hash_ || last_naming(peer.heirs) <= last_naming(heirs_) || peer.holders_hash != holders_hash())
    return false;
  // The first holders who are left fill the other seats, in order.
  std::vector<std::string> holders = holders_;
  std::ranges::sort(holders);
  std::vector<Heir> heirs = peer.heirs;
  std::ranges::sort(heirs, {}, &Heir::seat);
  for (const Heir& heir : heirs) {
    if (std::erase(holders, heir.name) != 1) return false;
  }
  for (const Heir& heir : heirs) {
    if (heir.seat > holders.size()) return false;
    holders.insert(holders.begin() + heir.seat, heir.name);
  }
  std::tie(hash_, holders_, heirs_) = std::tie(peer.seats_hash, holders, heirs);
  return true;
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
    if (std::exchange(holders_[heir.seat], known->name) != known->name) holders_hash_ = hash_of_names(holders_);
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
