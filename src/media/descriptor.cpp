#include "media/descriptor.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/ip/multicast.hpp>
#include <asio/ip/udp.hpp>
#include <cerrno>
#include <system_error>

namespace framealign::media {
namespace {

constexpr int kReceiveBufferBytes = 8 << 20;  // a keyframe comes as one burst; net.core.rmem_max caps this
constexpr mode_t kFileMode = 0666;

auto last_error(std::string_view action) {
  return failure("cannot {}: {}", action, std::generic_category().message(errno));
}

}  // namespace

Result<Descriptor> Descriptor::open(const std::string& path, int flags) {
  const int number = ::open(path.c_str(), flags | O_CLOEXEC, kFileMode);
  if (number < 0) return last_error("open " + path);
  return Descriptor(number);
}

Result<Descriptor> Descriptor::listen_udp(const Address& numeric) try {
  const asio::ip::udp::endpoint at(asio::ip::make_address(numeric.host), numeric.port);
  asio::io_context context;
  asio::ip::udp::socket socket(context, at);
  socket.set_option(asio::socket_base::receive_buffer_size(kReceiveBufferBytes));
  if (at.address().is_multicast()) socket.set_option(asio::ip::multicast::join_group(at.address()));
  return Descriptor(socket.release());
} catch (const std::system_error& error) {
  return failure("cannot listen at {}: {}", numeric.text(), error.code().message());
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  std::swap(number_, other.number_);
  return *this;
}

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

bool Descriptor::readable_within(Duration wait) const {
  pollfd watched{.fd = number_, .events = POLLIN, .revents = 0};
  return ::poll(&watched, 1, static_cast<int>(wait / 1ms)) > 0;
}

Result<size_t> Descriptor::read(std::span<std::byte> into) const {
  const ssize_t size = TEMP_FAILURE_RETRY(::read(number_, into.data(), into.size()));
  if (size < 0) return last_error("read");
  return static_cast<size_t>(size);
}

Result<> Descriptor::write(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(number_, bytes.data(), bytes.size()));
    if (size < 0) return last_error("write");
    bytes = bytes.subspan(static_cast<size_t>(size));
  }
  return {};
}

Result<> Descriptor::cut_to(uint64_t length) const {
  const auto end = static_cast<off_t>(length);
  const off_t size = ::lseek(number_, 0, SEEK_END);
  if (size < end) return failure("it has lost its last {} bytes since it was written", end - size);
  if (size > end && (::ftruncate(number_, end) != 0 || ::lseek(number_, end, SEEK_SET) < 0)) return last_error("cut");
  return {};
}

Result<> Descriptor::sync() const {
  if (::fdatasync(number_) != 0) return last_error("sync");
  return {};
}

}  // namespace framealign::media
