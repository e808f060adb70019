#pragma once

#include <asio/thread_pool.hpp>
#include <list>
#include <memory>
#include <vector>

#include "media/common/srt_socket.h"

namespace framealign::media {

// A connection that another thread feeds, so that sending to it never waits. Destroying it hangs up.
class SrtReader {
 public:
  SrtReader(SrtSocket socket, asio::thread_pool& feeder);

  // False if it has fallen behind, so that these packets or some before them are lost.
  bool send(const Bytes& packets, int64_t sent_at);
  const SrtSocket& socket() const;

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  asio::thread_pool* feeder_;
};

// One UDP port for any number of readers. A libsrt listener sends from one thread, which carries about 0.4 Gbps, so the
// port has several: its lanes. It must outlive its readers.
class SrtPort {
 public:
  static Result<std::unique_ptr<SrtPort>> open(const Endpoint& at, SrtSocket::Admit admit);

  std::vector<SrtReader> accept();

 private:
  struct Lane {
    SrtSocket listener;
    asio::thread_pool feeder{1};
  };

  SrtSocket::Admit admit_;
  std::list<Lane> lanes_;
};

}  // namespace framealign::media
