# Using more than one core in a node

**Problem.** When 42 outputs pull all 240 cameras, each node sends 27 Gbps, which took about 1.8 cores. The protocol logic is
single-threaded so that the simulator can run it. Only the driver may use threads.

Results of `scripts/bench pull-all` on a 32-core guest. The whole drill keeps about 20 cores busy.

| Design | Runs that held | Ack p99 | Seconds that the guest's cores waited for the host, in each benchmark run |
| --- | --- | --- | --- |
| Share a turn's writes among threads and join; outputs ask in step (26b5f37) | 0 of 1 | 344 ms | 1 |
| The same, with large subscriptions out of step (6983b9d) | 1 of 2 | 268 and 327 ms | 1 |
| The same, at most 768 KiB a link in a turn (adf4b39) | 0 of 3, with only 23 to 30% of frames delivered | 86 to 92 ms | 14 to 28 |
| Hand each large write to a thread, and do not wait (464bb64) | 0 of 3 | 185 to 201 ms | 4 to 31 |

Sharing and joining needs no locks, which is why it came first. But the loop stands still behind its slowest thread, and
acknowledgements wait with it. Smaller turns cured that and starved the outputs. Handing off keeps both moving: a link's queue
is two batches, so the loop fills one while a thread drains the other, and the link puts off reading and closing meanwhile.
That stayed. Reads are still shared and joined.

## Why it still failed

The last two designs ran while the host was busier, so the table cannot rank them against the first two. We had three wrong guesses:

| Guess | Test | Result |
| --- | --- | --- |
| New memory is slow, since losses began as outputs first touched 6 GB | Warm the heaps; later, huge pages for outputs | 26% delivered; held in 2 of 3 |
| A reader that is 32 MB behind gets notices, and cannot catch up | 96 MB | Held in 2 of 3 |
| Writes are too large or too rare | `TCP_NOTSENT_LOWAT`, a lower threshold for threads, no gathering at outputs | No cure |

What helped was removing a copy of every byte at the outputs (5a5a69b): on the Zen 3 guest it went from 0 of 3 runs to 3 of 3. A longer
lead and unpaced links then took it back to 0 of 3, and showed a flaw. Threads were used only when one turn had over 24 MB to write, so a loop with short
turns did everything itself, at 98% of a core. The limit is now a rate (f8e6cd3). On the Zen 5 guest that took ack p99 from 49 to 44 ms, for 3.2 cores in place of 2.5.

On the Zen 3 guest it did not cure the case: 1 of 6 runs held. Sampling the machine each second showed about 20 cores busy, 10.6 GB/s on
the loopback, and in each failure the virtual disk slowing from 470 MB/s to between 250 and 400. Agents then send third copies to a machine with nothing to spare.
Slow disks alone do not touch the picture: Kestrel held with all three capped at half its rate. With the drill's second hash of every
payload turned off, the case held in 3 of 3. So we think that the limit is that guest's memory bandwidth, which its disk shares. It has no counters to prove that.

A shorter lead, a lower rate for the loop, and waiting longer before a blocked queue copies its payloads each held in 1 of 3. The last kept
a failing node at 660 MB in place of 1.2 to 3 GB, but would let stalled outputs pin more of the reference show.

That guess was wrong, or not the whole cause: see [a node that is short of CPU](a-node-short-of-cpu.md).

## What threads cost

A thread writes frames that another core has just read, so TLS costs about 15% more with them: 2.3 to 2.6 cores, against 2.1 to 2.3
with nearly everything on the loop. But the loop's turns then grow, and ack p99 went from about 55 ms to 80 or 90. The threads stayed.
