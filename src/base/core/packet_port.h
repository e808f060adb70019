#pragma once

#include <memory>
#include <span>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace framealign {

// One end of a link's lane: packets to and from the same peer, which may be lost or reordered, but are never altered or
// repeated. The end that accepted the link can send only once it has heard from the other.
class PacketPort {
 public:
  struct Reader {
    virtual ~Reader() = default;
    // Must not destroy a port. Past `bytes`, the packet has zeros up to `size`, which only the simulator leaves out.
    // `arrived` is the kernel's stamp.
    virtual void on_packet(ByteView bytes, size_t size, MachineTime arrived) = 0;
  };
  struct Handler : Reader {
    virtual void on_packets_read() = 0;  // after each batch
    // Takes the next batch in place of this, on any thread, while the loop goes on. Null if nothing can just now.
    // on_packets_read() then ends the loan, even after an empty batch.
    virtual std::shared_ptr<Reader> lend_reader() { return nullptr; }
  };
  using Allocator = std::shared_ptr<std::byte[]> (*)(size_t bytes);  // any thread may call it

  virtual ~PacketPort() = default;
  virtual size_t largest_packet() const = 0;  // by the route, which may change. The path may carry less.
  // Copies one packet, with zeros up to `size`. Packets of one size cost least, since they leave as one train.
  virtual void send(std::span<const ByteView> pieces, size_t size) = 0;
  // Pieces that lie in this payload may be read when they leave, in place of being copied at once.
  virtual void share(const Bytes& /*payload*/) {}
  virtual void flush() = 0;  // what finds the socket full is lost
  virtual Allocator allocator() const {
    return [](size_t bytes) { return std::make_shared<std::byte[]>(bytes); };
  }
  virtual bool carries_stand_ins() const { return false; }
};

}  // namespace framealign
