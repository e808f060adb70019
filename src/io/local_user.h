#pragma once

namespace framealign::io {

// Whether the kernel says who owns a TCP socket. Some sandboxes do not.
bool can_tell_local_users();

// Whether this process's own user, or root, holds the other end of this TCP connection. True if there is no telling.
bool is_from_own_user(int socket);

}  // namespace framealign::io
