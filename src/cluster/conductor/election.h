#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/conductor/admissions.h"
#include "cluster/conductor/franchise.h"
#include "cluster/conductor/lease.h"
#include "cluster/conductor/peers.h"
#include "cluster/conductor/seating.h"
#include "cluster/conductor/seats.h"

namespace framealign::conductor {

// Decides when this node stands, whom it votes for, and whether it is in office.
//
// Votes alone keep two nodes from leading at once. The ranking of seats only avoids split votes, and picks the seat
// that can best continue the time.
class Election {
 public:
  Election(Host& host, Peers& peers, std::string own_name, const std::vector<Member>& seats,
           const Succession& remembered, Admissions admissions, Enrolment enrolment);

  const Seats& seats() const { return seats_; }
  const Admissions& admissions() const { return admissions_; }
  Franchise& franchise() { return franchise_; }
  const Franchise& franchise() const { return franchise_; }
  bool is_seat() const { return own_seat_.has_value(); }
  bool waited_out_a_lease() const { return vote_.usable(host_.now()); }
  std::vector<std::string> voters(const Status& own) const;  // the seats whose votes it could count now
  bool hears_majority(const Status& own) const { return voters(own).size() > seats_.count() / 2; }
  bool could_win(const Status& own) const;  // a majority would also accept its charter
  // A seat that has just started may have been rolled back, and may then vote beside one that has been replaced.
  bool may_be_a_second_majority(const Status& own) const;
  const Peer* live_leader() const;
  bool counts_vote_of(const Status& status) const { return voting_seat_of(status).has_value(); }
  // Whether some seat that stays could continue the time.
  bool has_successor(bool with_clear_link) const;

  Office office() const { return office_; }
  bool promoted() const { return promoted_; }
  bool won() const { return promoted_ || (claim_ && claim_->holds(host_.now())); }

  // Call often: stands, withdraws, or renews this seat's own vote.
  void campaign(const Status& own);
  // Returns whether the caller gets this seat's vote.
  bool hear(const Peers::Heard& heard, const Status& own);
  void follow(const View& view);
  // For the conductor. Marks the seats in the view, and returns whether the charter has changed.
  bool revise_charter(View& next, ClusterTime now, bool leads_by_order);
  void take_office();
  void promote();
  void give_up();

 private:
  void find_own_seat();
  void pass_seat_if_asked();
  std::optional<size_t> voting_seat_of(const Status& status) const;
  bool should_stand(const Status& own);
  bool is_best_seat(const Status& own) const;
  void count(size_t seat, MachineTime asked);

  Host& host_;
  Peers& peers_;
  std::string own_name_;
  Seats seats_;
  Admissions admissions_;
  Franchise franchise_;
  std::optional<Seating> seating_;  // of its latest time in office
  std::optional<size_t> own_seat_;
  Vote vote_;
  std::optional<Candidacy> claim_;
  Office office_ = Office::none;
  bool promoted_ = false;  // leads by order, until a majority backs it
  MachineTime rest_until_ = MachineTime::min();
  std::optional<MachineTime> waiting_for_time_since_;
};

}  // namespace framealign::conductor
