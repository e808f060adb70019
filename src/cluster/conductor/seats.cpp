#include "cluster/conductor/seats.h"

#include <algorithm>
#include <utility>

namespace framealign::conductor {
namespace {

uint64_t hash_of_names(std::vector<std::string> names) {
  std::ranges::sort(names);
  return hash_of(wire::encode(names));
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

bool Seats::join_succession_of(const Status& peer, const Charter& charter) {
  if (peer.seats_hash == hash_ || last_naming_of(peer.heirs) <= last_naming()) return false;
  // Seats may move between an edit of the settings and a restart. Without a majority, new settings mean new seats.
  const auto is_member = [&](const std::string& name) {
    return std::ranges::count(charter.disks, name, &AdmittedDisk::member) > 0;
  };
  const bool are_out_of_date =
      !charter.is_founding && charter.seats.size() == count() && std::ranges::all_of(holders_, is_member);
  const bool have_passed_on =
      (peer.settings_hash == settings_hash_ || are_out_of_date) && peer.holders_hash == hash_of_names(charter.seats);
  if (peer.holders_hash != holders_hash() && !have_passed_on) return false;
  // The first holders who are left fill the other seats, in order.
  std::vector<std::string> holders = have_passed_on ? charter.seats : holders_;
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
  holders_hash_ = peer.holders_hash;
  return true;
}

std::optional<size_t> Seats::seat_of(std::string_view name) const {
  const auto found = std::ranges::find(holders_, name);
  return found == holders_.end() ? std::nullopt : std::optional<size_t>(found - holders_.begin());
}

void Seats::learn(std::span<const Heir> heirs) {
  for (const Heir& heir : heirs) {
    if (heir.seat >= count() || (!heir.name.empty() && !check_name(heir.name))) continue;
    auto known = std::ranges::find(heirs_, heir.seat, &Heir::seat);
    if (known == heirs_.end()) known = heirs_.insert(known, heir);
    if (heir.named_in > known->named_in) *known = heir;
    if (std::exchange(holders_[heir.seat], known->name) != known->name) holders_hash_ = hash_of_names(holders_);
  }
}

Edition Seats::named_in(size_t seat) const {
  const auto heir = std::ranges::find(heirs_, seat, &Heir::seat);
  return heir == heirs_.end() ? Edition{} : heir->named_in;
}

Edition Seats::last_naming() const { return last_naming_of(heirs_); }

}  // namespace framealign::conductor
