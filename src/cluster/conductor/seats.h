#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/conductor/messages.h"

namespace framealign::conductor {

// Who holds each voting seat. Settings name the first holders. When one has left for good, the conductor names an heir,
// and beacons spread the word. A seat never passes from a holder that is merely silent, since that one may still vote.
class Seats {
 public:
  explicit Seats(const std::vector<Member>& configured);

  size_t count() const { return holders_.size(); }
  uint64_t hash() const { return hash_; }  // of the settings' names
  const std::vector<std::string>& holders() const { return holders_; }
  const std::vector<Heir>& heirs() const { return heirs_; }
  std::optional<size_t> seat_of(std::string_view name) const;

  void learn(std::span<const Heir> heirs);
  // For the conductor: gives each seat whose holder is no longer a member to a working member that has none.
  void fill_vacancies(const View& view);

 private:
  std::vector<std::string> holders_;
  uint64_t hash_ = 0;
  std::vector<Heir> heirs_;  // the latest for each seat
};

}  // namespace framealign::conductor
