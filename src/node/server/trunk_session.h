#pragma once

#include <deque>
#include <unordered_map>

#include "cluster/links/session.h"
#include "node/server/channels.h"

namespace framealign {

// The answering side of a trunk. The node accepts each channel like any other link. A payload that several channels
// send within a second or so crosses once.
class TrunkSession : public Session, private Channels::Carrier {
 public:
  TrunkSession(Host& host, Link& link, Listener::Accept accept)
      : host_(host), link_(link), accept_(std::move(accept)) {}

  Result<> on_message(Message& message) override;

 private:
  struct Sent {
    Bytes payload;  // while it is held, no other payload can have its address
    MachineTime at;
  };

  void handle(const Carried& message, Bytes& payload);
  void handle(const ChannelClosed& message, Bytes& /*payload*/) { channels_.close(message.channel); }
  void handle(const Pulse& pulse, Bytes& payload);
  void carry(Carried message, Bytes payload) override;
  void carry(const ChannelClosed& message) override { wire::send(link_, message); }

  Host& host_;
  Link& link_;
  Listener::Accept accept_;
  uint64_t last_channel_ = 0;
  std::deque<Sent> sent_;
  uint64_t oldest_sent_ = 1;  // its number
  size_t sent_bytes_ = 0;
  std::unordered_map<const std::byte*, uint64_t> numbers_;
  Channels channels_{*this};
};

}  // namespace framealign
