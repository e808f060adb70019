#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/core/host.h"
#include "base/core/lifetime.h"

namespace framealign {

// One end of a link inside a process. Payloads pass by reference.
class PipeEnd final : public Link {
 public:
  struct Pair {
    std::unique_ptr<PipeEnd> near;
    std::unique_ptr<PipeEnd> far;
  };
  // Both ends name this peer.
  static Pair make_pair(Host& host, const Identity& peer, const std::string& peer_address);

  PipeEnd(Host& host, Identity peer, std::string peer_address);
  PipeEnd(const PipeEnd&) = delete;
  PipeEnd& operator=(const PipeEnd&) = delete;
  ~PipeEnd() override;

  // Gives `end` to a listener, which may drop it.
  static void offer(std::unique_ptr<PipeEnd> end, const Listener::Accept& accept);
  void deliver_to(Handler& handler) { handler_ = &handler; }
  // What this end receives goes on over `onward`, so that link's queue counts as the sender's.
  void lead_into(const Link& onward) { onward_ = &onward; }

  // For a receiver that may keep payloads long: one that is shared can pin a whole block of the driver's input.
  void receive_copies() { receives_copies_ = true; }

  void send(uint8_t type, ByteView body, Bytes payload) override;
  size_t queued_bytes() const override;
  const Identity& peer() const override { return peer_; }
  std::string peer_address() const override { return peer_address_; }

 private:
  struct Inbox {
    struct Item {
      uint8_t type = 0;
      size_t body_bytes = 0;
      Bytes payload;
    };
    std::vector<Item> items;
    std::vector<std::byte> bodies;
    size_t payload_bytes = 0;
  };

  void wake();
  void deliver();

  Host& host_;
  Identity peer_;
  std::string peer_address_;
  PipeEnd* other_ = nullptr;
  Handler* handler_ = nullptr;
  const Link* onward_ = nullptr;
  bool receives_copies_ = false;
  Inbox inbox_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace framealign
