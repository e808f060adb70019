#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <vector>

#include "platform/io/loop.h"

namespace framealign::io {

// Sockets that wake the loop whenever more comes to them. Asio has to be asked again after each read, with a system
// call for each socket. This takes two for all of them.
class ReadySet {
 public:
  explicit ReadySet(Loop& loop) : set_(loop.context()) {}

  [[nodiscard]] bool add(int socket, uint32_t id);
  void remove(int socket);

  bool has_any() const { return has_any_; }
  void take(std::vector<uint32_t>& ids);  // adds those to which something has come since the last call

 private:
  bool open();
  void wait();

  asio::posix::stream_descriptor set_;
  bool has_any_ = false;
  Lifetime lifetime_;
};

}  // namespace framealign::io
