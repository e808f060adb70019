#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>

#include "base/wire/view.h"

// What can fail together. A node's domain is its rack, or its host if it has no rack.
namespace framealign {

// What it takes to lose two nodes at once, from least to most.
enum class Separation : uint8_t {
  none,   // there are not two
  disks,  // they share a host
  hosts,  // they share a rack
  domains,
};

struct Location {
  uint64_t domain = 0;
  uint64_t host = 0;

  static Location of(std::string_view rack, const Address& address);
  static Location of(const Member& member) { return of(member.rack, member.address); }
};

// Of two different nodes.
inline Separation separation(Location one, Location other) {
  if (one.domain != other.domain) return Separation::domains;
  return one.host != other.host ? Separation::hosts : Separation::disks;
}

// The widest separation between any two of some nodes.
class Dispersal {
 public:
  // Domains hold whole hosts, so some node is that far from whichever comes first.
  void add(Location location) {
    if (first_) widest_ = std::max(widest_, separation(*first_, location));
    first_ = first_.value_or(location);
  }
  Separation widest() const { return widest_; }

 private:
  std::optional<Location> first_;
  Separation widest_ = Separation::none;
};

using MemberTest = std::function<bool(const Member&)>;

Separation widest_among(std::span<const Member> members, const MemberTest& counts);

// Whether the unheard members could know of a source that has had frames saved, or of a hold, that no other knows of.
// One node cannot. Nor can one domain, unless it has the seats to conduct by itself.
bool may_hide_records(std::span<const Member> members, const MemberTest& is_unheard);

}  // namespace framealign
