#pragma once

#include <span>
#include <string>

#include "cluster/conductor/peers.h"
#include "cluster/conductor/seats.h"

namespace framealign::conductor {

// Which disks may vote. A blank disk has forgotten who was replaced or retired, so it could make a second majority with
// them. It votes once a majority of the other seats have a charter on disk that lists it. Until then it votes only
// while every seat is present or sure to stay vacant, since no second majority is left then. That is also how a new
// cluster forms. A member that is silent may have been given a seat, so none of the seats may know of one.
class Franchise {
 public:
  Franchise(Host& host, const Peers& peers, const Seats& seats, std::string own_name, Enrolment remembered);

  const Enrolment& enrolment() const { return own_; }
  const Charter& charter() const { return own_.charter; }
  void describe(Status& own) const;
  void note_kept(uint64_t version) { kept_ = version; }
  bool has_kept_charter() const { return kept_ >= charter().version; }
  bool majority_has_kept_charter() const;

  // What the charter has for that seat's holder, or will have once it is revised.
  Holding holding_of(size_t seat, const Member& holder) const;

  bool counts(const Status& voter) const;
  // A candidate with an older charter might count a disk that has been replaced.
  bool may_back(uint64_t candidates_charter) const;

  // Both say whether the charter has changed.
  bool adopt(Charter charter);
  bool revise(std::span<const Member> members, const SeatPlan& plan, ClusterTime now, bool leads_by_order);
  Result<> raise_protocol(std::span<const Member> members);  // at the next revision
  void look_for_admission();                                 // call often

 private:
  const Peer* seated_peer(const std::string& holder) const;
  size_t witnesses() const;  // the other seats that have this charter on disk
  bool vacancies_stay() const;
  bool misses_a_member() const;
  bool every_seat_is_present() const;
  bool has_admitted_majority() const;
  uint16_t founding_protocol() const;

  Host& host_;
  const Peers& peers_;
  const Seats& seats_;
  std::string own_name_;
  Enrolment own_;
  uint64_t kept_ = charter_kept_by(own_, seats_.succession());
  uint16_t ordered_protocol_ = 0;
};

}  // namespace framealign::conductor
