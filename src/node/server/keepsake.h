#pragma once

#include <vector>

#include "node/store/lasting_facts.h"

namespace framealign {

// A copy of what a node knows of its cluster's members and eras, in a place that outlasts its data folder. So a disk
// that is empty or rolled back does not pass for a new cluster's, or for a current one. It only ever adds knowledge: it
// gives no vote, and a node that cannot read or write it runs on.
class Keepsake {
 public:
  // Adds to `facts` what they have forgotten. `seats` are those of the settings.
  Keepsake(Host& host, Disk& disk, LastingFacts& facts, const std::vector<Member>& seats);

  void maintain();  // once the ring has turned out to be this cluster's
  bool is_failing() const { return failing_; }

 private:
  Host& host_;
  Disk& disk_;
  LastingFacts& facts_;
  std::vector<std::byte> written_;
  bool writing_ = false;
  bool failing_ = false;
  Lifetime lifetime_;
};

}  // namespace framealign
