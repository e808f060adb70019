# Shards, or threads for sockets

## Problem

With 720 cameras and one of three nodes down, a node's one loop was 90% busy while its other cores had little to do. The plan was to shard a node by camera.

All figures here are from drills with `node_cores`, on eight cores of a guest whose load stayed between 80 and 180. The same binary's capacity varied by up to a factor of two between runs, so shares of a profile are worth more than totals.
The clients of a show take about three times its nodes' CPU, so most runs had a single node, and none could fill more than one and a half cores of it.

## The profile

Two nodes each took 722 small cameras with TLS: 43,000 frames a second in, and 91,000 out. Each used 0.8 cores, of which its loop had 0.55 to 0.64.

| Work | Share of the node | Could another thread do it? |
| --- | --- | --- |
| Sealing and `sendmsg` | 25% | Yes, but only writes of 64 KB were handed over |
| `recvmsg` and opening | 8% | Yes, but only turns of 8 MB were shared |
| Taking a frame in: the index, its readers, the ring's queue | 11% | No |
| Commits and eviction | 11% | No |
| Walking logs for outputs | 8% | No |
| Clock probes, `TCP_INFO` and `epoll_ctl` | 6% | |
| Disk threads, mostly for recorders that catch up | About 20% | They are threads already |

The logic's profile is flat. Its largest entry is a cache miss in the index, at 4%.

## The roofline

| Limit | Floor | Measured |
| --- | --- | --- |
| A byte that is sent: one pass of the cipher and the kernel's copy, each at [6.5 GB/s from memory](a-node-short-of-cpu.md#the-roofline) | 0.04 cores for each Gbps | About 0.05 by TCP and 0.08 by lanes, with 18 cameras of 20 to 140 Mbps |
| A byte that is taken in: the kernel's copy, the cipher, a hash, and a copy for the disk | About twice that | Not measured apart |
| A frame's logic: about ten cache misses of 100 ns | 1 µs | 2 µs, and 2.5 with what sockets the loop keeps |
| A system call that sends | About 10 µs, shared by a turn's frames on that link | 5 µs for each small frame, with all else |

So large frames are near the floor, and are bound by work that any core can do. Small frames are bound by messages and by the loop, at about 400,000 frames a second, in and out together.
A node of finals day with a rack down has about 12,000 frames in, 40,000 out and 16 Gbps, which is 1.5 cores, and half of its loop.

## Options

| Design | Result |
| --- | --- |
| A shard is a member, tried as four one-core nodes in two racks in place of two with two cores | 2.10 cores against 1.53 to 1.89. Each agent and output has twice the links, and so twice the messages. The busiest loop measured was at 0.33. |
| Shards behind one member | Not built. It has the same links, and each ring would have to be dealt out again when the number of cores changes. |
| **One store, with every socket's work on any core** | The loop went from 0.68, 0.58 and 0.62 to 0.52, 0.59 and 0.54, on three seeds in turn, and the node's total from 0.95, 0.83 and 0.98 to 0.91, 0.94 and 0.92. About four fifths of the loop is then logic. |

We chose the last. It changes no format, a node stays one member with one budget for its wire, and it lifts the limit that finals day meets.
It does little for thousands of small cameras, where only shards would lift the loop's limit. Until then, several nodes on one machine do that, and count as one host.

## How the work is shared

- **Reads.** Helpers read, open and hash ahead while the loop handles the messages. The loop reads whatever no helper has begun, and never waits: a link that a helper still has is finished in a later turn.
  Waiting would put the loop behind any helper that lost its core. Handing reads over altogether would let timers fire before input, so a node that was held up would take its peers for silent.
- **Writes.** A busy loop hands over all of them, the light ones first. A link can now be read while it is written.
- **The loop helps** when jobs wait and it has nothing else to do, or a node with two cores would seal on only one.

## Lanes' reads stay on the loop

We also let helpers read and open lanes' packets. They must copy them for the loop, which copies them again into frames from another core's cache. With 32 cameras of 20 to 140 Mbps, on three seeds in turn,
the node went from 1.22, 1.25 and 1.57 cores to 1.29, 1.40 and 1.62. Its loop went from 0.65 and 0.63 to 0.62 and 0.74, and in the third run it lacked a core. So that was left out. It could pay only if helpers put frames together too.

## Finals day

| Show | Result |
| --- | --- |
| All of it in the simulator, with lanes: 12 nodes, and a rack lost as 32 replays start. One seed. | No timely frame withheld, a freeze of 4.0 ms, and every frame recorded. The simulator charges nothing for CPU. |
| About a twentieth of it on three real nodes of one core each, by TCP, with one lost. One run of each build. | Both held. The freeze was 5.3 ms before and 7.3 after, and the nodes took 0.66 and 0.74 cores. |

Nothing larger was run on real processes.

## What misled us

Switchers lost most of their frames while the nodes were half idle, and we looked for the cause in the senders' windows. The clients' four cores were full, and the widest outputs need the most of them.
The same show passed in the simulator, and a larger one passed once its clients had six cores.

## What is left

A lane's packets are cut and copied on the loop, which is about a third of it with large frames. Helpers wait for a core two to three times as long as they run on this machine, since they do not preempt its other work.
Kestrel's cost over the bare relay was not measured again, and nothing here should have lowered it.

## Under ThreadSanitizer

The driver's 92 tests gave no report in our code. Their 34 reports were all inside libsrt, which was not instrumented. A whole node was not run that way.

Reading the code found a race that the sanitizer cannot see, since OpenSSL is not instrumented either. A link stays inside TLS when either end is in FIPS mode, and a worker could then write it while the loop read it.
A new test in that mode broke a link in 1 of 53 runs. Such a link now takes its reads and writes in turn. A lock would have been shorter, but would put the loop behind a worker that has lost its core.
