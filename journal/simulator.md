# A simulator that is cheap enough to explore with

## Problem

Rare interleavings show only after hours, and a second model of the protocol would not have the product's bugs. So the
shipped logic has to run in virtual time, and fast: the reference show moves about 100,000 messages a second through its nodes.

## Choices

| Question | Choice | Passed over |
| --- | --- | --- |
| What is an event? | A range of bytes on one link. Everything that one turn sent is one event, or one for each 64 KiB under a rate cap. | An event for each packet. The reference show's 11.6 Gbps would be a million a second; it now has about 110,000. |
| How do links share a cap? | Each has one segment at a time in the cable's queue. That gives even shares, and a short standing queue for probes to wait in. | Reserving the receiver's cable when a message is sent. One slow sender would book it far ahead and block the rest. |
| How does a cut link recover? | It retries at doubling intervals, as TCP does. | Waking it when the partition ends, which hides exactly the waits that clients must work around. Backoff on connecting found one such bug. |
| Who fires the events? | One director, for `sim` and `drill`. Each driver only starts, stops and impairs processes. | A schedule in each driver. Overlapping faults are most of the logic, and the two would have drifted apart. |
| How are seeds isolated? | A process each. A broken invariant or an endless loop is then one more symptom. | Threads, where one abort ends the whole search. |
| How is a failure shrunk? | By deleting blocks and lines of its TOML, and parsing again. | A rule for each key. The parser already knows what is valid, and new keys shrink with no new code. |

## Speed

The first run of `scenarios/kestrel.toml` took 9.5 to 12 s of CPU for 20 s of capture. The guess was that the event queue would
dominate. It was under 3%, and the whole simulated world about 14%. The rest was the product's own logic, waiting for memory:
one core hops between the working sets of a hundred processes.

| Tried, side by side on a busy machine | CPU |
| --- | --- |
| As it was | 10.6 s |
| Huge pages for glibc's heap (kept) | 8.7 s |
| mimalloc with large pages (not worth a dependency) | 7.8 s |
| jemalloc with huge pages | 10.9 s |

The agent also found each receipt's frames by a binary search through cold memory, which was 3% of the run. It now counts
back from the newest.

Those differences are smaller than the machine's own. One binary took from 4.0 to over 10 s, depending on what else was running,
so a trial with link-time optimisation told nothing about speed. It did warn that two pairs of classes shared a name,
which would have let the linker pick the wrong destructor.

## Its own bugs

- A timer that set itself for the present, while the clock read a few nanoseconds ahead of the generator's model of it,
  stopped time for good. Each firing now takes at least a nanosecond.
- A throttle shrank a full window below what was already sent, and the difference wrapped round.

## What is simulated

| Part | Model |
| --- | --- |
| Clocks | Each computer has its own offset, drift and wander. |
| Links | A clean path of up to 3 ms just takes its delay. Any other runs [a model of Linux's TCP](links-that-tell-the-truth.md), with BBR steered as real links are, or CUBIC. |
| Rate caps | One queue for each direction of each cable, which probes wait in too. With `link_queue_ms` it drops packets. |
| Partitions, power loss | Silent. Peers get a reset only when they send to the restarted computer. |
| Pause | Callbacks wait, and then run in any order. |
| Disks | 1 ms for each synced write, at 16 Gbps. Any part of an unsynced write may survive. |
| Payloads | A few real bytes, which count as the whole frame. |

Each seed draws a show of up to 18 cameras and 7 nodes, within the clock's assumptions. Its faults come one at a time, or hit one node again and again, or overlap. Most shows end with 15 quiet
seconds, after which every camera must be saved and reach its outputs again, so a cluster that is safe but stuck fails too. So does a crash or an endless loop.

With `--paths`, machines and outputs are up to 100 ms away, lose up to 5% of their packets, may have only half as much again as they need, and may go dark for half a second.

`scripts/measure-scaling 3 10 30 100` counts each node's messages and bytes as the cluster grows. [Its last figures](figures-before-the-deadline-scheduler.md#the-simulator) are from before the simulator ran TCP.
