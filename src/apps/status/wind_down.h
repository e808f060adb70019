#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "apps/status/overview.h"

namespace framealign {

// Decides when the power may go: nothing is being captured, all of it is saved twice, and recorders have read to the
// end.
class WindDown {
 public:
  // The last thing awaited, once nothing is known to be amiss.
  static constexpr std::string_view kCounting = "the nodes are counting their copies";

  // It does not wait for the machines, recorders and nodes in `given_up` if they are silent.
  explicit WindDown(std::set<std::string> given_up = {}) : given_up_(std::move(given_up)) {}

  // What is still awaited after this look. Empty once it is safe.
  std::vector<std::string> awaited(const Overview& overview);

 private:
  std::vector<std::string> awaited_machines(const Overview& overview) const;
  std::vector<std::string> awaited_recorders(const Overview& overview, ClusterTime show_end) const;
  std::vector<std::string> awaited_by_the_show_file(const Overview& overview) const;
  std::vector<std::string> awaited_nodes(const Overview& overview) const;

  std::set<std::string> given_up_;
  std::optional<ClusterTime> show_end_;  // no frame is later than this
  std::vector<NodeState> node_states_;
  ClusterTime count_from_{};  // a count of copies from before this may be out of date
};

// Those that went without closing, whether they said goodbye or were given up.
std::vector<std::string> unfinished_recorders(const Overview& overview);

}  // namespace framealign
