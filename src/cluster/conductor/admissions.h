#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/conductor/messages.h"

namespace framealign::conductor {

// Which of two nodes with one name may vote. A seat moves to a new address only through a conductor that a majority
// goes on backing without it, so a seat and its replacement cannot vote on two sides of a partition.
class Admissions {
 public:
  // What a node's disk remembers.
  struct Past {
    std::vector<Member> members;
    std::vector<Member> replaced;
  };

  Admissions(const std::vector<Member>& configured, const Member& own, const Past& past);

  void follow(const View& view, MachineTime now);
  void confirm(MachineTime now);  // call often, while there is a conductor
  bool admits(const Status& node) const;
  // The address that each seat last moved away from. Neither settings nor an old view give it a vote again.
  const std::vector<Member>& replaced() const { return replaced_; }

 private:
  struct Listed {
    Address address;
    std::optional<MachineTime> moved_at;  // until that is confirmed
  };

  std::map<std::string, Listed, std::less<>> listed_;
  // The settings may have moved several seats at once, so their addresses count until a view moves away from one.
  std::map<std::string, Address, std::less<>> configured_;
  std::map<std::string, Address, std::less<>> confirmed_;  // of the seats
  std::vector<Member> replaced_;
};

}  // namespace framealign::conductor
