#include "cluster/conductor/peers.h"

#include <algorithm>

namespace framealign::conductor {
namespace {

constexpr Duration kMemory = 10s;
constexpr Duration kNamesakeMemory = 3 * kLease;
constexpr size_t kMaxHostBytes = 255;

bool well_formed(const Beacon& beacon) {
  const Status& status = beacon.status;
  return (beacon.type == BeaconType::call || beacon.type == BeaconType::answer) &&
         speaks_any_of(beacon.version, beacon.newest_version) && status.office <= Office::leading &&
         status.fitness <= Fitness::fit && status.intent <= Intent::leave &&
         status.address.host.size() <= kMaxHostBytes && !status.address.is_local_socket() && check_name(status.name) &&
         status.second_address.host.size() <= kMaxHostBytes &&
         (status.second_address.host.empty() || !status.second_address.is_local_socket()) &&
         (status.rack.empty() || check_name(status.rack));
}

}  // namespace

Peers::Peers(Host& host, std::string own_name)
    : host_(host), own_name_(std::move(own_name)), instance_(host.random() | 1) {}

Stamp Peers::stamp() {
  last_stamp_ = std::max(host_.now(), last_stamp_ + 1ns);
  return {instance_, last_stamp_};
}

std::optional<Peers::Heard> Peers::hear(const Datagram& datagram) {
  if (!datagram.sender.may(Action::act_as_node)) return std::nullopt;
  auto beacon = wire::decode<Beacon>(datagram.bytes);
  if (!beacon || !well_formed(*beacon) || beacon->status.name == own_name_) return std::nullopt;

  const MachineTime now = host_.now();
  Heard heard{std::move(*beacon)};
  const Stamp& echo = heard.beacon.echo;
  heard.believed =
      echo.instance == instance_ && echo.time > now - kLease && echo.time <= last_stamp_ && admit(heard.beacon, now);
  if (!heard.believed) return heard;

  Peer& peer = table_[heard.beacon.status.name];
  heard.newest = peer.stamp.instance != heard.beacon.stamp.instance || peer.stamp.time < heard.beacon.stamp.time;
  if (heard.newest) peer = {heard.beacon.status, heard.beacon.stamp, now, peer.answered, heard.beacon.newest_version};
  if (heard.beacon.type == BeaconType::answer && echo.time > peer.answered.time)
    peer.answered = {heard.beacon.stamp.instance, echo.time};
  return heard;
}

// A name passes to a process at another address only once its holder has been silent for a lease.
bool Peers::admit(const Beacon& beacon, MachineTime now) {
  const Peer* holder = find(beacon.status.name);
  if (holder == nullptr) return table_.size() < kMaxMembers;
  if (!holder->live(now)) return true;
  if (holder->status.address == beacon.status.address) {
    const bool is_there = beacon.type == BeaconType::answer || beacon.stamp.instance == holder->answered.instance;
    return is_there || !runs_beside(*holder, note_namesake(beacon, now));
  }
  note_namesake(beacon, now);
  if (now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    host_.log(Severity::warning,
              fmt::format("the node at {} is ignored until the one at {}, also named {}, has stopped",
                          beacon.status.address.text(), holder->status.address.text(), beacon.status.name));
  }
  return false;
}

const Peers::Namesake& Peers::note_namesake(const Beacon& beacon, MachineTime now) {
  Namesake& namesake = namesakes_[beacon.status.name];
  if (namesake.instance != beacon.stamp.instance) namesake = {beacon.status.address, now, now, beacon.stamp.instance};
  namesake.last_heard = now;
  return namesake;
}

// Neither is the other's earlier life, since each has answered something that was sent after the other was heard.
bool Peers::runs_beside(const Peer& holder, const Namesake& namesake) const {
  return holder.answered.instance != namesake.instance && namesake.last_heard > namesake.first_heard + kLease &&
         holder.answered.time > std::max(namesake.first_heard, host_.now() - kLease);
}

void Peers::answer(const Datagram& datagram, const Beacon& call, const Status& own, bool granted) {
  datagram.reply(wire::encode(
      Beacon{.type = BeaconType::answer, .stamp = stamp(), .echo = call.stamp, .granted = granted, .status = own}));
}

void Peers::call(const std::array<DatagramSocket*, kMostNetworks>& sockets, const Member& member, const Status& own) {
  const Peer* peer = find(member.name);
  const bool is_live = peer != nullptr && peer->live(host_.now());
  const auto beacon = wire::encode(Beacon{.stamp = stamp(), .echo = peer ? peer->stamp : Stamp{}, .status = own});
  sockets[0]->send(is_live ? peer->status.address : member.address, beacon);
  const Address& second = is_live ? peer->status.second_address : member.second_address;
  if (!second.host.empty()) sockets[1]->send(second, beacon);
}

void Peers::forget_the_long_silent() {
  std::erase_if(table_, [now = host_.now()](const auto& entry) { return now - entry.second.heard > kMemory; });
  std::erase_if(namesakes_,
                [now = host_.now()](const auto& entry) { return now - entry.second.last_heard > kNamesakeMemory; });
}

// One that starts just after the holder has died is its replacement.
std::vector<Member> Peers::namesakes() const {
  std::vector<Member> found;
  for (const auto& [name, namesake] : namesakes_) {
    const Peer* holder = find_live(name);
    if (holder == nullptr) continue;
    const bool is_elsewhere = holder->status.address != namesake.address;
    if (is_elsewhere ? holder->heard > namesake.first_heard : runs_beside(*holder, namesake))
      found.push_back({name, namesake.address});
  }
  return found;
}

std::vector<uint64_t> Peers::ignored_instances() const {
  std::vector<uint64_t> instances;
  for (const auto& [name, namesake] : namesakes_) {
    const Peer* holder = find_live(name);
    if (holder != nullptr && holder->status.address == namesake.address && runs_beside(*holder, namesake))
      instances.push_back(namesake.instance);
  }
  return instances;
}

const Peer* Peers::find(std::string_view name) const {
  const auto found = table_.find(name);
  return found == table_.end() ? nullptr : &found->second;
}

const Peer* Peers::find_live(std::string_view name) const {
  const Peer* peer = find(name);
  return peer != nullptr && peer->live(host_.now()) ? peer : nullptr;
}

}  // namespace framealign::conductor
