#include "cluster/conductor/seating.h"

#include <algorithm>

#include "cluster/links/domains.h"

namespace framealign::conductor {
namespace {

const Member* find_member(std::span<const Member> members, std::string_view name) {
  const auto found = std::ranges::find(members, name, &Member::name);
  return found == members.end() ? nullptr : &*found;
}

}  // namespace

void Seating::revise(const View& next, bool leads_by_order) {
  std::erase_if(absent_since_, [&](const auto& item) { return !seats_.seat_of(item.first); });
  for (size_t seat = 0; seat < seats_.count(); ++seat) review_seat(seat, next, leads_by_order);
  review_moves(next);
  plan_.last_naming = seats_.last_naming();
  plan_.vacancies_stay = seats_.has_vacancy() && best_spare(0, next.members, false) == nullptr;
  for (auto& [seat, vacancy] : vacated_) {
    if (plan_.vacancies_stay) vacancy.last_holder.clear();  // some seat may go on believing that
  }
}

void Seating::review_seat(size_t seat, const View& next, bool leads_by_order) {
  if (const Member* holder = find_member(next.members, seats_.holders()[seat])) {
    if (!is_gone(*holder) || leads_by_order || best_spare(seat, next.members, true) == nullptr) return;
    host_.count("conductor_seat_vacated");
    host_.log(Severity::warning, fmt::format("node {} has long been silent, so its seat passes on", holder->name));
    name(seat, "", next);
    vacated_[seat].last_holder = holder->name;
    return;
  }
  const Member* spare = best_spare(seat, next.members, false);
  if (!seats_.is_vacant(seat)) return name(seat, spare != nullptr ? spare->name : "", next);
  if (spare == nullptr) return;
  // An earlier conductor may have named an heir that only a few nodes know of.
  const Vacancy vacancy = vacated_[seat];
  if (vacancy.declared_in != seats_.named_in(seat)) return name(seat, "", next);
  // That needs no witnesses, whose disks may be failing.
  const Member* last = find_member(next.members, vacancy.last_holder);
  if (last != nullptr && last->state == MemberState::up && !seats_.seat_of(last->name))
    return name(seat, last->name, next);
  const SeatPlan& chartered = franchise_.charter().plan;
  const bool is_chartered = chartered.last_naming == seats_.last_naming() && !chartered.vacancies_stay;
  if (leads_by_order || (is_chartered && franchise_.majority_has_kept_charter())) name(seat, spare->name, next);
}

// One seat at a time, and only while every other seat is there, since its heir cannot vote for a lease.
void Seating::review_moves(const View& next) {
  const std::vector<SeatMove> before = std::exchange(plan_.moves, {});
  const auto is_there = [&](const std::string& holder) {
    const Member* member = find_member(next.members, holder);
    return member != nullptr && (holder == next.conductor || is_dependable(*member));
  };
  const auto missing = seats_.count() - static_cast<size_t>(std::ranges::count_if(seats_.holders(), is_there));
  for (size_t seat = 0; seat < seats_.count(); ++seat) {
    const Member* holder = find_member(next.members, seats_.holders()[seat]);
    if (holder == nullptr || holder->name == next.conductor) continue;
    const Peer* peer = peers_.find_live(holder->name);
    const bool retires = holder->state == MemberState::draining && peer != nullptr && peer->status.retires;
    const auto crowd = crowding(*holder, seat, next.members);
    if (retires ? missing > 1 : missing > 0 || crowd.first == 0) continue;
    const Member* spare = best_spare(seat, next.members, true);
    if (spare == nullptr || (!retires && crowding(*spare, seat, next.members) >= crowd)) continue;
    const bool is_asked = !before.empty() && before[0].from == holder->name && before[0].to.name == spare->name &&
                          before[0].to.named_in > seats_.named_in(seat);
    plan_.moves = is_asked ? before : std::vector<SeatMove>{{holder->name, naming(seat, spare->name, next)}};
    return;
  }
}

bool Seating::is_gone(const Member& holder) {
  if (holder.state != MemberState::absent) {
    absent_since_.erase(holder.name);
    return false;
  }
  return host_.now() - absent_since_.try_emplace(holder.name, host_.now()).first->second > kSeatGoneAfter;
}

// One whose clock cannot lock, as at a distant site, would make a poor conductor.
bool Seating::is_dependable(const Member& member) const {
  const Peer* peer = peers_.find_live(member.name);
  return member.state == MemberState::up && peer != nullptr && peer->status.seats_hash == seats_.hash() &&
         peer->status.disk_read && peer->status.is_admitted && (peer->status.knows_day_error || member.is_arbiter);
}

// How many of the other seats share its domain, and its host.
std::pair<size_t, size_t> Seating::crowding(const Member& member, size_t seat, std::span<const Member> members) const {
  std::pair<size_t, size_t> shared;
  for (size_t other = 0; other < seats_.count(); ++other) {
    const Member* holder = other == seat ? nullptr : find_member(members, seats_.holders()[other]);
    if (holder == nullptr) continue;
    const Separation apart = separation(Location::of(member), Location::of(*holder));
    shared.first += apart < Separation::domains ? 1 : 0;
    shared.second += apart < Separation::hosts ? 1 : 0;
  }
  return shared;
}

const Member* Seating::best_spare(size_t seat, std::span<const Member> members, bool must_be_dependable) const {
  const auto drawbacks = [&](const Member& member) {
    return std::pair(!is_dependable(member), crowding(member, seat, members));
  };
  const Member* best = nullptr;
  for (const Member& member : members) {
    if (member.state != MemberState::up || seats_.seat_of(member.name)) continue;
    if (best == nullptr || drawbacks(member) < drawbacks(*best)) best = &member;
  }
  return best != nullptr && must_be_dependable && !is_dependable(*best) ? nullptr : best;
}

// A cluster that has forgotten an era may be in an earlier one than its last naming.
Heir Seating::naming(size_t seat, std::string name, const View& next) const {
  Edition edition = std::max(Edition::of(next), seats_.last_naming());
  for (const SeatMove& move : franchise_.charter().plan.moves) edition = std::max(edition, move.to.named_in);
  ++edition.version;
  return {static_cast<uint8_t>(seat), std::move(name), edition};
}

void Seating::name(size_t seat, const std::string& name, const View& next) {
  const Heir heir = naming(seat, name, next);
  seats_.learn({&heir, 1});
  invariant(seats_.holders()[seat] == name);
  if (name.empty()) vacated_[seat] = {heir.named_in};
}

}  // namespace framealign::conductor
