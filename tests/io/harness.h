#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <list>
#include <optional>
#include <random>

#include "platform/access/files.h"
#include "platform/io/real_host.h"

namespace framealign::testing {

inline constexpr Duration kPatience = 20s;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline sockaddr_in loopback_at(uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}}; }

inline Descriptor new_socket(int type) {
  const int handle = socket(AF_INET, type, 0);
  if (handle < 0) throw std::runtime_error(errno_text());
  return Descriptor(handle);
}

// For TCP and UDP. It is below the ports that the kernel hands out, so no other test's client takes it meanwhile.
inline Address free_address() {
  std::random_device random;
  while (true) {
    const uint16_t port = std::uniform_int_distribution<uint16_t>(10000, 32000)(random);
    const sockaddr_in address = loopback_at(port);
    const auto is_free = [&](int type) {
      return bind(new_socket(type).get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
    };
    if (is_free(SOCK_STREAM) && is_free(SOCK_DGRAM)) return {"127.0.0.1", port};
  }
}

// A blocking socket that bypasses the driver.
inline Descriptor raw_connection(const Address& to) {
  Descriptor connection = new_socket(SOCK_STREAM);
  const sockaddr_in address = loopback_at(to.port);
  invariant(connect(connection.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  return connection;
}

// Sockets that `work` opens belong to "nobody". It takes root.
inline void as_another_user(const std::function<void()>& work) {
  constexpr uid_t kNobody = 65534;
  setfsuid(kNobody);
  work();
  setfsuid(0);
}

inline std::array<Descriptor, 2> socket_pair() {
  std::array<int, 2> pair{};
  invariant(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()) == 0);
  return {Descriptor(pair[0]), Descriptor(pair[1])};
}

inline void raw_send(const Descriptor& connection, ByteView bytes) {
  invariant(send(connection.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes));
}

inline Bytes noise(size_t size, uint64_t seed) {
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
  std::ranges::generate(words, std::mt19937_64(seed));
  return Bytes::copy_of(std::as_bytes(std::span(words)).first(size));
}

inline std::string text_of(ByteView bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

class TempFolder {
 public:
  TempFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "framealign-XXXXXX";
    invariant(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  TempFolder(const TempFolder&) = delete;
  TempFolder& operator=(const TempFolder&) = delete;
  ~TempFolder() { std::filesystem::remove_all(path_); }

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

// Gives the hosts turns until `done`.
inline bool run_until(const std::vector<RealHost*>& hosts, const std::function<bool()>& done,
                      Duration patience = kPatience) {
  for (const Duration end = raw_now() + patience; !done();) {
    if (raw_now() > end) return false;
    for (RealHost* host : hosts) host->run_until(done, host->now() + 200us);
  }
  return true;
}

// One end of a link, which remembers what it was told.
struct Peer final : Link::Handler {
  struct Received {
    uint8_t type;
    std::string body;
    Bytes payload;
  };

  Peer() = default;
  Peer(Host& host, const Address& to) : link(host.connect(to, *this)) {}

  void on_message(Message& message) override {
    received.push_back({message.type, text_of(message.body), message.payload});
    if (after_message) after_message();
  }
  void on_closed(const std::string& reason) override { closed = reason; }

  std::vector<Received> received;
  std::optional<std::string> closed;
  std::function<void()> after_message;
  std::unique_ptr<Link> link;
};

struct Server {
  explicit Server(Host& host, Address at = free_address())
      : address(std::move(at)), listener(must(host.listen(address, [this](std::unique_ptr<Link> link) {
          peers.emplace_back().link = std::move(link);
          return &peers.back();
        }))) {}

  size_t message_count() const {
    size_t count = 0;
    for (const Peer& peer : peers) count += peer.received.size();
    return count;
  }

  Address address;
  std::list<Peer> peers;
  std::unique_ptr<Listener> listener;
};

}  // namespace framealign::testing
