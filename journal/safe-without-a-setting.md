# What the manuals say, and defaults that need no warning

**Problem.** Several pages excused a leak or a loss with a warning, and the code had never been read beside the manuals of what it
calls. Neither kind of fault shows in the simulator, whose sockets and files do what we believe that they do.

## The status page's password

It crossed the network in the clear, and the page said to add a proxy. These were weighed on paper; only the last was built.

| Option | Against it |
| --- | --- |
| Serve on loopback only, unless asked | The engineer's laptop is not a node, so everyone would ask, and the leak would remain. |
| HTTP Digest | Prometheus cannot send it, and the page itself would still be readable. |
| One authority, derived from the cluster's secret | A browser that trusts it would trust any node's thief for every site. |
| One certificate, derived from the secret | ECDSA signs at random, so nodes would not make the same bytes, and browsers refuse Ed25519. |
| Each node signs its own, and keeps it | A browser warns once for each node. |

The port takes both protocols, told apart by the first byte. So health checks and tunnels work as before, and a browser on plain HTTP is
redirected before it can be asked for the password.

## A cluster without keys

It trusted every local user. Making keys by itself in the user's state folder would have broken each plain client that is written
against a keyless node. The node asks the kernel who owns the other socket instead. `/proc/net/tcp` lists every socket for each
question, so it uses `sock_diag`'s exact look-up. That has three traps: a closed socket shows as root's, a missing one falls back to a
listener on its port, and UDP takes source and destination the other way round. A kernel without it gets a warning and the old
behaviour, since refusing would leave no way to try the product in such a sandbox.

## Where the code and the manuals differed

| The code assumed | In fact | Effect |
| --- | --- | --- |
| A 128 KB AVIO buffer leaves room for any datagram. | libavformat offers as little as 32 KB, unless `max_packet_size` is set. | 23 of 150 frames lost with 48 KB datagrams, in `ts_input_test.cpp` |
| Asio's non-blocking `accept()` never blocks. | After `ECONNABORTED` or `EPROTO` it polls with no time limit. | A node's loop would stop until the next connection. |
| cpp-httplib keeps listening. | Its loop has no retry for such errors. | Replaced by ours, which also made its pool unnecessary |
| Looking a name up is quick. | Asio does it on one thread, and the name server can be down. | No link could be reopened then. Names now keep their last answer. |
| Syncing a file saves it. | Its name is in its folder, and that folder's in its parent. | A checkpoint could outlive the recording that it described. |
| Swapping two cursor files is safe. | Against a kill, but a power loss can leave either one empty. | A synced copy now follows once a second, from another thread. |
| A cursor file that is whole is the latest. | Its blocks are overwritten in place and written back when the kernel likes. | `watch` could repeat half a minute. After a reboot it takes the later of the two files; without one, a user may have put an old one back. |
| Any file in `/etc/sysctl.d` overrides the package's. | sysctl.d(5) sorts by name across all folders. | Ours could lower a limit. It is now `10-`, not `50-`. |
| TCP's window grows with distance, as in the simulator. | Linux stops at `tcp_wmem`, 4 MB: about 250 Mbps over 120 ms. | The package raises the limit. |

One suspicion was wrong. Sockets are edge-triggered in Asio, and the driver stops reading after a short read, which looked like a lost
wake-up. But `async_wait` re-arms the descriptor each time, so the kernel checks its level again.

These were read beside Debian 12's manuals too, and agree:

| The code relies on | Source |
| --- | --- |
| A ring grows through a second descriptor, whose close leaves the first one's lock alone. It is open for reading too, and only the new part is reserved, since the C library's stand-in can undo writes. | flock(2), posix_fallocate(3) |
| Warming the heap from another thread touches no contents. Before Linux 5.14 it does nothing. | madvise(2) |
| A socket leaves Asio only with no wait under way, which `release()` would abort. | Asio's `basic_socket.hpp` |
| A link moves between threads, so each TLS read clears the error queue and asks for its error on the same thread. | SSL_get_error(3) |
| A key is renewed only between whole writes. Our BIO takes every byte, so none is ever half done. | SSL_key_update(3) |
| A handshake can go on without the pre-shared key, so each side checks that the session shows as resumed. | SSL_CTX_set_psk_find_session_callback(3), SSL_CTX_set_psk_use_session_callback(3) |

ThreadSanitizer reports nothing in `io_tests` and `client_tests`. In `status_tests` it has two reports, both inside cpp-httplib, which is
not instrumented; they look like the first use of a static table.

## A machine that went silent

`finish` called it safe to pull the power once the nodes had forgotten such a machine, after ten minutes. Keeping only the reports that
show open cameras for longer would have raised false alarms: a node that an agent had left would keep its old report, after the node with
its last one had dropped that. So nodes keep every agent's report for a day, and only the list on the page is cut at ten minutes.

A later agent with the same name clears the alarm, since the backlog died with the old one. But cloned machines share a host name, so it must
also have started after the old one fell silent.
