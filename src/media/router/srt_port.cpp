#include "media/router/srt_port.h"

#include <algorithm>
#include <asio/post.hpp>
#include <atomic>
#include <thread>
#include <utility>

namespace framealign::media {
namespace {

// Readers land in lanes by chance, so there are enough that the fullest has room.
constexpr unsigned kFewestLanes = 4;
constexpr unsigned kMostLanes = 16;
// Waiting for the feeder, and shared with the stream's other readers. libsrt holds up to 12 MB more.
constexpr size_t kMaxQueuedBytes = size_t{8} << 20;

}  // namespace

struct SrtReader::Shared {
  SrtSocket socket;
  std::atomic<size_t> queued_bytes = 0;
  std::atomic<bool> overflowed = false;
};

SrtReader::SrtReader(SrtSocket socket, asio::thread_pool& feeder)
    : shared_(std::make_shared<Shared>()), feeder_(&feeder) {
  shared_->socket = std::move(socket);
}

bool SrtReader::send(const Bytes& packets, int64_t sent_at) {
  if (shared_->overflowed.exchange(false) || shared_->queued_bytes > kMaxQueuedBytes) return false;
  shared_->queued_bytes += packets.size();
  asio::post(*feeder_, [shared = shared_, packets, sent_at] {
    const Result<size_t> sent = shared->socket.send_some(packets.view(), sent_at);
    if (sent && *sent < packets.size()) shared->overflowed = true;
    shared->queued_bytes -= packets.size();
  });
  return true;
}

const SrtSocket& SrtReader::socket() const { return shared_->socket; }

Result<std::unique_ptr<SrtPort>> SrtPort::open(const Endpoint& at, SrtSocket::Admit admit) {
  auto port = std::make_unique<SrtPort>();
  port->admit_ = std::move(admit);
  const unsigned lanes = std::clamp(std::thread::hardware_concurrency() / 2, kFewestLanes, kMostLanes);
  return SrtSocket::listen_for_readers(at, lanes, port->admit_).map([&](std::vector<SrtSocket>&& listeners) {
    for (SrtSocket& listener : listeners) port->lanes_.emplace_back().listener = std::move(listener);
    return std::move(port);
  });
}

std::vector<SrtReader> SrtPort::accept() {
  std::vector<SrtReader> readers;
  for (Lane& lane : lanes_) {
    while (SrtSocket socket = lane.listener.accept()) readers.emplace_back(std::move(socket), lane.feeder);
  }
  return readers;
}

}  // namespace framealign::media
