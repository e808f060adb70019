# Network and disk faults on real sockets, without root

**Problem.** A drill must cut, delay, cap and power off real processes. A cut or a power loss must be silent. There is
no netem, and there may be no root or user namespaces. The show moves 12 Gbps over loopback, and its picture freeze is
judged against 16.7 ms, so the machinery must cost next to nothing.

**Options.** Only the last was built at first. Small shows now run on [real packets](links-that-tell-the-truth.md) where they can.

| Option | Why not |
| --- | --- |
| Namespaces, veth and `tbf` | Needs privileges, and without netem gives no delay or loss. |
| A relay for each link | Every byte makes a second hop through one more scheduled process. The relay's kernel also answers a connect and acknowledges data for a node that is meant to be dark. |
| SIGSTOP alone, for power loss | Silent only in part: the frozen process's kernel accepts connections, and the restart resets every peer at once. |
| A layer above the socket in each process, steered through shared memory | Chosen. |

**How.** The sender holds a message until it would have arrived, then writes it. So bytes make one hop, and a full link
pushes back through `queued_bytes()`, as a real one does. A capped link is one atomic "free at" time in shared memory,
which all processes' streams and probes advance: that is the shared queue. A power loss freezes the process, so no reset
is on the wire, and marks it dark, so that peers neither connect nor hear of the close until they send after the restart.

Two details matter to the clock. A reply can only be sent during its callback, so it waits at its receiver. And a
timer that fires late would look like jitter on the path, so each datagram says how late it left, and the receive stamp
is corrected by that much.

**Cost.** At Kestrel's load the three nodes used 1.46 cores with no layer (`kestrel.toml`), and 1.30 with it
(`failures/cut-from-peers.toml`, a shorter run). That is within what the machine's other work moves the figure by.

**What it gets wrong.** It has no slow start and no delay on the TLS handshake. A lost unsynced write becomes zeros, not
the older data, which is the same only until the ring wraps. Runs on [separate machines](ten-times-on-real-machines.md)
found faults that this layer could not.

## A wrong guess: the disk

The first full drill released 0.3% of its timely frames, and every node said that its disk was too slow. The disk wrote
527 MB/s. The cause was the scheduler: Linux divides the cores between *sessions* before it looks at priorities, and
the drill's 165 processes shared one session with some 60 compilers. With `setsid()` in each child, and the compilers
still running, the same show released every frame with a freeze of 8.2 ms. Separate machines would not share a session
either.

## Cleaning up after SIGKILL

Children ask the kernel to kill them when the drill dies. The rings are removed by a janitor process that waits for a
pipe to close. Unlinked files would need no janitor, but nobody could look at them, and local sockets need a folder anyway.

## How each fault is made

| Event | What the drill does |
| --- | --- |
| `kill`, `pause` | SIGKILL; SIGSTOP. On a machine they hit the agent, and its encoders run on. |
| `power_loss` | Freezes the process and stops its traffic. At the restart it is killed, and its unfinished writes are zeroed. |
| `slow_disk`, `full_disk` | Writes wait, or fail. |
| `disk = "old"`, `"corrupt"` | An earlier copy of the ring is put back; 200 blocks are damaged. |
| Clock faults | Each process's driver shows it the scenario's clock. |

A scenario with no network faults, caps, loss or distance runs on plain loopback. Any other uses one of these.

| | Real packets | Imitated above the sockets |
| --- | --- | --- |
| How | Each party has a network namespace with an MTU of 1500. The drill delays, drops and queues its IP packets. | Each process holds what it sends until it would have arrived. |
| TCP | The kernel's own | No window. A loss costs one round trip, and `link_queue_ms` does nothing. |
| Needs | Root, or user namespaces and `/dev/net/tun` | Nothing |
| `auto` chooses it | Up to 2,500 Mbps in all | Above that, with `--status` or `--strangers`, and where the system refuses |

Across machines, network faults are imitated, and a cap applies to each share apart. A node's file may be cut short, but a share of clients' must be whole.
