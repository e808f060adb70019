#pragma once

#include <array>
#include <span>
#include <vector>

#include "agent/uplink/store_link.h"

namespace framealign {

class Copies;

// The stores that answer for one camera.
struct StoreRoute {
  StoreRoute() = default;
  // Both lists are in the camera's order of preference.
  StoreRoute(std::vector<StoreLink*> ranked, std::vector<StoreLink*> subscribed_at, Separation needed);

  // Has the best store get its copy by one network, and every other by the other, as far as `may_use` allows twins.
  void spread_over_networks(Network first_choice, const std::function<bool(const StoreLink&)>& may_use);
  void defer_if_missing(Position position, const Copies& copies, bool live);

  std::vector<StoreLink*> stores;          // best first
  std::vector<StoreLink*> watched;         // those that outputs subscribe at, and that are not draining
  Separation apart = Separation::domains;  // that two copies must be
  // What each store whose disk is behind the show is to be sent once it is ready.
  std::vector<std::pair<const StoreLink*, RangeSet>> deferred;
};

// Where one entry has been sent, and what became of it there.
class Copies {
 public:
  static constexpr size_t kMost = 4;
  struct Targets {
    std::array<StoreLink*, kMost> all{};
    size_t count = 0;
    std::span<StoreLink*> stores() { return {all.data(), count}; }
  };

  // Where it should go now, best first.
  Targets missing(const StoreRoute& route, bool live) const;
  // Of those, the stores that have a use just now for a frame of that time.
  Targets missing_and_ready(const StoreRoute& route, bool live, ClusterTime time) const;
  // `via`: the store that is to pass it on, if it does not go directly.
  void note_sent(const StoreLink& store, bool live, const StoreLink* via = nullptr);
  void note_put_off(const StoreLink& store);  // it has just been sent there only for live outputs
  void note_saved(const StoreLink& store);
  bool note_refused(const StoreLink& store);
  bool note_forgotten(const StoreLink& store);  // whether that store had saved it
  bool forget_unconfirmed_relays();             // whether there were any

  bool never_sent() const { return copies_.front().store == nullptr; }
  bool refused_by(const StoreLink& store) const;
  bool was_put_off() const;
  bool served() const;  // some store that answers has it, or soon will
  bool saved_anywhere() const;
  bool saved_twice(Separation apart) const;

 private:
  struct Copy {
    const StoreLink* store = nullptr;
    const StoreLink* via = nullptr;
    uint32_t connection = 0;
    uint32_t via_connection = 0;
    bool saved = false;
    bool refused = false;    // the store will not save it, but still offers it to live outputs
    bool put_off = false;    // likewise, but by our word. It counts for as long as it is live.
    bool forgotten = false;  // the store saved it, and has since overwritten or lost it

    bool valid() const;
    bool serves() const { return valid() && store->answers(); }
    bool counts(bool live) const;  // toward the two that a frame needs
    bool saved_or_queued() const;
  };

  template <class Test>
  Separation widest_between(Test test) const;
  bool is_too_close(const StoreLink& store, Separation apart, bool live) const;
  Copy* copy_at(const StoreLink& store);
  bool is_wanted_at(const StoreLink& store, Separation apart, bool live);
  Targets forgetful_stores_to_use(const StoreRoute& route, bool live) const;

  std::array<Copy, kMost> copies_{};
};

}  // namespace framealign
