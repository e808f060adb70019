# Two buildings

## Problem

A plant with two buildings wants to lose either. Racks already keep a frame's copies apart, but two places cannot have a majority each, and a third full rack is dear. We wrote the scenario first, `building-is-lost`, with lines of 10 ms between all three places.

Copies, failover and seats worked through racks. The clocks did not, even with no fault. With `declared_asymmetry_ms` on every machine, the far building lost its lock as capture began. Over 60 s, 7,427 frames were `unsynced`, and the survivor began a new era 10 s ahead.
A clock keeps one idle round trip for all nodes, the shortest, which is right for a distant site. Here the shortest is 0.2 ms, so the 10 ms to the conductor passed for a queue.

## The third place

| Option | Verdict |
| --- | --- |
| A voter that is not a member | No store or reader would have to know of it. But it would keep no catalog. A building that had conducted alone and then vanished would take the only word of its takes with it, and `finish` could not tell. |
| A member that drains for ever | Earlier releases would understand that. But agents save on a draining store when they have no other domain, and seats never move while one drains. |
| A member that the ranking leaves out (kept) | Agents, outputs and repair all place by `rank_members`, so one line keeps frames away. The rest is counting: how far apart copies can be, and what `check` expects. |

An arbiter never conducts, since both buildings would then be far from the time. It refuses to start on a ring that has frames, which nobody would look for there.

## The clocks

None of the losing options was built.

| Option | Verdict |
| --- | --- |
| Learn an idle round trip for each node | A standing queue before one node of a distant site would then pass for distance. Today the other nodes disprove that. It also takes 3 s after each change of conductor. |
| An outside reference on every machine | That works today, but needs GNSS or PTP in both buildings. |
| Declare the line, and take it out of each round trip (kept) | The estimator then sees a LAN with a round trip of 1 ms, so handovers, coasting and crystals need no change. |

A machine is not told which building it is in. A round trip that is too short to have crossed the line proves it, and every other rack is then far. A long one proves nothing, so a queue is never taken for the line.

## Results

The machine was shared with other builds and tests.

| Run | Result |
| --- | --- |
| Simulated, 60 s, with only declared asymmetries | 5,146 timely frames withheld, and a new era |
| The same, with the line declared | None withheld, a freeze of 0.9 ms at a delay of 100 ms, and the era continued within 0.66 ms. The worst clock was 0.26 ms off, with a bound of 0.95 ms. |
| The whole scenario, simulated for 315 s | None withheld, a freeze of 1.2 ms, and still on air at the end |
| A drill of 50 s on real processes, one run | None of 19,080 timely frames withheld, a freeze of 1.2 ms, and acknowledgements within 428 ms at p99 |
| The first 80 drawn shows | 3 failed. Two named nodes that the draw had removed. In the third, seed 1068, all nodes died for good while frames waited for a building whose last node had 2 Mbps. |
| 150 more, with a draw that left out drains and endless faults of nodes | None failed, and the worst freeze was 4.0 ms |
| 60 with `--recordings`, and 40 with `--networks` | None failed |
| 60 with `--standbys` | 2 failed. One found the bug below, and in the other an agent restarted while its building had no node. |
| 50 with `--edges` | 1 withheld a take's first frames, as it does with no buildings |
| Seeds 1000 to 1099, with those faults drawn again | 5 failed, since [the checker counted an arbiter as a disk](bugs/an-arbiter-counted-as-a-buildings-node.md#in-the-checker). None does now. |

We had thought that the ranking was enough to keep frames away. But after all nodes restarted with old disks, an agent went by a view from before the election, which named no arbiter, and saved there. An arbiter now also refuses agents' links, as `arbiter-restarts-with-an-old-disk` checks.

## What is left

- A complete output waits out its patience for the vanished cameras, as for any dead machine.
- An agent that starts while its own building has no node cannot place itself, so its frames are `unsynced`.
- A scenario cannot yet cut the line and leave both buildings whole. `Buildings.*` in `tests/show` does that.
- A building whose last nodes are slow is still owed a copy, so saving goes at their pace.
