#include "agent/uplink/copies.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {

StoreRoute::StoreRoute(std::vector<StoreLink*> ranked, std::vector<StoreLink*> subscribed_at, Separation needed)
    : stores(std::move(ranked)), watched(std::move(subscribed_at)), apart(needed) {
  const auto silent = [](const StoreLink* store) { return !store->answers(); };
  std::erase_if(watched, silent);
  std::erase_if(stores, silent);
  std::ranges::stable_sort(stores, {}, &StoreLink::health);
}

void StoreRoute::spread_over_networks(Network first_choice, const std::function<bool(const StoreLink&)>& may_use) {
  const auto by = [&](Network network, StoreLink* store) {
    StoreLink* twin = store->twin();
    const bool is_as_good = twin != nullptr && twin->health() <= store->health() && may_use(*twin);
    return store->network() != network && is_as_good ? twin : store;
  };
  const auto second = std::ranges::find_if(stores, [&](const StoreLink* store) {
    return store != stores.front() && separation(store->location(), stores.front()->location()) >= apart;
  });
  if (second != stores.end()) first_choice = other_than(by(other_than(first_choice), *second)->network());
  for (StoreLink*& store : stores) {
    StoreLink* chosen = by(&store == stores.data() ? first_choice : other_than(stores.front()->network()), store);
    std::ranges::replace(watched, store, chosen);
    store = chosen;
  }
}

void StoreRoute::defer_if_missing(Position position, const Copies& copies, bool live) {
  if (std::ranges::none_of(stores, &StoreLink::puts_some_off)) return;
  Copies::Targets missing = copies.missing(*this, live);
  for (const StoreLink* store : missing.stores()) {
    auto place = std::ranges::find(deferred, store, &decltype(deferred)::value_type::first);
    if (place == deferred.end()) place = deferred.insert(place, {store, {}});
    place->second.add(Range::of(position));
  }
}

// After a reconnection the store may have lost its disk, so an older copy does not count.
bool Copies::Copy::valid() const {
  if (store == nullptr || !store->up() || store->connection() != connection) return false;
  return via == nullptr || (via->passes_frames_on() && via->connection() == via_connection);
}

bool Copies::Copy::counts(bool live) const {
  if (!valid() || refused || forgotten || (put_off && !live)) return false;
  return saved ? !live || store->answers() : store->health() == StoreHealth::good;
}

bool Copies::Copy::saved_or_queued() const {
  return counts(false) || (serves() && !refused && !put_off && !forgotten && store->behind());
}

Copies::Copy* Copies::copy_at(const StoreLink& store) {
  auto* const found = std::ranges::find_if(copies_, [&](const Copy& copy) {
    return copy.store == &store ? copy.valid() : store.leads_to_node_of(copy.store) && copy.serves();
  });
  return found == copies_.end() ? nullptr : found;
}

template <class Test>
Separation Copies::widest_between(Test test) const {
  Dispersal dispersal;
  for (const Copy& copy : copies_) {
    if (std::invoke(test, copy)) dispersal.add(copy.store->location());
  }
  return dispersal.widest();
}

// To every copy that counts, so that one there could not be the second.
bool Copies::is_too_close(const StoreLink& store, Separation apart, bool live) const {
  Separation furthest = Separation::none;
  for (const Copy& copy : copies_) {
    if (copy.counts(live)) furthest = std::max(furthest, separation(copy.store->location(), store.location()));
  }
  return furthest != Separation::none && furthest < apart;
}

// A store that has forgotten it has a short ring. Sending it there again is of use only if that makes both copies.
Copies::Targets Copies::forgetful_stores_to_use(const StoreRoute& route, bool live) const {
  if (std::ranges::none_of(copies_, &Copy::forgotten)) return {};
  Copies trial = *this;
  Targets targets;
  const auto has_both = [&] {
    return trial.widest_between([&](const Copy& copy) { return copy.counts(live); }) >= route.apart;
  };
  for (StoreLink* store : route.stores) {
    const Copy* copy = trial.copy_at(*store);
    if (has_both() || copy == nullptr || !copy->forgotten || store->health() != StoreHealth::good) continue;
    if (trial.is_too_close(*store, route.apart, live)) continue;
    trial.note_sent(*store, live);
    targets.all.at(targets.count++) = store;
  }
  return has_both() ? targets : Targets{};
}

// While it is short of copies.
bool Copies::is_wanted_at(const StoreLink& store, Separation apart, bool live) {
  if (is_too_close(store, apart, live)) return false;
  const bool good = store.health() == StoreHealth::good;
  const bool saves = good || (store.behind() && widest_between(&Copy::saved_or_queued) < apart);
  const auto enough = static_cast<ptrdiff_t>(kCopies);
  if (!saves && !(live ? std::ranges::count_if(copies_, &Copy::serves) < enough : store.saves_as_it_drains()))
    return false;
  const Copy* copy = copy_at(store);
  return copy == nullptr || (copy->refused && saves) || (copy->put_off && !live);
}

Copies::Targets Copies::missing(const StoreRoute& route, bool live) const {
  Copies trial = *this;
  Targets targets;
  const auto add = [&](StoreLink* store) {
    if (targets.count == kMost) return;
    trial.note_sent(*store, live);
    targets.all.at(targets.count++) = store;
  };
  const auto enough = static_cast<ptrdiff_t>(kCopies);
  const auto has_both = [&] {
    return trial.widest_between([&](const Copy& copy) { return copy.counts(live); }) >= route.apart;
  };
  // A frame that is only to be saved can go to any store, so one that is short of CPU comes last.
  for (const bool is_short : {false, true}) {
    for (StoreLink* store : route.stores) {
      if ((!live && store->asks_to_put_off_saving()) != is_short) continue;
      if (has_both()) break;
      if (trial.is_wanted_at(*store, route.apart, live)) add(store);
    }
  }
  std::ranges::for_each(trial.forgetful_stores_to_use(route, live).stores(), add);
  // Bad disks can push copies so far down the ranking that no output is looking there.
  const auto has_it = [&](const StoreLink* store) { return trial.copy_at(*store) != nullptr; };
  for (StoreLink* store : route.watched) {
    if (!live || std::ranges::count_if(route.watched, has_it) >= enough) break;
    if (!has_it(store)) add(store);
  }
  return targets;
}

Copies::Targets Copies::missing_and_ready(const StoreRoute& route, bool live, ClusterTime time) const {
  Targets targets = missing(route, live);
  const auto has_no_use = [&](const StoreLink* store) {
    return !store->would_save(time) && (!live || refused_by(*store));
  };
  targets.count -= std::ranges::remove_if(targets.stores(), has_no_use).size();
  return targets;
}

// It takes the place of an earlier copy at that node, or else of the one that is worth least.
void Copies::note_sent(const StoreLink& store, bool live, const StoreLink* via) {
  *std::ranges::min_element(copies_, {}, [&](const Copy& copy) {
    return std::tuple(!store.leads_to_node_of(copy.store), copy.counts(live), copy.serves(), copy.valid());
  }) = {&store, via, store.connection(), via != nullptr ? via->connection() : 0};
}

void Copies::note_put_off(const StoreLink& store) { std::ranges::find(copies_, &store, &Copy::store)->put_off = true; }

void Copies::note_saved(const StoreLink& store) {
  auto* const copy = std::ranges::find(copies_, &store, &Copy::store);
  if (copy != copies_.end()) *copy = {.store = &store, .connection = store.connection(), .saved = true};
}

bool Copies::saved_twice(Separation apart) const {
  static_assert(kCopies == 2);
  const auto is_saved = [](const Copy& copy) { return copy.saved && copy.valid(); };
  return std::ranges::any_of(copies_, [&](const Copy& one) {
    return is_saved(one) && std::ranges::any_of(copies_, [&](const Copy& other) {
             return is_saved(other) && other.store->disk() != one.store->disk() &&
                    separation(one.store->location(), other.store->location()) >= apart;
           });
  });
}

bool Copies::note_refused(const StoreLink& store) {
  Copy* copy = copy_at(store);
  if (copy == nullptr || copy->saved || copy->forgotten) return false;
  copy->refused = true;
  return true;
}

bool Copies::note_forgotten(const StoreLink& store) {
  Copy* copy = copy_at(store);
  if (copy == nullptr || !copy->saved) return false;
  copy->saved = false;
  copy->forgotten = true;
  return true;
}

bool Copies::forget_unconfirmed_relays() {
  bool found = false;
  for (Copy& copy : copies_) {
    if (copy.via == nullptr) continue;
    copy = {.store = copy.store};  // of no connection
    found = true;
  }
  return found;
}

bool Copies::refused_by(const StoreLink& store) const {
  return std::ranges::any_of(
      copies_, [&](const Copy& copy) { return store.leads_to_node_of(copy.store) && copy.valid() && copy.refused; });
}

bool Copies::was_put_off() const { return std::ranges::any_of(copies_, &Copy::put_off); }

bool Copies::served() const { return std::ranges::any_of(copies_, &Copy::serves); }

bool Copies::saved_anywhere() const {
  return std::ranges::any_of(copies_, [](const Copy& copy) { return copy.saved && copy.valid(); });
}

}  // namespace framealign
