# Links that tell the truth, in the simulator and the drill

## Problem

Over the real kernel's TCP, 0.1% loss on a 20 ms path cost a machine's cameras 43% of their frames. The simulator and the drill both
passed that show. One had no congestion window, and the other held messages above a loopback socket that lost nothing. So CUBIC,
and sleeping between reads, had been chosen with no test that could object.

## The drill: real packets, and the imitation kept

Each party gets a network namespace whose only cable is a tun device, and a thread of the drill carries its packets. The conditions
are the table that the imitation already used, so both obey the same keys.

| Option | Result |
| --- | --- |
| veth and netem | The kernel that we test on has no netem. |
| tun devices in the drill's own namespaces | Chosen. It needs no `ip` command, and leaves nothing behind after a kill. |
| That alone, with the imitation deleted | No, for the three reasons below. |

- It needs root, or user namespaces and an open `/dev/net/tun`. On our own machine only root can open that device.
- Every packet costs a read and a write. Kestrel's 12 Gbps is a million packets a second, on the cores whose lateness the drill
  is measuring. We did not try it; the limit of 2,500 Mbps is an estimate.
- `--status` and `--strangers` need nodes that can be reached from outside the drill.

A killed process's kernel goes on sending what it held, which a machine without power cannot. So a restart after a power loss gets
a new namespace.

## The simulator: bursts, not packets

An event for each packet would be a million a second at Kestrel's size. A flow moves bursts of up to 64 KiB, cut where a packet
is lost. Paths keep their order, so one acknowledged burst settles all before it, and no scoreboard is needed. Links on short, clean
paths skip the model, so Kestrel costs what it did: 9.4 and 10.1 s of CPU, against 9.5 and 10.9.
A node link capped at 1,800 Mbps with 200 readers costs 5.4 s of CPU, up from 2.1.

Timely frames lost behind the path, with the logic of c8317ca and its 24 ms timer. Each cell is one run: real kernel, then **model**.

| Case | CUBIC | With prompt ACKs | BBR |
| --- | --- | --- | --- |
| Cameras at 20 or 60 ms, no loss | 0, **0** | | |
| 2 ms, 1% | 0, **0** | | |
| 20 ms, 0.1% | 43%, **47%** | 42%, **34%** | |
| 20 ms, 1% | 98%, **98%** | 97%, **97%** | 0, **0** |
| 60 ms, 5%; 100 ms, 10% | | | 0, **0** |
| An output at 20 ms, 0.1% | 55%, **64%** | 51%, **45%** | |
| 60 ms, 5% | | | 0, **19%** |
| 100 ms, 10% | | | 44%, **58%** |
| A gigabit port with 1 ms of buffer, and a node cut off | 68%, **92%** | 0, **0** | 0, **0** |
| The same with no fault | 59%, **92%** | | |
| With 4 ms of buffer | 0, **0** | | 0, **0** |
| Failover at 4 ms, 0.5% | 95%, **92%** | 91%, **87%** | 0, **0** |
| A delay of 250 ms, with 2% at every node | 98%, **96%** | 42%, **0** | 0, **0** |
| Outages of 500 ms | 20 frames, **0** | | 0, **0** |
| Failover at 80 ms, 2%, of 46,080 frames | 28,790, **28,779** | | 1,149, **4,263** |
| Four cameras on a 50 Mbps uplink | 79%, **71%** | | 76%, **61%** |
| Sixteen cameras to an output on 100 Mbps | 74%, **79%** | | 76%, **77%** |

It errs toward loss at the shallow port and with BBR far away, and misses two smaller effects. With the deadline-driven transport,
as first written, frames withheld were:

| Case | One drill on real packets | Five simulated seeds |
| --- | --- | --- |
| Cameras at 100 ms, 10% | 46 | 0 to 210 |
| An output at 100 ms, 10% | 628 | 236 to 807 |
| Failover at 80 ms, 2% | 808 | 0 to 83 |
| Bursts of 10 ms on narrow links | 0 | 0 |

## Wrong guesses

**That the receiver's sleep could be left out.** The first model lost nothing at the shallow port or at the low delay. Those were just
the cases that prompt ACKs cure on the real kernel. Holding each acknowledgement until the reader's next wake-up, every 4 to 10 ms,
took them from 0 to 92% and 96%. No constant was fitted.

**That a result of 69% was the model's fault.** With a round trip that grew from 0.2 to 60 ms in mid-show, the first real drill lost 5%.
The second lost 60%, and `ss` showed why: BBR still believed in 0.12 ms, and its window decayed from 344 packets to 24. Restarting BBR
does not help, since it begins from the socket's least round trip of the last five minutes. Such a link now goes over to Reno, and
comes back if that only lengthens the round trip. A drill on real packets then lost nothing. A path that grows longer *and* loses packets suits neither, and would need a new connection.

**That 1 ms of buffer means the same on any link.** On 36 Mbps it is three packets, and simulated shows freeze. The explorer
draws at least 125 KB, which is 1 ms of a gigabit port.
