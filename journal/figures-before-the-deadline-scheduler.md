# Figures from before the deadline scheduler

Everything here was measured while links used CUBIC, stores sent frames 750 ms ahead, and agents wrote every frame to their sockets at once. All but the
drills with gateways also had barriers in the nodes. That design is gone, so these are a baseline, and say nothing certain of today's product.

## Failover on one machine

What outputs saw when a node failed under the Kestrel show: 240 cameras, 42 outputs and three nodes.

### Method

Each drill ran once, one at a time, on an otherwise idle virtual machine with 32 AMD EPYC (Zen 3) cores and a virtual disk.
`kestrel-failover` ran at commit `4737287`, and the others at `4531ef5`.

    scripts/build
    for seed in $(seq 9); do build/framealign drill scenarios/kestrel-failover.toml --seed $seed --json; done
    scripts/bench siege                                  # the same show, with TLS and 1,000 strangers
    build/framealign drill SCENARIO          --json    # each of the others

The figures need disks that keep up with the show. On a shared, overloaded disk, earlier code
[stalled recorders and withheld timely frames](hiding-a-dead-node.md#on-a-shared-overloaded-disk), and that test has
not been repeated. Sizing has the results on separate machines.

### Two nodes lose power in turn

`kestrel-failover` lasts 25 s, with slow encoders and a stalled machine every 3 s. `low-delay` has fast encoders and a delay of
150 ms, and only its busiest node loses power. Every promise held in each run.

| | 9 seeds: best | Median | Worst | `low-delay` |
| --- | --- | --- | --- | --- |
| Picture freeze | 4.4 ms | 5.1 ms | 14.6 ms | 2.1 ms |
| Oldest frame | 1,404 ms | 1,405 ms | 1,415 ms | 152 ms |
| Ack p99 | 248 ms | 260 ms | 268 ms | 132 ms |
| Cores, all nodes | 1.04 | 1.09 | 1.21 | 1.68 |
| A node's peak memory | 516 MB | 520 MB | 528 MB | 519 MB |

In `siege` the freeze was 7.7 ms.

### Plain clients

`all-plain-clients` is `kestrel-failover` with TLS, where each of the 36 live outputs is a plain client of a gateway beside it. Unlike the others on
this page, these drills shared their machine with other work.

| | Timely frames withheld | Picture freeze | Cores: all nodes, all gateways | A gateway's peak memory |
| --- | --- | --- | --- | --- |
| `sim`, 10 seeds | none | 3.6 to 3.9 ms | | |
| `drill`, 5 seeds | none | 12.2 to **23.5 ms** | 2.1, 2.1 | 114 MB |

One of those drills **failed**: an output called 7 frames of a stalled camera `slow_output`, where they were `late`.

In `failures/gateways`, every gateway is killed, one pauses, and two clients stall for a minute. Every promise held, and no gateway passed 69 MB.

### Repair

In `wiped-after-a-minute` a node returns empty after a minute, which leaves 580,000 frames with one copy. The drill ran at `4d4faaf`
with `--status`, on 14 of the cores. We read `framealign_single_copy_frames` from `/metrics`, and `/proc/diskstats`, each second.

**All had two copies 21 s after the node's return,** and the goal is 30 s. Repair ran at its limit of 300 MB/s from each peer, or 34,000 frames
a second. The disk, which all three nodes shared, wrote 1,030 MB/s and read 890. Every promise held: the freeze was 5.1 ms,
ack p99 46 ms, and a node's peak memory 527 MB.

Repair takes only what live frames leave of a disk. In a run at `532a229`, this virtual disk slowed for 20 s to about 570 MB/s of writes
and was always busy, where the show alone needs 470. Repair fell to 6,000 frames a second meanwhile, and **missed its goal**, with 185,000 frames left after 30 s.

### One failure at a time

Every promise held in each.

| `scenarios/failures/` | What fails | Picture freeze | Oldest frame | Ack p99 | Cores, all nodes | A node's peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| `silent-death` | The node that keeps time loses power for good | 3.3 ms | 1,403 ms | 0.18 s | 1.08 | 530 MB |
| `killed` | It is killed, and restarts | 1.7 ms | 1,402 ms | 0.05 s | 0.93 | 512 MB |
| `paused-leader` | It pauses, and wakes believing that it leads | 1.8 ms | 1,402 ms | 0.15 s | 0.90 | 516 MB |
| `unheard` | It hears, but is not heard | 2.4 ms | 1,402 ms | 0.14 s | 0.95 | 522 MB |
| `cut-from-peers` | It loses the other nodes only | 1.7 ms | 1,402 ms | 0.05 s | 1.00 | 417 MB |
| `trickle` | The busiest node's link drops to 100 Mbps | 1.9 ms | 1,402 ms | 0.21 s | 0.97 | 501 MB |
| `slow-disk` | Its disk is slow | 4.2 ms | 1,404 ms | 0.44 s | 0.85 | 517 MB |
| `full-disk` | Its disk refuses writes | 2.8 ms | 1,403 ms | 0.05 s | 0.84 | 478 MB |
| `empty-disk` | It loses power, and returns with an empty disk | 2.1 ms | 1,402 ms | 0.13 s | 1.00 | 498 MB |
| `old-disk` | The same, with an old disk | 2.9 ms | 1,403 ms | 0.15 s | 0.98 | 497 MB |
| `corrupt-disk` | The same, with a corrupt disk | 2.2 ms | 1,402 ms | 0.14 s | 0.95 | 499 MB |
| `join-and-drain` | A node joins, and another leaves | 2.2 ms | 1,402 ms | 0.05 s | 1.02 | 417 MB |
| `rolling-restart` | Each node drains and restarts in turn | 2.8 ms | 1,403 ms | 0.05 s | 0.90 | 497 MB |
| `blackout` | Every node loses power for 3 s | 1.9 ms, outside the outage | 1,403 ms | 3.69 s | 1.01 | 556 MB |
| `slow-sources` | A tenth of the machines buffer 2 s, and one stalls | 1.5 ms | 1,402 ms | 0.13 s | 0.98 | 417 MB |
| `bad-outputs` | One output is stuck, one slow and one killed | 2.4 ms, outside those faults | 1,402 ms | 0.04 s | 0.85 | 507 MB |
| `machine-cut-off` | A capture machine is cut off for a minute | 11.4 ms | 1,411 ms | 36.51 s | 0.90 | 421 MB |

In `blackout` the picture does stop, and another run of it peaked at **684 MB**. The checker counts no frame as timely until 10 s after the nodes return. In `machine-cut-off`,
ack p99 includes the frames that waited on that machine.

## Size

Figures are marked **m** (measured with real processes) or **c** (calculated).

### Three shows

Cameras run at 60 fps and 8 Mbps, four to a machine. Outputs pull 4.2 streams for each camera. Below the first two rows,
figures are for one node.

| | Kestrel | Three times | Ten times |
| --- | --- | --- | --- |
| Cameras, machines, outputs | 240, 60, 42 | 720, 180, 126 | 2,400, 600, 420 |
| Nodes | 3 | 9 | 30 |
| Cores, encrypted: mean, busiest (m) | 0.43, 0.66 | 0.44, 0.58 | 0.51, 0.79 |
| CPU per camera, over Kestrel's on the same machines (m). The goal is 1.25. | 1 | 1.03 | 1.19 |
| Memory: usual, most through faults (m) | 420, 680 MB | 430, 510 MB | 430, 500 MB |
| Network in, out: mean (m) | 1.3, 2.7 Gbps | 1.3, 2.6 Gbps | 1.3, 2.7 Gbps |
| Network out, busiest (m) | 2.8 Gbps; 3.1 in one run | 2.8 Gbps | 2.9 Gbps |
| Network in, out, with a node down (c) | 1.9, 4.0 Gbps | 1.4, 3.0 Gbps | 1.3, 2.8 Gbps |
| Disk writes: mean (m), and with a node down (c) | 161, 240 MB/s | 161, 180 MB/s | 161, 166 MB/s |
| Ring for two minutes of history, with a node down (c) | 29 GB | 22 GB | 20 GB |

Give a node 4 cores, 2 GB, a 10 Gbps link and a disk that writes twice the figure above. It needs that room to catch up and
to repair: a survivor of three sent 5.7 Gbps while a node returned (m). An agent with four cameras takes under 0.04 cores and
30 MB, and an output under 0.1 cores and usually 80 MB (m).

A plain client costs the nodes no more than a library does. The simulator's page goes on to 10,000 cameras on 100 nodes.

### What held on separate machines

The nodes ran on 4-core AMD EPYC virtual machines, and each node's share of the clients on two 3-core ones, all with TLS
and `drill-share`. They were about 1 ms apart, on an overlay network that takes up to a core at each end and
carries 3 to 6 Gbps for a machine. Processors and paths differed by up to two times between machines. The scenarios are
`kestrel.toml` with its counts multiplied, and `history_s = 20`. Kestrel and ten times took turns on the same 30 machines, three times
each, for 20 s. The four faults are a real power loss, a partition, a pause, and a machine that is destroyed and replaced.

| Show (m) | Runs that held every promise | Timely frames withheld in the others | Picture freeze |
| --- | --- | --- | --- |
| Kestrel, no faults | 27 of 31 | 42 to 2,405 of 0.9 million | 3.9 to 42 ms where it held, else 0.7 to 2.1 s |
| Kestrel, four faults in 205 s | 0 of 3 | 257, 1,419 and 537,946 of 9.4 million | 0.9, 1.3 and 19 s |
| Kestrel, a node killed for 8 s, on paths of 2.3 Gbps | 5 of 5 | | 3.5 to 14.1 ms |
| The same, with one machine of clients on paths of 0.8 Gbps | 1 of 5 | 451 to 3,780 of 1.1 million | 10.5 ms; 1 to 2.3 s |
| The same, on paths of 0.3 to 2.3 Gbps | 1 of 2 | 638 of 1.1 million | 25 ms; 1.0 s |
| Three times, no faults | 1 of 3 | 528 and 533 of 2.8 million | 23 ms; 1.1 and 2.0 s |
| Three times, four faults in 90 s | 1 of 1 | | 23 ms |
| Three times, the first three faults | 0 of 2 | 918 and 2,540 of 12 million | 2.4 and 1.3 s |
| Ten times, no faults | 0 of 3 | 128, 752 and 4,770 of 9.2 million | 0.9 to 2.0 s |
| Ten times, four faults in 90 s | 0 of 1 | 385 of 41 million | 1.3 s |
| Ten times at 4 Mbps: no faults, and three | 0 of 2 | 93 of 6.9 million, and 505 of 17 million | 1.3 s |

So the goal of a freeze under one frame is **not met** on these machines. In no run was a frame misaligned, altered, repeated or unsaved,
or an exposure split. Most losses began at the outputs of one machine, in a second when it was also retransmitting up to hundreds of packets. One
lost frame freezes its camera until the next keyframe, a second away.

The worst Kestrel run had a machine of clients with 0.57 Gbps to each node, where it needs 0.67 with a node down. Its recorder fell out of the
history too: it missed 6,631 saved frames, and called 502 `late`. That machine, and the next two slowest of 63, were left out of the other rows. The rows that name their paths are from other sets of machines, and those with 0.3 Gbps from commit `86412c3`.
[The journal](ten-times-on-real-machines.md) has the
earlier runs, some of which did better.

The reference clock's error was at most 0.7 ms, apart from one run of ten times (2.5 ms) and one of three times (567 ms). A bare timer beside the
outputs woke up to 27 ms late.

### On one machine

`framealign drill scenarios/thirty-nodes.toml` runs 2,400 cameras on 30 nodes through the conductor's power loss. On 32 cores and one
virtual disk, in one run each (m):

| `mbps` | Result | Picture freeze | Node cores, in all |
| --- | --- | --- | --- |
| 0.25, as in the file | Every promise held | 3.8 ms | 3.4 |
| 2 | Every promise held | 6.5 ms | 4.0 |
| 4, with `history_s = 6` | Acknowledgements took 9 s, and 1,024 of 552,960 timely frames were withheld | 1 s | 6.4 |

## CPU, memory and punctuality

Each case is a drill: real processes, sockets and disks, all on one machine. The figures are from an idle KVM guest with
32 AMD EPYC (Zen 3) cores, ext4 on a virtual disk and Linux 6.18, at commit `4737287` for the reference show, and at `c05af9e` and `b05d3ca` for `stalled`, `keyframes` and the later sections. Other guests shared its host, and
runs differ by about 10%. CPU includes kernel time, and on loopback a sender also pays for waking its receiver.

### The reference show

`kestrel` is 240 cameras at 8 Mbps on 60 machines, 42 outputs and three nodes: 1.9 Gbps in and 8 Gbps out. The yardstick is
a bare relay that only moves the same bytes and writes two copies, with no acknowledgements, checksums, clocks or failover.
It ran after each run, and used 0.58 to 0.65 cores. Ranges are over three runs.

| Case | Measure | Result | Goal | Met |
| --- | --- | --- | --- | --- |
| `kestrel` | Node CPU, all three | 0.87 to 0.90 cores, 1.34 to 1.50 times the relay | 1.5 times | yes, with nothing to spare |
| `tls` | The same, encrypted | 2.08 to 2.19 cores, 3.2 to 3.8 times | 4 times | yes |
| `kestrel` | A node's memory | 417 MB | 600 MB | yes |
| `stalled` | The same, while every output stalls for 10 s | 417 to 435 MB | bounded | yes |
| `kestrel` | Hand-over after due time, p99.9 | 0.70, 1.15 and 1.44 ms | 1 ms | in 1 of 3 |
| `kestrel` | Hand-over, worst | 1.6 to 4.2 ms | 8 ms | yes |
| `keyframes` | The same, with all cameras keying together at 20 times a frame | 3.3 to 4.3 ms | 16.7 ms | yes |
| `kestrel` | Acknowledgement, p99 | 43 to 47 ms; 48 to 53 with TLS | 50 ms | without TLS |
| `kestrel` | An agent with four cameras | 1.9 to 2.0% of a core, 24 MB; 3.1% with TLS | 2%, 64 MB | without TLS |
| `library` | The output library | 0.087 to 0.101 cores for each Gbps | 0.1 | in 2 of 3 |
| `replay` | 16 cameras from history | First frame 41 to 49 ms after its process starts, then 35 to 37 times real time | 50 ms, 20 times | yes |
| `pull-all` | 42 outputs pull all 240 cameras, 81 Gbps | Held every promise in 0 of 3 runs, at `4531ef5` | every promise | **no** |

`pull-all` keeps 20 cores of this guest busy, and its virtual disk then falls behind the show. Timely frames are then
withheld, and a node reached 3.6 GB, since each link whose reader is behind may queue 32 MB. On a Zen 5 guest it held in 2 of 2 runs, at `7568ee8`.
Failover has a node's memory through failures.

### Beside other systems

The same load on the same machine, in one run each. The peers carry the bytes, and do not align them.

| System | Server cores | Over framealign | Memory, all servers |
| --- | --- | --- | --- |
| The bare relay | 0.62 | 0.7 | 1.0 GB |
| framealign | 0.86 | 1 | 1.3 GB |
| NATS JetStream 2.9.10, two copies | 12.1 | 14 | 8.5 GB |
| An SRT 1.5.1 relay, calculated from a tenth of the load | 19 | 22 | 1.2 GB |

framealign assembles groups in the output library, so that work is the outputs' and not the nodes'. In all, the 60 agents use 1.1 cores and
the 42 outputs 0.7, without the drill's second hash of each payload. Sizing has the cost of assembling in the nodes.

### Other shapes

One run each. All held every promise.

| Case | Show | Node cores | Node MB | Worst hand-over | Ack p99 |
| --- | --- | --- | --- | --- | --- |
| `many-cameras` | 2,000 cameras at 0.5 Mbps | 1.46 | 289 | 3.7 ms | 50 ms |
| `heavy-cameras` | 5 cameras at 400 Mbps | 0.80 | 439 | 14.5 ms | 46 ms |
| `many-outputs` | 500 outputs of one camera | 0.96 | 374 | 4.3 ms | 50 ms |
| `free-running` | No genlock | 0.82 | 376 | 5.3 ms | 44 ms |
| `mtu-1500` | A loopback with a 1500-byte MTU | 0.82 | 417 | 1.1 ms | 43 ms |

### The largest show on three nodes, with one down

This is `kestrel.toml` with its counts multiplied, for 12 s, with a node killed for good after 3 s. Two runs each.

| Size | Promises | Busiest node | Ack p99 | Picture freeze |
| --- | --- | --- | --- | --- |
| 480 cameras, 84 outputs | Held | 0.9 cores, 776 MB | 82 to 94 ms | 6.1 ms |
| 600 cameras, 105 outputs | Held | 1.2 cores, 717 MB | 4.8 s | 11.4 ms |
| 720 cameras, 126 outputs | 39,000 to 45,000 timely frames withheld | 1.5 cores, 756 MB | 16 s | 2 s |

So twice the reference show is the largest with room to spare. Saving gives out first, at 1.2 GB/s into the one virtual disk that all the nodes
share here.

## The simulator

These are simulated, apart from CPU times, which are from one core of a busy 32-core AMD EPYC virtual machine.

| `framealign sim scenarios/...` | Cameras, nodes | Picture freeze | Worst spread | Timely frames released | CPU, memory |
| --- | --- | --- | --- | --- | --- |
| `ten-times.toml` | 2,400, 30 | 0.2 ms | 0.05 ms | all 5,529,600 | 71 s, 1.6 GB |
| `ten-thousand-cameras.toml` | 10,000, 100 | 0.2 ms | 0.05 ms | all 5,454,000 | 180 s, 4.0 GB |

The conductor's node loses power in both, and every promise holds. At Kestrel's size the same fault gives a freeze of 0.03 to 0.27 ms over nine
seeds, and the same spread.

`scenarios/kestrel.toml` is 28.8 s with locking and draining. On an idle machine it takes 4.9 s of CPU, which is 5.9 times
real time, and on a busy one 8 to 12 s. The time goes on waiting for memory, so it depends on what else shares the cache.

`scripts/measure-scaling 3 10 30 100` gives each node 80 cameras and 14 outputs, with no faults:

| Nodes | Messages a second, in and out: mean, busiest | Mbps in: mean, busiest | Mbps out: mean, busiest |
| --- | --- | --- | --- |
| 3 | 32,100, 32,500 | 1,270, 1,287 | 2,520, 2,553 |
| 10 | 33,800, 35,500 | 1,272, 1,391 | 2,502, 2,579 |
| 30 | 38,800, 42,900 | 1,278, 1,412 | 2,508, 2,730 |
| 100 | 46,000, 65,600 | 1,289, 1,518 | 2,522, 3,119 |

Mean bytes stay flat. Messages grow by two fifths, as each client talks to more nodes in smaller batches.

Seeds that fail, of some that were not used in tuning:

| Command | Fail | `split` | Others |
| --- | --- | --- | --- |
| `framealign sim --explore 20000 --seed 1300001` | 16 | 11 | 2 `mismarked`, 1 `missing`, 1 `unsaved`, 1 `withheld` |
| `scripts/explore-venues 3000 --seed 1300001` | 19 | 18 | 1 `scattered` |
| `scripts/explore-venues 1500 --seed 1300001 --long` | 28 | 27 | 1 `withheld`, `frozen`, `incomplete` and `scattered` |

These are at b0f1f90. None was `misaligned`, `altered`, `repeated`, `disordered` or `overdue`. The `missing` frame's instant is after its
camera was dropped, so that one looks like the checker's mistake. The first row covers 240 simulated hours. In the second, no failing show is wholly on a LAN.
[The journal](what-exploring-found.md#what-still-fails) lists the known causes, rarer ones too.

## Streams and files

`scripts/measure-media` ran 48 cameras of 8 Mbps with TLS, on a busy 32-core virtual machine. `record` took 0.17 cores, and `serve` 0.11 to a pipe, 0.30 to UDP and 0.37 to SRT. A clip of 10 s from 16 cameras took 1.9 s.
With `scripts/measure-python`, the same cameras took Python 0.11 cores to subscribe and 0.06 to publish.
