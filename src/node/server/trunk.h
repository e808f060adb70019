#pragma once

#include <deque>
#include <map>

#include "cluster/links/node_link.h"
#include "node/server/channels.h"

namespace framealign {

// The dialling side of a trunk: a link to another node that is always open, so that a link over it needs no handshake.
// It checks each frame against its hash, so the barriers behind it need not.
class Trunk : public NodeLink, private Channels::Carrier {
 public:
  Trunk(Host& host, const Address& address, const Hello& hello) : NodeLink(host, address, hello) {}

  void open_channel(std::unique_ptr<PipeEnd> far) { channels_.open(++last_channel_, std::move(far)); }
  bool in_use() const { return !channels_.empty(); }
  void pulse(MachineTime now);
  // How long an answer to a pulse is overdue. The longest of times while the trunk is down.
  Duration silence(MachineTime now) const;

 private:
  struct Payload {
    Bytes bytes;
    uint64_t hash = 0;
  };

  void on_up() override;
  void on_down() override;
  Result<> handle(Message& message) override;
  Result<> take(const Carried& message, Bytes& payload);
  Result<> take(const ChannelClosed& message, Bytes& payload);
  Result<> take(const Pulse& answer, Bytes& payload);
  void carry(Carried message, Bytes payload) override;
  void carry(const ChannelClosed& message) override;

  uint64_t last_channel_ = 0;
  std::map<uint64_t, Carried> waiting_hellos_;  // of channels that were opened while the trunk was down
  uint64_t last_pulse_ = 0;
  Lag lag_;
  std::deque<Payload> payloads_;
  uint64_t oldest_payload_ = 1;  // its number
  Channels channels_{*this};
};

}  // namespace framealign
