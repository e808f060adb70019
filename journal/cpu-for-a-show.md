# Where a show's CPU goes

## Problem

The first Kestrel drill held every promise, but its nodes used 1.36 cores where a bare relay used 0.60: 2.3
times, against a goal of 1.5. Agents used 3.6% of a core, and hand-over was 1.8 ms late at p99.9.

All figures are `scripts/bench kestrel` on an otherwise idle 32-core guest, unless marked. Single runs there differ by 10%, so
a step smaller than that is a guess from its profile, not a result.

## From 2.3 times the relay to 1.8

| Step | Node cores | Relay | Agent | Outputs | p99.9 | Ack p99 |
| --- | --- | --- | --- | --- | --- | --- |
| First run (f648880), median of 3 | 1.36 | 0.60 | 3.6% | 1.17 | 1.8 ms | 34 ms |
| Payload pool; no early wake for far timers (5cf7371), median of 3 | 1.38 | 0.59 | 3.4% | 1.08 | 1.9 ms | 35 ms |
| Gathering on agents and outputs; timers before reads (8fe18ca), one run | 1.25 | | 2.5% | 1.11 | 1.9 ms | 44 ms |
| Asking in step; huge pages; short time slices (26b5f37), median of 3 | 1.03 | 0.60 | 2.4% | 1.29 | 0.9 ms | 42 ms |
| All of these (88b1816), median of 3 | 0.97 | 0.54 | 2.3% | 1.17 | 0.9 ms | 43 ms |

The last step made three changes at once, so their shares are not known. It raised the outputs' CPU by about 0.15 cores,
probably because they now all receive at the same moment.

**The first profile** of a node: `sendmsg` 42% (11 of them waking the receiver, 13 copying and zeroing pages), `recvmsg` 12%,
`memmove` 6%, `malloc` 5%, and 10% in three short functions of the store that did nothing but miss the cache. A wake-up
costs more than handling a frame. The last profile is flat: 60% kernel, mostly TCP's own work for 60 agents' receipts and 42
outputs' batches. The relay has 14 subscribers a node, no receipts, and all its frames arrive on one tick.

**How long to gather** (one run each, with huge pages):

| Node, agent, output (ms) | Node cores | Agent | Ack p99 |
| --- | --- | --- | --- |
| 4, 6, 0 | 1.12 | 2.5% | 43 ms |
| 8, 8, 0 | 1.08 | 2.3% | 51 ms |
| 8, 12, 9 | 1.16 | 2.1% | 58 ms |
| 12, 12, 13 | 1.03 | 2.0% | 65 ms |
| 8, 8, 9, committing every 50 ms in place of 25 | 1.10 | 2.4% | 78 ms |

The guess was that gathering would be the main lever. It is weak past a few milliseconds, because an agent's link carries only
160 frames a second, and every further step spends the 50 ms that an acknowledgement may take. So 4, 6 and 5 ms stayed for the
time being, with the agent over its 2%. Gathering would have given a wrong capture time to an encoder that declares its delay in place of sending
anchors, so such a link turns it off.

**Receive buffers.** The plan was to receive into large shared blocks and hand out slices. It was dropped before it was built: an
output with 16 of 240 cameras that stalls would pin 15 times what it queues, and the store's memory limit would be a fiction. Each
payload has its own buffer, at the cost of one copy from a warm scratch buffer. Three variants were run side by side on a busy
machine, in a relay that had only the driver (medians of 3):

| Variant | Cores |
| --- | --- |
| As built | 1.08 |
| Read each header first, then its payload in place, with no copy but a system call for each frame | 1.09 |
| `malloc` on huge pages | 1.02 |
| CUBIC in place of BBR | 1.30 |

So the copy stayed. Both that and the last row were misread, as the next section shows. The pool that recycles buffers made no difference to nodes, though
`malloc` was 5% of their profile; the outputs gained 8% in that step.

## From 1.8 to 1.4

Links then [asked for CUBIC](ten-times-on-real-machines.md), which put the nodes at about 1.1 cores. The rows below are from one
kind of guest (Zen 3, Linux 6.18), where the relay used 0.53 to 0.65. Each step ran beside the one before it.

| Step | Node cores | Agent | Outputs | Ack p99 |
| --- | --- | --- | --- | --- |
| Before (c78436b), three runs | 1.02 to 1.18 | 2.3 to 2.6% | 1.12 to 1.25 | 46 to 49 ms |
| Read agents once a commit; rarer credit (96ff624), three runs | 0.93 to 0.98 | | 1.03 | |
| Agents gather for 8 ms, and their timers wait too | 0.90, against 0.94 with precise timers | 1.9%, against 2.2 | 1.02 | |
| Leave payloads where they were read (5a5a69b) | 0.88 | 1.9% | 0.89 | |
| Fewer cache misses (99313b9), and everything else up to b880def, three runs | 0.91 to 0.97 | 2.1 to 2.3% | 0.96 to 1.05 | 49 to 53 ms |
| Choose CUBIC before the link opens (4fc4874), three runs | 0.80 to 0.87, against 0.87 to 1.00 | 2.0 to 2.2% | 0.97 to 1.02 | 46 to 52 ms |
| Commit every 20 ms, agents gather for 10, three runs | 0.83 to 0.87, against 0.78 to 0.86 | 1.9 to 2.0% | 0.98 to 1.01 | 43 to 46 ms |

**Reading at the commit.** A frame reaches a store about a second before any output wants it, and cannot be acknowledged before
the next commit. So reading it on arrival buys nothing. A store takes such a link out of epoll and reads it just before each commit:
one call for several frames, and no wake-up. This got round the limit of gathering, which had added to the acknowledgement's time. The first version held an
encoder to about 200 Mbps, because a pause let its socket fill. A link that is heavy, sends a backlog, or has an output waiting
is now read at once.

**Shared receive blocks** were built after all. A block that holds one commit's frames is evicted as a whole, so it pins nothing, unless
a reader stalls. A queue that has been blocked for 0.4 to 0.8 s therefore copies its payloads out. With every output paused for
10 s a node stayed under 450 MB. The first version missed plain clients, whose barrier in the node kept pulling: 2,331 MB, and 546 once fixed. Agents
do not use the blocks, since a backlog would pin them.

**CUBIC was paced by BBR's timer.** The profile showed `tcp_pace_kick` on links that `ss` called CUBIC. On a system whose default is BBR,
a socket that has once been established under it keeps the kernel's internal pacing under any later algorithm. Each burst then set
high-resolution timers, which are dear in a guest. That is also why CUBIC had looked 20% dearer than BBR. We had first put that down to accounting,
since a timer's work on an idle core is charged to nobody.

**The agent and the acknowledgement** share one budget: the agent's gather counts twice in the 50 ms, and the commit once. Three
runs each:

| Commit, agent, node (ms) | Node cores | Agent | Ack p99 |
| --- | --- | --- | --- |
| 25, 8, 4 | 0.78 to 0.86 | 2.0 to 2.2% | 43 to 49 ms |
| 25, 10, 4 | 0.83 to 0.94 | 1.8 to 2.1% | 50 to 55 ms |
| 30, 8, 4 | 0.79 to 0.89 | 2.0 to 2.3% | 50 to 56 ms |
| **20, 10, 4** | 0.83 to 0.87 | 1.9 to 2.0% | 43 to 46 ms |
| 22, 10, 6 | 0.78 to 0.83 | 1.8 to 1.9% | 48 to 50 ms |
| 17, 12, 6 | 0.84 to 0.91 | 1.7 to 1.8% | 47 to 48 ms |

A longer gather on nodes saves up to 5% more. It was left, because each hop of a nearly late frame would pay for it.

**TLS.** OpenSSL was told to free idle buffers, so it allocated one for every 16 KB record, from a heap that all threads share. Keeping it for the length of a
write took nodes from 2.31 to 2.54 cores down to 2.19 to 2.29, in six runs each. Sending 120 KB at a time in place of 256 made no difference.

## What failed

| Attempt | Result |
| --- | --- |
| Prefetching payloads before a send | Worse |
| Non-temporal stores for the disk's staging copy | 1.5% at most |
| Staging on the loop's thread, with `RWF_DSYNC` | No change |
| Link-time optimisation | 0.88 cores against 0.86 |
| Outputs gathering for 17 ms | Their CPU fell 7 to 20%, but hand-over p99.9 rose to 1.6 to 2.4 ms |
| Keeping the rarer credits in step between outputs | No change |
| The kernel's usual delay for TCP acknowledgements | 0.85 to 0.91 cores against 0.80 to 0.87 |

## Not built

| Idea | Why not |
| --- | --- |
| `vmsplice` | It would remove the send copy, but nothing says when a loopback reader is done with the pages, so a paused output could get overwritten bytes. It does nothing for TLS. |
| `MSG_ZEROCOPY` | It copies on loopback, so it could not be measured. |
| io_uring | Entering the kernel is under 1% of a node's profile. The cost is TCP's own work, which it would not change. |
| Writing to disk straight from the receive blocks | The copy is 4 to 6% of a node, and removing it changes the ring's format. |
| One pair of stores for each machine, as the relay has | A third fewer receipts, worth about 5%, but outputs find holders by the camera's name alone. |
| Forwarding the second copy between nodes | It adds a send to the nodes, and puts one node's death on the other copy's path. |

## Against the first whole show

`first-show` (f2c71c9) and c05af9e ran in turn, three times, each between two runs of the relay.

| | `first-show` | c05af9e |
| --- | --- | --- |
| Node cores | 1.37, 1.33, 1.48 | 0.82, 0.88, 0.83 |
| Over the relay | 2.3, 2.1, 2.4 | 1.42, 1.47, 1.46 |
| With TLS | 2.21, 2.67, 2.55 | 2.06, 2.08, 2.03 |
| An agent | 3.2 to 3.6% | 1.8 to 1.9% |
| Outputs, in all | 1.11 to 1.22 | 0.91 to 0.99 |
| Hand-over, p99.9 | 1.3 to 1.6 ms | 0.9 to 1.7 ms |
| Hand-over, worst | 2.9 to 4.2 ms | 1.7, 2.0 and 15.3 ms |
| Ack p99 | 33 to 36 ms | 42 to 45 ms |
| A node's memory | 311 MB | 417 MB |

No work moved to agents or outputs: both fell too. The price is 9 ms of acknowledgement time and 100 MB.

The agent's longer gather had one more cost, which the check from outside found. An encoder at 250 Mbps and 120 fps has frames larger than its socket, so each write
waited out a pause longer than a frame, and a burst behind it took 358 ms. A read that ends inside such a frame now turns gathering off for 100 ms.
