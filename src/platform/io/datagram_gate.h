#pragma once

#include <asio/ip/udp.hpp>
#include <functional>
#include <map>

#include "platform/io/authorizer.h"

namespace framealign::io {

// Seals what one socket sends, and opens what it receives. Two keys must first have met, so it greets each node that it
// sends to, and again when that node has restarted or been replaced.
class DatagramGate {
 public:
  using Endpoint = asio::ip::udp::endpoint;
  using Transmit = std::function<void(const Endpoint& to, ByteView content, ByteView trailer)>;

  enum class Kind : uint8_t {
    sealed = 1,
    greeting = 2,      // the sender's voucher
    introduction = 3,  // the answer, with the node's
    unreadable = 4,    // a node's answer to a sealed datagram that it cannot open
  };

  // Ends every datagram. Answers echo the ticket, which shows whom they are from where a node has several addresses,
  // and which nobody off the path can guess.
  struct Label {
    uint64_t ticket = 0;
    Kind kind = Kind::sealed;
    FRAMEALIGN_FIELDS(ticket, kind)
  };
  static constexpr size_t kLabelBytes = sizeof(uint64_t) + sizeof(Kind);
  static constexpr size_t kMostAddedBytes = DatagramSeal::kMostAddedBytes + kLabelBytes;

  DatagramGate(Loop& loop, Authorizer& authorizer, Transmit transmit)
      : loop_(loop), authorizer_(authorizer), transmit_(std::move(transmit)) {}

  void send(const Endpoint& to, ByteView content);
  void reply(const Endpoint& to, const KeyId& asker, ByteView content);
  // Empty unless it has content from a trusted sender. It may close links, whose handlers may destroy this.
  std::optional<DatagramSeal::Opened> receive(ByteView datagram, const Endpoint& from);

 private:
  struct Destination {
    uint64_t ticket = 0;
    std::optional<KeyId> node;  // once it has introduced itself
    bool awaits_introduction = true;
    std::vector<std::byte> latest;  // sent, or sent again, when it does
  };

  void transmit(const Endpoint& to, ByteView content, std::vector<std::byte> trailer, Label label);
  void transmit_voucher(const Endpoint& to, Label label);
  void transmit_latest(const Endpoint& to, const Destination& destination);
  std::optional<DatagramSeal::Opened> open(ByteView body, const Endpoint& from, uint64_t ticket);
  bool answer_greeting(ByteView body, const Endpoint& from, uint64_t ticket);
  bool take_answer(ByteView body, Label label);

  Loop& loop_;
  Authorizer& authorizer_;
  Transmit transmit_;
  std::map<Endpoint, Destination> destinations_;
  MachineTime checks_paid_until_ = MachineTime::min();
};

}  // namespace framealign::io
