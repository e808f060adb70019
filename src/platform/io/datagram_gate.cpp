#include "platform/io/datagram_gate.h"

#include <algorithm>

namespace framealign::io {
namespace {

// Anyone can send a greeting, and its check must not take the loop from the frames. An honest sender tries again.
constexpr Duration kTimePerCheck = 1ms;
constexpr int kChecksAtOnce = 16;

}  // namespace

void DatagramGate::send(const Endpoint& to, ByteView content) {
  const auto [place, is_new] = destinations_.try_emplace(to);
  Destination& destination = place->second;
  if (is_new) fill_with_random(std::as_writable_bytes(std::span(&destination.ticket, 1)));
  destination.latest.assign(content.begin(), content.end());
  transmit_latest(to, destination);
}

void DatagramGate::reply(const Endpoint& to, const KeyId& asker, ByteView content) {
  transmit(to, content, authorizer_.seal_reply(content, asker), {});
}

void DatagramGate::transmit_latest(const Endpoint& to, const Destination& destination) {
  if (!destination.node) return transmit_voucher(to, {destination.ticket, Kind::greeting});
  transmit(to, destination.latest, authorizer_.datagrams().seal(destination.latest, *destination.node),
           {destination.ticket});
}

void DatagramGate::transmit_voucher(const Endpoint& to, Label label) {
  transmit(to, {}, wire::encode(authorizer_.datagrams().voucher()), label);
}

void DatagramGate::transmit(const Endpoint& to, ByteView content, std::vector<std::byte> trailer, Label label) {
  wire::append(trailer, label);
  transmit_(to, content, trailer);
}

std::optional<DatagramSeal::Opened> DatagramGate::receive(ByteView datagram, const Endpoint& from) {
  const size_t size = datagram.size() - std::min(datagram.size(), kLabelBytes);
  const ByteView body = datagram.first(size);
  const std::optional<Label> label = wire::decode<Label>(datagram.subspan(size));
  if (label && label->kind == Kind::sealed) return open(body, from, label->ticket);
  const bool taken =
      label && (label->kind == Kind::greeting ? answer_greeting(body, from, label->ticket) : take_answer(body, *label));
  if (!taken) loop_.count("datagram_refused");
  return std::nullopt;
}

std::optional<DatagramSeal::Opened> DatagramGate::open(ByteView body, const Endpoint& from, uint64_t ticket) {
  Loop& loop = loop_;
  std::optional<DatagramSeal::Opened> opened = authorizer_.datagrams().open(body);
  if (!opened && authorizer_.is_node()) transmit(from, {}, {}, {ticket, Kind::unreadable});
  if (opened && opened->content.size() <= kMaxDatagramBytes && authorizer_.trusts(*opened)) return opened;
  loop.count("datagram_refused");
  return std::nullopt;
}

bool DatagramGate::answer_greeting(ByteView body, const Endpoint& from, uint64_t ticket) {
  const std::optional<Voucher> voucher = wire::decode<Voucher>(body);
  if (!voucher || !authorizer_.is_node()) return false;
  if (!authorizer_.datagrams().has_met(voucher->key)) {
    if (checks_paid_until_ > loop_.now()) return false;
    checks_paid_until_ = std::max(checks_paid_until_, loop_.now() - kChecksAtOnce * kTimePerCheck) + kTimePerCheck;
  }
  if (!authorizer_.meet(*voucher)) return false;
  transmit_voucher(from, {ticket, Kind::introduction});
  return true;
}

bool DatagramGate::take_answer(ByteView body, Label label) {
  const auto found =
      std::ranges::find(destinations_, label.ticket, [](const auto& each) { return each.second.ticket; });
  if (found == destinations_.end()) return false;
  auto& [to, destination] = *found;
  if (label.kind == Kind::unreadable) {
    destination.awaits_introduction = true;
    transmit_voucher(to, {destination.ticket, Kind::greeting});
    return true;
  }
  const std::optional<Voucher> voucher = wire::decode<Voucher>(body);
  if (label.kind != Kind::introduction || !voucher) return false;
  if (!destination.awaits_introduction) return true;
  if (role_of(voucher->key) != Role::node || !authorizer_.meet(*voucher)) return false;
  destination.node = voucher->key;
  destination.awaits_introduction = false;
  transmit_latest(to, destination);
  return true;
}

}  // namespace framealign::io
