# What a frame costs a node's loop

## Problem

With 3,000 tracks of sound in packets of 10 ms, and one of three nodes lost, outputs got 21% of their timely frames. Each survivor took in 300,000 frames a second, and used 1.4 of its four cores: its one loop was full.
The goals were to hold that show, and to carry 2.5 times the frames on four cores. The plan was to shard a node by camera.

Unless marked, figures are from reserved cores of a 32-core Xeon guest whose other cores were building and testing. Memory and the disk were shared, and one binary's cost for one load varied by half from run to run.

## The profile, and the roofline

At 150,000 frames a second by lanes, the loop took 6.3 µs for each frame that came in, with its share of those that went out.

| Work | Share of the loop |
| --- | --- |
| `malloc` and `free`: a payload, a node of a deque for every three frames, and the lane's messages | 19% |
| Reading the clock, four or five times for each frame. Over half of it is the drill's own clocks. | 10% |
| Finding entries in a deque of deques, five times for each frame | 8% |
| Sorting and laying out batches | 10% |
| Evicting | 9% |

A chain of loads costs 7 ns a step within 1 MB, 34 within 4, and **130 beyond 16**. The same loads cost **10 ns** when they overlap. A frame streams about 1.5 KB through the cache, so a camera's state is gone before its next frame.

| A frame | Lines that it must touch | If each is waited for | If all overlap | Allocations before; now |
| --- | --- | --- | --- | --- |
| In: taken, committed, evicted, overwritten | About 35 | 4.5 µs | 0.35 µs | 1.4; 0.06 |
| To a live output | About 9 | 1.2 µs | 0.09 µs | 0; 0 |
| To a recorder, ten to a fetch | About 8 | 1.0 µs | 0.08 µs | 0.2; 0.2 |

The lines and allocations are counted from the code. So one loop had room for several times its frames, and most of the cost would have been paid again in each shard.

## Options

| Design | Result |
| --- | --- |
| Shards by camera, behind one member | Not built. Claims, receipts, credits, notices, inventories, holds, repair and the ring's order of reuse each span cameras, so each would need a message and an answer from every shard. A frame would cross between cores twice. |
| Helpers for each stage that goes by camera, with the loop waiting for them | Not built. Those stages were 37% of the loop, which bounds the gain at 1.4, and [waiting for helpers](threads-for-large-shows.md) has failed before. |
| **One store on one thread, whose misses overlap, with whole stages on other threads** | 2.3 times the frames. No logic has to be safe for threads, and no format changes. |

## Each change's gain

A drill of 120,000 frames a second into each of two nodes, by TCP. It ran down the list and then up it, and the loop's figures include its sockets.

| Change, on top of those above it | The loop's cores | The node's |
| --- | --- | --- |
| Before | 0.585, 0.591 | 0.87, 0.80 |
| The index is on pages of 32 entries that never move, so memory points straight at an entry's place | 0.498, 0.484 | 0.74, 0.63 |
| A link's frames are taken 24 at a time, with their cameras loaded first and one reading of the clock | 0.432, 0.451 | 0.64, 0.67 |
| Payloads under 1 KB are cut from blocks of 16 KB | 0.420, 0.391 | 0.61, 0.45 |
| A batch is sorted by counting, and the disk's thread makes its records' headers | 0.361, 0.321 | 0.51, 0.44 |

Thirteen simulated scenarios gave the same verdicts and figures, byte for byte, before and after those four.

A drill's clients take ten times a node's CPU for such frames, so `tests/flood` has peers that only speak the protocol. The later changes were measured there, mostly by shares of one profile each.

| Change | Gain |
| --- | --- |
| The ends of queues are loaded before they are written | Taking frames in fell from 33% of the loop to 24%. The loop's logic took 0.83 cores before and 0.74 after, in one pair of runs. |
| Chapters, commits and overwrites load ahead | Closing chapters fell from 5.6% to 2.6%. Commits did not move, and overwrites were not measured apart. |
| A fetch loads its entries together | Sending them fell from 11% to 5%. A rework of the fetches came between those two profiles. |
| A hold remembers which cameras it covers by their places | The lookup had been 3% in a drill, and left its profile |
| The disk's thread does all of a batch, and the queue is in chunks | Logic at 600,000 frames a second: 0.78 to 0.72 cores, and 0.75 to 0.65 |

## Results

`node_flood 4 tcp 300 625`, on seven cores, with cd358aed and the finished work in turn. The links are encrypted, and the ring is being overwritten. A load is carried if every frame is on time at a delay of 200 ms, saved and recorded.
Half of the frames go on to live outputs, and half to recorders. There are no holds and no repair.

| Thousands of frames a second in | Before | After |
| --- | --- | --- |
| 200 | 3 of 3 runs, with logic of 0.47 to 0.66 cores | |
| 250 | 2 of 3 | |
| 300 | 3 of 3, with 0.74 to 0.84 | |
| 350 | 0 of 1 | |
| 625 | | 3 of 3, with 0.71 to 0.76 |
| 690 | | 1 of 1, with 0.82 |
| 750 | | 0 of 4. An earlier build carried it in one run, with 0.83. |
| By lanes, one run each | 200 carried, with 0.79 | 400 with 0.70, and 600 with 0.97; 500 missed 0.1% |

So a node carries **2.1 to 2.3 times** the frames, and the goal of 2.5 is missed. The gain includes cheaper polls, fetches and lanes, which other entries describe. At its limit a node uses under two of its four cores.

15d9661d, which lacks the last change, ran three times on an idle 32-core EPYC guest, with four cores for each node and one node lost. The old figures are one run each on the Xeon.

| Show | Timely frames released before | After |
| --- | --- | --- |
| 3,000 tracks of sound | 21% | Every promise held twice, with freezes of 10 and 14 ms. The third run missed 5 of 3.7 million frames at the loss. |
| 1,440 cameras | 95% | 99.84, 100 and 100%. Freezes were 3.9 s, 33 ms and 28 ms. |
| 720 cameras | 97.7% | 100% each time, with freezes of 22 to 29 ms |

The last two failed every time, since recorders paused for 4 to 12 s. Acknowledgements took 15 to 21 s at p99, so we think that the three nodes' one disk was too slow; that was not measured. On the Xeon's disk, 720 cameras were acknowledged in 176 ms, and recorders paused for 0.7 s.
In that show the loop is mostly in the kernel and the cipher. The drill's own clients waited for cores in all but one of the nine runs.

## What misled us

- **Flat vectors for the index** had gained 17% in a short study. But a camera keeps three minutes of entries, and cameras that began together would all double their vectors in the same turn. With 3,000 of them that copies hundreds of megabytes.
- **The hottest instructions were not the ones that missed.** They were atomic counts, and loads of structs that had just been written in parts. Both wait for all earlier writes, and those went to queues whose memory was cold.
- **Handing the whole queue to the disk's thread gained nothing at first.** Whenever the disk was behind, each batch moved all the entries that were left, which was 18% of the loop. The old code did that too, unnoticed.
- **A ring that never wraps flatters a node.** Overwriting is 5 to 7% of the loop, and the flood's first ring was too large to show it.

## Under ThreadSanitizer

CI runs a flood against a whole node, by TCP and by lanes, and then restarts it and reads the frames back. It gave no report. With the copy taken out of `LogNames::set`, it reported that race.
The build has 273 steps, and the two tests take 12 s. OpenSSL and libgcrypt are not instrumented, and the lone node does no repair.

## What is left

The loop takes 1.2 µs for a frame and its outputs, against a floor of about 0.45. Its profile is flat, with no entry above 3%, so further cuts will be small.

The next step is a second thread, and the profile says where to part them. Taking frames in, keeping them in memory and serving live outputs are a little over half. The ring, recorders, holds and repair are the rest, and need only the entries, which never change.
That split keeps each link on one thread, which shards by camera do not, and might give 1.7 times.

Past its limit the loop's turns grow, its batches outgrow the cache, and each frame costs more. The index also takes 32 bytes for each frame of the last three minutes, which is 3.6 GB at 625,000 a second, and no run lasted that long.
