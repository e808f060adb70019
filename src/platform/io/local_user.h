#pragma once

#include <asio/ip/udp.hpp>

// Whether a peer on this machine is this process's own user, or root. False where there is no telling.

namespace framealign::io {

bool can_tell_local_users();  // some sandboxes' kernels do not say who owns a socket

bool is_from_own_user(int tcp_socket);
bool is_from_own_user(const asio::ip::udp::endpoint& sender, const asio::ip::udp::endpoint& receiver);

}  // namespace framealign::io
