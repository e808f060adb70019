#pragma once

#include <map>
#include <utility>
#include <vector>

#include "time/beat/genlock_classifier.h"

namespace framealign::beat {

struct Party {
  Beat* beat = nullptr;
  Fit fit;
  bool is_established = false;    // its beat is settled and awake, and so cannot follow another at short notice
  const Party* leader = nullptr;  // the surest and then oldest family on its house signal, unless that is this one
};

// Finds the families that run on one house signal, and gives them one rate.
class Houses {
 public:
  // `parties` is oldest first. Afterwards each leader comes before its followers.
  void join(std::vector<Party>& parties, ClusterTime now);

 private:
  bool admit(Party& leader, const Party& party, ClusterTime now);

  std::map<std::pair<uint64_t, uint64_t>, ClusterTime> together_until_;
};

}  // namespace framealign::beat
