#pragma once

#include <sys/uio.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

namespace framealign::io {

enum class Flow : uint8_t { open, blocked, ended };

struct Transfer {
  size_t bytes = 0;
  Flow flow = Flow::open;  // what another call would find
  std::string why_ended;
};

// Moves a stream's bytes through a socket that never blocks.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual Transfer read(std::span<iovec> into) = 0;
  virtual Transfer write(std::span<iovec> from) = 0;  // with nothing, sends what is held
  virtual size_t held_bytes() const = 0;              // taken by write(), and not yet by the socket
  virtual size_t cost_per_byte() const = 0;           // in CPU, as a multiple of a plain byte's
  virtual bool is_duplex() const { return true; }     // one thread may read while another writes
};

class PlainTransport final : public Transport {
 public:
  explicit PlainTransport(int socket) : socket_(socket) {}
  Transfer read(std::span<iovec> into) override;
  Transfer write(std::span<iovec> from) override;
  size_t held_bytes() const override { return 0; }
  size_t cost_per_byte() const override { return 1; }

  // For bytes that were counted when they were taken, so its own count is zero.
  Transfer write_and_erase(std::vector<std::byte>& held);
  int handle() const { return socket_; }

 private:
  int socket_;
};

}  // namespace framealign::io
