#include "node/server/trunk.h"

#include "base/wire/store_messages.h"

namespace framealign {

void Trunk::carry(Carried message, Bytes payload) {
  if (!up()) {
    waiting_hellos_.emplace(message.channel, std::move(message));
    return;
  }
  send(message, std::move(payload));
  if (message.type != static_cast<uint8_t>(Hello::kType)) return;
  // The node has welcomed the trunk, so waiting for its word on a channel would waste a round trip.
  const std::vector<std::byte> welcome = wire::encode(Welcome{});
  channels_.deliver({message.channel, static_cast<uint8_t>(Welcome::kType), 0, std::string(text_of(welcome))}, {});
}

void Trunk::carry(const ChannelClosed& message) {
  waiting_hellos_.erase(message.channel);
  send(message);
}

void Trunk::pulse(MachineTime now) {
  maintain(now);
  if (!up()) return;
  send(Pulse{++last_pulse_});
  lag_.asked(last_pulse_, now);
}

Duration Trunk::silence(MachineTime now) const { return up() ? lag_.waiting(now) - lag_.distance() : Duration::max(); }

void Trunk::on_up() {
  lag_.reset();
  for (auto& [channel, hello] : std::exchange(waiting_hellos_, {})) carry(std::move(hello), {});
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
  const uint64_t place = message.payload - oldest_payload_;
  const bool is_repeat = message.payload != 0 && payload.empty();
  if (is_repeat && place >= payloads_.size()) return failure("it named a payload that it has not sent");
  if (!is_repeat && !payload.empty()) {
    if (place != payloads_.size()) return failure("it numbered a payload out of turn");
    payloads_.push_back({std::move(payload)});
    payloads_.back().hash = hash_of(payloads_.back().bytes.view());
  }
  static const Payload kNone{{}, hash_of({})};
  const Payload& carried = message.payload != 0 ? payloads_[place] : kNone;
  if (message.type == static_cast<uint8_t>(Delivery::kType)) {
    const auto frame = wire::decode<Delivery>(bytes_of(message.body));
    if (!frame || (frame->with_payload && frame->header.hash != carried.hash))
      return failure("it sent a damaged frame");
  }
  if (message.type != static_cast<uint8_t>(Welcome::kType)) channels_.deliver(message, carried.bytes);
  return {};
}

Result<> Trunk::take(const ChannelClosed& message, Bytes& /*payload*/) {
  channels_.close(message.channel);
  return {};
}

Result<> Trunk::take(const Pulse& answer, Bytes& /*payload*/) {
  lag_.answered(answer.number, host().now());
  for (; oldest_payload_ < answer.oldest_payload && !payloads_.empty(); ++oldest_payload_) payloads_.pop_front();
  return {};
}

}  // namespace framealign
