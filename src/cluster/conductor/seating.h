#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "cluster/conductor/franchise.h"

namespace framealign::conductor {

// Only so that a restart moves no seat. Taking one away is safe at any time.
inline constexpr Duration kSeatGoneAfter = 30s;

// Keeps the seats with working nodes, and spread over their domains. There is one for each conductor's time in office.
//
// A seat must never have two holders that vote, so it passes in one of three ways:
// - A holder that leaves has stopped voting, and its heir is named at once.
// - A holder that is there is asked by the charter, and names the heir itself once it has that on disk. So is one
//   that retires, since the conductor might not outlive its leaving.
// - A silent holder's seat is first made vacant. It is filled once a majority has that on disk, since every majority
//   then includes a seat that refuses the old holder.
class Seating {
 public:
  Seating(Host& host, const Peers& peers, Seats& seats, const Franchise& franchise)
      : host_(host), peers_(peers), seats_(seats), franchise_(franchise) {}

  // `next` is the view that is about to be published, with its version yet to be raised.
  void revise(const View& next, bool leads_by_order);
  const SeatPlan& plan() const { return plan_; }

 private:
  struct Vacancy {
    Edition declared_in;
    std::string last_holder;  // if it may have the seat back at once
  };

  void review_seat(size_t seat, const View& next, bool leads_by_order);
  void review_moves(const View& next);
  bool is_gone(const Member& holder);
  bool is_dependable(const Member& member) const;
  // Of those in the domain that has the fewest other seats.
  const Member* best_spare(size_t seat, std::span<const Member> members, bool must_be_dependable) const;
  std::pair<size_t, size_t> crowding(const Member& member, size_t seat, std::span<const Member> members) const;
  Heir naming(size_t seat, std::string name, const View& next) const;
  void name(size_t seat, const std::string& name, const View& next);

  Host& host_;
  const Peers& peers_;
  Seats& seats_;
  const Franchise& franchise_;
  SeatPlan plan_;
  std::map<std::string, MachineTime> absent_since_;
  std::map<size_t, Vacancy> vacated_;  // by this conductor
};

}  // namespace framealign::conductor
