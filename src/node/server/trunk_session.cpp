#include "node/server/trunk_session.h"

#include "playout/barrier/timing.h"

namespace framealign {
namespace {

// A client that moves asks for frames that the node's other clients were sent a whole lead ago.
constexpr Duration kRememberedTime = kLead + 200ms;
constexpr size_t kMaxRememberedBytes = size_t{96} << 20;

}  // namespace

Result<> TrunkSession::on_message(Message& message) {
  return wire::dispatch<Carried, Pulse, ChannelClosed, Heartbeat>(message, [&]<class T>(const T& body) -> Result<> {
    if constexpr (std::is_same_v<T, Heartbeat>) {
      wire::send(link_, body);
    } else {
      handle(body, message.payload);
    }
    return {};
  });
}

void TrunkSession::handle(const Carried& message, Bytes& payload) {
  host_.hurry();
  if (message.channel > last_channel_) {
    last_channel_ = message.channel;
    auto [near, far] = PipeEnd::make_pair(host_, link_.peer(), link_.peer_address());
    far->lead_into(link_);
    channels_.open(message.channel, std::move(far));
    PipeEnd::offer(std::move(near), accept_);
  }
  channels_.deliver(message, std::move(payload));
}

void TrunkSession::handle(const Pulse& pulse, Bytes& /*payload*/) {
  const MachineTime too_old = host_.now() - kRememberedTime;
  for (; !sent_.empty() && (sent_.front().at < too_old || sent_bytes_ > kMaxRememberedBytes); ++oldest_sent_) {
    const Bytes& oldest = sent_.front().payload;
    numbers_.erase(oldest.view().data());
    sent_bytes_ -= oldest.size();
    sent_.pop_front();
  }
  wire::send(link_, Pulse{pulse.number, oldest_sent_});
}

void TrunkSession::carry(Carried message, Bytes payload) {
  if (!payload.empty()) {
    uint64_t& number = numbers_[payload.view().data()];
    if (number != 0 && sent_[number - oldest_sent_].payload.size() == payload.size()) {
      payload = {};
    } else {
      number = oldest_sent_ + sent_.size();
      sent_bytes_ += payload.size();
      sent_.push_back({payload, host_.now()});
    }
    message.payload = number;
  }
  wire::send(link_, message, std::move(payload));
}

}  // namespace framealign
