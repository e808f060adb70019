# The lane's sockets, and what it costs

## Problem

A lane needs UDP between each pair of processes, with nothing for users to set. It must seal every packet, work through NAT, and cost a node at most 1.25 times what encrypted TCP does.

## Which socket

| Way | Result |
| --- | --- |
| A second port on each node | On paper. Every firewall rule would need a change. |
| All lanes share the socket of the clock's probes | On paper. Probes would wait behind frames, one buffer would serve hundreds of links, and only one thread could read. |
| A connected socket for each lane, at that same port (chosen) | The kernel sorts the packets, each lane has its own buffers and MTU, and any thread can take one. It costs a descriptor. |

A lane's first packet reaches the probes' socket, which passes it on. So does its first from a new port, which is all that NAT needs. The link has already proved the peer's IP address, so packets from any other are refused, and no challenge is needed.
A NAT that gives TCP and UDP different addresses therefore gets TCP. The port is opened for sharing only after it is bound, or a second node could start on it.

Packets are sealed even where links are plain. A second format would have saved the cipher's 8% of a node's time, and would have needed its own defence against forgery.

An agent's timers used to wait up to 10 ms while input gathered, which [saved 0.3% of a core](cpu-for-a-show.md). Trains are paced by timers, so that went. We did not measure the lane with it.

## CPU

Three nodes, 17 agents and 12 outputs ran in network namespaces joined by veth with an MTU of 1500, on four cores of a busy machine. There were 64 cameras of 4 to 12 Mbps and two of 50, and each output took 16.
The builds ran alternately, with keys. No run withheld any of its 172,800 timely frames. Cells are cores, for all processes of a kind.

| Build | Nodes | Agents | Outputs |
| --- | --- | --- | --- |
| TCP | 0.47, 0.46, 0.44 | 0.45, 0.47, 0.49 | 0.29, 0.28, 0.27 |
| The first lane, in two earlier runs | 0.84, 0.67 | 0.72, 0.63 | 0.63, 0.48 |
| With a block copy into messages | 0.58, 0.57, 0.53 | 0.57, 0.59, 0.54 | 0.40, 0.36, 0.33 |

So a node costs 1.21 to 1.24 times as much, and an agent of 36 Mbps takes 3.2 to 3.5% of a core, against a goal of 3.

We expected the first lane's cost to lie in wake-ups and reports. A profile showed that the kernel's share had not grown at all. The top function was the copy from packets into a message: GCC 12 compiles `std::ranges::copy` of bytes as a loop over single bytes.
That was 11% of a node's samples and 21% of an output's. Of what is left, most is the copy into a train, since TCP encrypts straight from where a frame lies. The cipher's set-up for each packet adds a quarter to its time.

veth passes a train on whole, as a card with UDP segmentation does. Real cards have not been measured.

## One hop

`lane_study` sends four cameras of 8 Mbps through the drill's packet switch. [The manual](../docs/networks.md#how-short-a-delay-a-path-allows) has the worst of five seeds.
These are single runs of 6 s on an earlier build, at 60 ms and 1% loss, where no frame can take under 31 ms.

| Case | Due within, ms | Median | Worst |
| --- | --- | --- | --- |
| Resends only | 1,000 | 72 | 177 |
| Parity in the first repair | 98 | 70 | 97 |
| Parity in the first send | 38 | 30 | 37 |
| A link of 100 Mbps | 98 | 65 | 104 |
| Loss in bursts of 5 ms | 98 | 30 | 99 |
| 3 ms of jitter | 98 | 33 | 99 |
| 5% of packets reordered | 98 | 30 | 37 |

The last two are quick for a poor reason, we think: a round of repair then no longer fits, so frames go with parity at once. We did not count the bytes.

Before the lane, a study on the same machine found SRT's worst frame at its lowest clean latency. It used another rig, so these ratios are rough. Each is our worst of five runs over its median of three.

| Round trip | 0.1% loss | 1% | 5% |
| --- | --- | --- | --- |
| 20 ms | 34 / 65 = 0.52 | 38 / 91 = 0.42 | 49 / 134 = 0.36 |
| 60 ms | 93 / 131 = 0.71 | 102 / 206 = 0.49 | 107 / 385 = 0.28 |
| 100 ms | 155 / 183 = 0.85 | 158 / 345 = 0.46 | 166 / 468 = 0.36 |

## In the simulator and in drills

Both carry the lane's real packets. On a clean LAN the simulator offers packets of 60,000 bytes, which keeps large shows cheap, and it hands over what arrives within 0.3 ms in one event.
A drill that imitates its network holds packets at their sender, and tells the receiver how late its timer was. Otherwise the lane would measure that timer as the path.

## What TCP no longer needs

The pacing ceiling, the short resend timer and two socket filters went. We deleted BBR's restarts and the change to Reno too, believing that only live frames had needed them.
Two of 467 scenarios then failed: after its path had grown longer, a recorder got no frame for 2.7 s in one, and 5.6 s in the other. So those two stay.

## What `check` asks of a lossy path

Its rule was fitted to whole shows over TCP, and has not been fitted again, so it asks for more than the lane needs. These were the lowest delays that lost nothing, with SRT's latency in brackets. Nothing lower was tried where there is a star.

| Round trip | 0.1% loss | 1% | 5% |
| --- | --- | --- | --- |
| 1 ms | 60 (20) | 60 (40) | 100 (80) |
| 20 ms | 120 (40) | 160 (80) | 200 (120) |
| 60 ms | 200 (80) | 250 (160) | 300\* (250) |
| 100 ms | 200\* (120) | 300\* (250) | 500\* (500) |
