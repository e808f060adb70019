#pragma once

#include <sys/socket.h>

#include <asio/generic/stream_protocol.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "platform/access/keys.h"
#include "platform/io/loop.h"
#include "platform/io/names.h"
#include "platform/io/packet_seal.h"
#include "platform/io/transport.h"

namespace framealign::io {

using Socket = asio::generic::stream_protocol::socket;
using Endpoint = asio::generic::stream_protocol::endpoint;

struct PeerKey {
  KeyId id{};
  bool dialed = false;        // by this side
  bool checks_nodes = false;  // it wants to hear which nodes are revoked
};

// A connected socket, and who has proved to be at its other end.
struct Channel {
  Socket socket;
  std::string peer_address;
  std::unique_ptr<Transport> transport;
  Identity peer;
  std::optional<PeerKey> peer_key;
  LaneSecrets lane_secrets;  // zeros with no keys, which only a link inside one machine can lack

  static Channel plain(Socket socket, std::string peer_address);
};

// Options only tune, so one that the system refuses is left as it was.
inline void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}
// What an error from accept() says. Any other is about one connection, which failed while it waited.
inline bool is_out_of_resources(int error) {
  return error == EMFILE || error == ENFILE || error == ENOBUFS || error == ENOMEM;
}

// Takes what socket() or accept4() has just returned.
Result<Socket> adopt_socket(Loop& loop, const Socket::protocol_type& protocol, int handle);
void prepare_stream(int socket);                              // before it connects or listens
void restart_congestion_control(int socket, bool with_reno);  // with BBR, where the system allows it
void limit_pacing(int socket, std::optional<double> bytes_per_second);
bool stays_in_this_machine(const Socket& socket);
void tune_stream(Socket& socket, bool local);

Result<Endpoint> local_endpoint(const std::string& path);
// Blocks, so it is for start-up. Without keys it refuses an address that other machines could reach.
Result<asio::ip::address> address_to_bind(const Address& at, bool has_keys);

}  // namespace framealign::io
