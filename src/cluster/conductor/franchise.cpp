#include "cluster/conductor/franchise.h"

#include <algorithm>

namespace framealign::conductor {
namespace {

std::optional<uint64_t> disk_of(const Charter& charter, std::string_view member) {
  const auto found = std::ranges::find(charter.disks, member, &AdmittedDisk::member);
  return found == charter.disks.end() ? std::nullopt : std::optional(found->disk);
}

}  // namespace

Franchise::Franchise(Host& host, const Peers& peers, const Seats& seats, std::string own_name, Enrolment remembered)
    : host_(host), peers_(peers), seats_(seats), own_name_(std::move(own_name)), own_(std::move(remembered)) {
  if (own_.disk == 0) own_.disk = peers.instance();
}

void Franchise::describe(Status& own) const {
  own.disk = own_.disk;
  own.is_admitted = own_.is_admitted;
  own.charter = own_.charter.version;
  own.charter_kept = kept_;
  own.vacancies_stay = charter().plan.vacancies_stay;
  own.misses_a_member = misses_a_member();
}

const Peer* Franchise::seated_peer(const std::string& holder) const {
  const Peer* peer = peers_.find_live(holder);
  return peer != nullptr && peer->status.seats_hash == seats_.hash() ? peer : nullptr;
}

// By the newest charter that an admitted seat has, or else that any keepsake had.
bool Franchise::vacancies_stay() const {
  std::tuple newest{own_.is_admitted, charter().version, charter().plan.vacancies_stay};
  for (const std::string& holder : seats_.holders()) {
    if (const Peer* peer = seated_peer(holder); peer != nullptr)
      newest = std::max(newest, {peer->status.is_admitted, peer->status.charter, peer->status.vacancies_stay});
  }
  return std::get<2>(newest);
}

bool Franchise::misses_a_member() const {
  return std::ranges::any_of(charter().disks, [&](const AdmittedDisk& disk) {
    return disk.member != own_name_ && peers_.find_live(disk.member) == nullptr;
  });
}

bool Franchise::every_seat_is_present() const {
  return std::ranges::all_of(seats_.holders(), [&](const std::string& holder) {
    if (holder.empty()) return vacancies_stay();
    if (holder == own_name_) return !misses_a_member();
    const Peer* peer = seated_peer(holder);
    return peer != nullptr && !peer->status.misses_a_member;
  });
}

Holding Franchise::holding_of(size_t seat, const Member& holder) const {
  const uint64_t identity = hash_of(wire::encode(holder.address), hash_of(bytes_of(holder.name)));
  if (seat >= charter().holdings.size()) return {identity, seats_.named_in(seat) != Edition{} ? 1U : 0U};
  const Holding& last = charter().holdings[seat];
  return {identity, last.holder == identity || last.holder == 0 ? last.turn : last.turn + 1};
}

bool Franchise::counts(const Status& voter) const {
  if (!voter.is_admitted) return every_seat_is_present();
  return voter.charter > charter().version || disk_of(charter(), voter.name).value_or(voter.disk) == voter.disk;
}

bool Franchise::may_back(uint64_t candidates_charter) const {
  if (candidates_charter < charter().version) return false;
  // A blank disk goes by what the other seats remember.
  return own_.is_admitted || std::ranges::none_of(seats_.holders(), [&](const std::string& holder) {
           const Peer* peer = seated_peer(holder);
           return peer != nullptr && peer->status.charter > candidates_charter;
         });
}

bool Franchise::adopt(Charter charter) {
  if (charter.version <= own_.charter.version) return false;
  own_.charter = std::move(charter);
  if (disk_of(own_.charter, own_name_).value_or(own_.disk) != own_.disk) own_.is_admitted = false;
  look_for_admission();
  return true;
}

bool Franchise::has_admitted_majority() const {
  const auto admitted = std::ranges::count_if(seats_.holders(), [&](const std::string& holder) {
    const Peer* peer = seated_peer(holder);
    return holder == own_name_ ? own_.is_admitted : peer != nullptr && peer->status.is_admitted && counts(peer->status);
  });
  return 2 * static_cast<size_t>(admitted) > seats_.count();
}

Result<> Franchise::raise_protocol(std::span<const Member> members) {
  for (const Member& member : members) {
    if (member.name == own_name_) continue;
    const Peer* peer = peers_.find_live(member.name);
    if (peer == nullptr) return failure("the conductor does not hear node {}", member.name);
    if (peer->newest_version < kNewestVersion) return failure("node {} runs an earlier release", member.name);
  }
  ordered_protocol_ = kNewestVersion;
  return {};
}

// The newest that all speak. One that is silent may run the last release.
uint16_t Franchise::founding_protocol() const {
  uint16_t protocol = kNewestVersion;
  for (const Peer& peer : peers_.live()) protocol = std::min(protocol, peer.newest_version);
  return every_seat_is_present() ? protocol : kOldestVersion;
}

bool Franchise::revise(std::span<const Member> members, const SeatPlan& plan, ClusterTime now, bool leads_by_order) {
  // A conductor that failed may have given its last charter to only some nodes.
  uint64_t highest = charter().version;
  for (const Peer& peer : peers_.live()) highest = std::max(highest, peer.status.charter);
  const uint16_t protocol =
      std::max(highest == 0 ? founding_protocol() : charter().protocol, std::exchange(ordered_protocol_, 0));
  Charter next{.protocol = protocol, .seats = seats_.holders(), .plan = plan};
  for (const Member& member : members) {
    const Peer* peer = peers_.find_live(member.name);
    std::optional<uint64_t> disk = peer != nullptr ? peer->status.disk : disk_of(charter(), member.name);
    if (member.name == own_name_) disk = own_.disk;
    if (disk) next.disks.push_back({member.name, *disk});
  }
  next.holdings = charter().holdings;
  next.holdings.resize(seats_.count());
  for (const Member& member : members) {
    if (const auto seat = seats_.seat_of(member.name)) next.holdings[*seat] = holding_of(*seat, member);
  }
  const bool lacks_witnesses = !has_admitted_majority() && (leads_by_order || every_seat_is_present());
  const bool is_news = next.disks != charter().disks || next.seats != charter().seats || plan != charter().plan ||
                       protocol != charter().protocol || next.holdings != charter().holdings;
  if (highest == charter().version && !is_news && (charter().is_founding || !lacks_witnesses)) return false;
  next.is_founding = lacks_witnesses;
  // By the time, so that two conductors who do not know of each other never give two charters one version.
  next.version = std::max(highest + 1, static_cast<uint64_t>(to_ns(now)));
  return adopt(std::move(next));
}

size_t Franchise::witnesses() const {
  return static_cast<size_t>(std::ranges::count_if(charter().seats, [&](const std::string& holder) {
    const Peer* peer = seated_peer(holder);
    return peer != nullptr && peer->status.charter_kept >= charter().version;
  }));
}

bool Franchise::majority_has_kept_charter() const {
  const bool counts_itself = has_kept_charter() && seats_.seat_of(own_name_);
  return 2 * (witnesses() + (counts_itself ? 1 : 0)) > seats_.count();
}

void Franchise::look_for_admission() {
  if (own_.is_admitted || disk_of(charter(), own_name_) != own_.disk) return;
  if (!charter().is_founding && 2 * witnesses() <= charter().seats.size()) return;
  own_.is_admitted = true;
  host_.count("conductor_disk_admitted");
}

}  // namespace framealign::conductor
