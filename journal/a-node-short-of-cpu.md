# A node that is short of CPU

## Problem

When 42 outputs pull all 240 cameras with TLS (81 Gbps, 605,000 frames a second), most live frames were shed. One thread of each node was 90% busy, and nobody knew with what.
And a node that had too little CPU for its show did not put live frames before recorders.

Two kinds of 32-core guest appear below. The Zen 3 takes about twice the CPU of the Zen 5 for the same show. The Zen 3 was idle, and the Zen 5 was shared with other work, so its figures are profiles and not times.

## The roofline

The show moves 10.1 GB/s to outputs. On the Zen 5:

| Work | Limit | Cores for the show | Profile at the start |
| --- | --- | --- | --- |
| Sealing, by AES-OCB | 14 GB/s from the cache, 6.5 from memory. GCM would give 3.8. | 0.7 to 1.6 | 1.3 |
| `sendmsg` on loopback, which clears pages, copies, and runs both ends' TCP | About 6.5 GB/s | 1.6 | 1.6 |
| The loop's logic: 1.2 million entries walked, half of them sent | About 100 ns each, by a count of cache misses | 0.12 | 0.7, or 3,000 cycles for each frame sent |
| Outputs: copy, open, check, and the drill's second check | | 2.9 | 5.4 |
| Memory: each byte is read or written about six times | 150 GB/s, as 24 threads copy 76 | 40% of it | |

The bare relay, given a sending thread for each output, carried the same load on the Zen 3 with 6.35 cores and lost nothing. So the machine could move the bytes, and **the loop was the limit**.
It wrote 1.1 GB/s itself before it used other threads, which is 45% of a Zen 5 core and nearly all of a Zen 3's. Once it fell behind, each frame also went through a tree, and each report to an output walked that whole tree. So overload made frames dearer.

## What each change gains

| Change | Measured by itself |
| --- | --- |
| The loop spends at most a quarter of its time writing, there are no more threads than cores, and a turn's writing is bounded | Zen 3, three runs each: timely frames from 13 to 17% up to 23 to 39%. The loop stayed 88% busy, now with logic. |
| It hands writes over once it is 45% busy for any reason | Not timed alone. With the next row, at an eighth of the bit rate, the three loops went from 1.97 to 1.23 cores. |
| A sorted vector for queued frames, one clock reading for a batch, and no look at a log that has nothing new | Clock readings in that profile fell from 63 to 12 thousandths of a core, and telling readers of a frame from 190 to 103. |
| Loading the next 3 KB while the cipher seals these | One core, from memory: 6.5 to 9.1 GB/s, and 2.8 to 5.4 for frames of 2 KB. From the cache it loses 7%. |
| The drill reads an imitated path only when it has changed | It was 4% of the loop in every drill with a fault. |
| All so far | Zen 3, one run of 8 s: 25% timely to 69%. With 30 outputs: 71% to all. |
| A turn's writing is bounded by time, and small writes are handed over together | Nodes on one core: peak from 11.3 to 13.8 Gbps, and at 175% of it from 8.9 to 10.5. Kestrel's nodes 4% cheaper, in one run. |
| Writing threads do not take a core as they wake (`SCHED_BATCH`) | Busy Zen 5, no fault: the three loops' wait for a core from 1.4 to 0.8 seconds a second, and the show held where two runs without it did not. Five threads in place of 15 did as well; a short time slice for the loop added nothing. |

## A short CPU as a full wire

A loop that writes all that it has queued leaves every link empty, however long that took. So the scheduler saw no shortage, and recorders, whose windows are larger, got more than live outputs.
Now links share 35 ms of writing in each turn. What is left stays in their queues, and the rules for [a full wire](shortages.md) apply unchanged: in one trace a recorder fell to a fifth of its rate while live outputs shed.

| How much a link may write in a turn | Share of the node's time spent sealing | Frames fetched twice as the shortage began |
| --- | --- | --- |
| An even share of 4 MB, but at least 240 KB | 16% | 4% |
| Up to 960 KB, first come first served, until 4 MB are written | 19% | 39% |
| All that it has | 22% | 36% |

Small writes are dear on loopback, since each wakes a reader. Large ones leave some link silent for 100 ms, so its output asks the other holder too. A bound in time takes the largest pieces that avoid that.

The old curve stopped nodes with signals, in a show so small that a turn cost more than its frames. It now confines three nodes to one core, with 32 cameras of 16 Mbps.

| Outputs, on the Zen 3 | 14 | 27 | 34 | 41 | 47 | 54 |
| --- | --- | --- | --- | --- | --- | --- |
| Useful Gbps | 7.2 | 13.7 | 9.8 | 8.4 | 8.1 | 9.0 |
| Last missing picture, after the end | none | none | 2.6 s | 4.7 s | 8.1 s | 4.6 s |

That is 59 to 72% of the peak, one run each, where the goal is 85% and 3 s. Earlier runs gave 76% and 2.9 s at 48 outputs with these changes alone, and 73% and 9 s at 44 without them. So the curve is no flatter than it was.
What is gained is its order, and that saving keeps up: it had fallen by a fifth. In a trace about 90% of the live bytes sent were useful, so the loss is in what each byte costs.
At the peak an output asks every 150 ms and gets megabytes at once. In a shortage it asks every 50 ms, and twice as many links share the core.

## Against c8317ca

`scripts/bench kestrel tls` on the Zen 3, in turn, each after the relay. The middle column is one run on another such guest, with all but the last of these changes.

| | c8317ca | These changes | 55f5643 |
| --- | --- | --- | --- |
| Nodes over the relay | 1.43, 1.56, 1.44 | 1.45 | **1.74, 1.83, 1.81** |
| The same, encrypted | 3.52, 3.52, 3.44 | 1.87 | **2.18, 2.22, 2.26** |
| An agent, encrypted, % of a core | 3.2, 3.1, 2.8 | 2.25 | 2.5, 2.5, 2.2 |
| Outputs, encrypted, cores | 1.80, 1.68, 1.55 | 1.30 | 1.33, 1.36, 1.21 |
| Ack p99, plain, ms | 42, 55, 42 | 41 | 50, 51, 50 |

Between the last two columns every link became able to [go on by a new connection](a-spare-connection.md). It now keeps a copy of each message's body until the peer's kernel has it, and reads `TCP_INFO` every 25 ms.
A profile shows `malloc` and `getsockopt` three to four times dearer, which explains part of the rise; we did not bisect it. Packing those bodies into one buffer is the next thing to try.

At 55f5643 the 81 Gbps show released 26, 17 and 54% of its timely frames on the Zen 3, whose host took up to 6 cores away. Each loop was about 60% busy, and waited for a core most of the remaining time.
Nodes took 6 cores at 8 GB/s, as the relay does at 10, and outputs took 13. The busy Zen 5 released 90%, before the last change. We had no idle Zen 5.

## What failed, and what is left

- **Prefetching only a frame's first 256 bytes** seemed to gain nothing, because GCC had deleted a function that only prefetched. Steps of 1 KB cost a third from the cache.
- **Handing over each write of 64 KB** cost a node with 570 links 10% more, in wake-ups. Hence the batches.
- **An agent that gathers for 12 or 14 ms** in place of 10 takes 9 or 15% less CPU, which would meet its goal. Acknowledgements take 1 or 4 ms longer, and so may every live frame, which is why it was left.
  A tenth of an agent's time is waking the drill's encoder with acknowledgements.
- **Many links.** Three nodes with the links of the ten-times show (240 agents, 336 outputs) used about 1.8 times Kestrel's CPU. Nearly all of the extra is the kernel's work for each message: `epoll_ctl` and `TCP_INFO` are 1.5% together.
  Only fewer messages would help: keep a machine's cameras on one pair of stores, and send no credit to a store that is only a stand-in.
- **Outputs** spend a fifth of their time on cache misses while they look for missing frames, over all cameras, for each notice. They also touch 15 GB of new memory in the show's first 1.3 s, which a guest whose host has not yet backed it did at 3.8 GB/s.

## Where the later cost came from

We suspected [resuming after an outage](a-spare-connection.md#outages), since every link now keeps what it sends and looks at its socket each 25 ms. A profile gave those looks 1.6% of the nodes' time, and allocation about 3%.
The kept bodies now share one buffer. With that, 10 s of Kestrel, three times in turn on an idle guest:

| Build | Node cores | Acknowledgement p99, ms |
| --- | --- | --- |
| 235e495 | 0.89, 0.96, 0.99 | 41 to 42 |
| With everything since, and the shared buffer | 0.98, 1.04, 1.01 | 48 to 49 |
| The same, but links never resume | 0.95, 1.12, 0.98 | 45 to 48 |
| The same, but writing threads are scheduled as usual | 1.03, 1.14, 1.03 | 49 to 50 |

So the later builds cost about 5 to 10% more here, where two different guests had suggested 23%. Resuming explains at most 3 points of it, and neither suspect explains the slower acknowledgements. The relay was not run beside these.
