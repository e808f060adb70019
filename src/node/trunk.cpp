#include "node/trunk.h"

namespace framealign {

std::unique_ptr<Link> Trunk::open_channel(Link::Handler& handler) {
  auto [near, far] = PipeEnd::make_pair(host(), {.role = Role::node}, address().text());
  near->deliver_to(handler);
  if (up()) {
    wire::send(*far, Welcome{});  // the node has welcomed the trunk, so waiting for its word would waste a round trip
    channels_.open(++last_channel_, std::move(far));
  } else {
    wire::send(*far, Goodbye{"there is no trunk to it"});
  }
  return std::move(near);
}

void Trunk::pulse(MachineTime now) {
  maintain(now);
  if (!up()) return;
  send(Pulse{++last_pulse_});
  lag_.asked(last_pulse_, now);
}

Duration Trunk::silence(MachineTime now) const {
  return up() ? lag_.waiting(now) - least_round_trip_.value_or(0ns) : Duration::max();
}

void Trunk::on_up() {
  lag_.reset();
  least_round_trip_.reset();
}

void Trunk::on_down() {
  channels_.close_all();
  payloads_.clear();
  oldest_payload_ = 1;
}

Result<> Trunk::handle(Message& message) {
  return wire::dispatch<Carried, Pulse, ChannelClosed>(message,
                                                       [&](const auto& body) { return take(body, message.payload); });
}

Result<> Trunk::take(const Carried& message, Bytes& payload) {
  if (message.payload != 0) {
    const uint64_t place = message.payload - oldest_payload_;
    if (!payload.empty() && place == payloads_.size()) payloads_.push_back(std::move(payload));
    if (place >= payloads_.size()) return failure("it named a payload that it has not sent");
    payload = payloads_[place];
  }
  if (message.type != static_cast<uint8_t>(Welcome::kType)) channels_.deliver(message, std::move(payload));
  return {};
}

Result<> Trunk::take(const ChannelClosed& message, Bytes& /*payload*/) {
  channels_.close(message.channel);
  return {};
}

Result<> Trunk::take(const Pulse& answer, Bytes& /*payload*/) {
  const MachineTime now = host().now();
  const Duration round_trip = lag_.waiting(now);
  least_round_trip_ = std::min(least_round_trip_.value_or(round_trip), round_trip);
  lag_.answered(answer.number, now);
  for (; oldest_payload_ < answer.oldest_payload && !payloads_.empty(); ++oldest_payload_) payloads_.pop_front();
  return {};
}

}  // namespace framealign
