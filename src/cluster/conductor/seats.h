#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/conductor/messages.h"

namespace framealign::conductor {

// Who holds each voting seat. Settings name the first holders. Seating decides on their heirs, and beacons spread the
// word.
class Seats {
 public:
  // What it `remembered` stands unless the settings have since been changed to other seats.
  Seats(const std::vector<Member>& configured, const Succession& remembered);

  size_t count() const { return holders_.size(); }
  uint64_t hash() const { return hash_; }  // of the names that the heirs succeed
  uint64_t holders_hash() const { return holders_hash_; }
  uint64_t settings_hash() const { return settings_hash_; }
  Succession succession() const { return {settings_hash_, hash_, holders_, heirs_}; }
  const std::vector<std::string>& holders() const { return holders_; }
  const std::vector<Heir>& heirs() const { return heirs_; }
  std::optional<size_t> seat_of(std::string_view name) const;
  bool is_vacant(size_t seat) const { return holders_[seat].empty(); }
  bool has_vacancy() const { return seat_of("").has_value(); }
  Edition named_in(size_t seat) const;
  Edition last_naming() const;

  // Settings that name the heirs, or once did, mean the same seats. Returns whether this took over the peer's
  // numbering.
  bool join_succession_of(const Status& peer, const Charter& charter);
  void learn(std::span<const Heir> heirs);

 private:
  std::vector<std::string> holders_;
  uint64_t settings_hash_ = 0;
  uint64_t hash_ = 0;
  uint64_t holders_hash_ = 0;
  std::vector<Heir> heirs_;  // the latest for each seat
};

}  // namespace framealign::conductor
