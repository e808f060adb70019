#include "cluster/links/domains.h"

namespace framealign {
namespace {

constexpr uint64_t kRackSeed = 1;  // a rack may be named after a host that is not in it

}  // namespace

Location Location::of(std::string_view rack, const Address& address) {
  const uint64_t host = hash_of(bytes_of(address.host));
  return {rack.empty() ? host : hash_of(bytes_of(rack), kRackSeed), host};
}

Separation widest_among(std::span<const Member> members, const MemberTest& counts) {
  Dispersal dispersal;
  for (const Member& member : members) {
    if (counts(member)) dispersal.add(Location::of(member));
  }
  return dispersal.widest();
}

bool may_hide_records(std::span<const Member> members, const MemberTest& is_unheard) {
  const Separation unheard = widest_among(members, is_unheard);
  if (unheard == Separation::none || unheard == Separation::domains) return unheard == Separation::domains;
  const uint64_t domain = Location::of(*std::ranges::find_if(members, is_unheard)).domain;
  const auto seats_elsewhere = std::ranges::count_if(
      members, [&](const Member& member) { return member.has_seat && Location::of(member).domain != domain; });
  return 2 * seats_elsewhere <= std::ranges::count(members, true, &Member::has_seat);
}

}  // namespace framealign
