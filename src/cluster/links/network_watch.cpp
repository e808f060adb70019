#include "cluster/links/network_watch.h"

#include <algorithm>
#include <set>

#include "base/wire/time_messages.h"

namespace framealign {
namespace {

constexpr Duration kRoundInterval = 400ms;
constexpr Duration kTimeToAnswer = 750ms;
constexpr Duration kRouteInterval = 3s;
constexpr int kRoundsOfSilence = 4;  // in a row, so to several members: one node's dead cable is for it to report

}  // namespace

std::vector<const Member*> NetworkWatch::members_on_both() const {
  const auto own = std::ranges::find(view_.members, own_node_, &Member::name);
  std::vector<const Member*> members;
  for (const Member& member : view_.members) {
    const bool is_here = own != view_.members.end() && own->address.host == member.address.host;
    if (member.has_two_networks() && !is_here && member.state != MemberState::absent) members.push_back(&member);
  }
  return members;
}

void NetworkWatch::maintain(MachineTime now) {
  if (now < next_round_) return;
  next_round_ = now + kRoundInterval;
  for (; !rounds_.empty() && now - rounds_.front().sent > kTimeToAnswer; rounds_.pop_front()) judge(rounds_.front());
  const std::vector<const Member*> members = members_on_both();
  if (members.empty()) {
    silences_ = {};
    shared_interface_.clear();
    return;
  }
  probe(*members[turn_++ % members.size()], now);
  if (now < next_look_at_routes_) return;
  next_look_at_routes_ = now + kRouteInterval;
  shared_interface_ = find_shared_interface(members);
}

void NetworkWatch::probe(const Member& member, MachineTime now) {
  if (!socket_) socket_ = host_.open_datagrams({}, std::bind_front(&NetworkWatch::on_reply, this)).value_or(nullptr);
  if (!socket_) return;
  const Round& round = rounds_.emplace_back(Round{host_.random(), now});
  for (const Network network : kNetworks) {
    std::vector<std::byte> bytes = wire::encode(TimeProbe{.nonce = round.first_nonce + network});
    bytes.resize(wire::encoded_size(TimeReply{}));
    socket_->send(member.address_on(network), bytes);
  }
}

void NetworkWatch::on_reply(const Datagram& datagram) {
  const auto reply = wire::decode<TimeReply>(datagram.bytes);
  for (Round& round : rounds_) {
    if (!reply || reply->nonce - round.first_nonce >= kMostNetworks) continue;
    round.answered.at(reply->nonce - round.first_nonce) = true;
    silences_.at(reply->nonce - round.first_nonce) = {};
  }
}

void NetworkWatch::judge(const Round& round) {
  for (const Network network : kNetworks) {
    if (round.answered.at(network) || !round.answered.at(other_than(network))) continue;
    if (Silence& silence = silences_.at(network); silence.rounds++ == 0) silence.since = round.sent;
  }
}

std::string NetworkWatch::find_shared_interface(const std::vector<const Member*>& members) const {
  std::set<std::string> to_first;
  for (const Member* member : members) to_first.insert(host_.interface_toward(member->address));
  to_first.erase("");
  for (const Member* member : members) {
    if (std::string interface = host_.interface_toward(member->second_address); to_first.contains(interface))
      return interface;
  }
  return {};
}

NetworkReport NetworkWatch::report() const {
  NetworkReport report{.shared_interface = shared_interface_};
  for (const Network network : kNetworks) {
    const Silence& silence = silences_.at(network);
    if (silence.rounds >= kRoundsOfSilence) report.note_silent(network, host_.now() - silence.since);
  }
  return report;
}

}  // namespace framealign
