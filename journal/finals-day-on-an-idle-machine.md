# Finals day on an idle machine

## Method

`scripts/bench --from-records` judges a drill by what its clients got, since older checkers owe no frame at a short delay. On one failing drill, its counts and its freeze equalled today's checker's exactly.
Builds 272142c and 66335ba7 ran in turn on an idle 32-core machine, with three new seeds. Each show loses one of three nodes, except the first two. The later build did not yet have
[the line for the CPU](overload-is-a-slope.md#the-first-second-and-a-simulated-cpu) or [the fix for recorders' pauses](bugs/a-dead-node-had-the-shortest-queue.md).

| Show | 272142c | 66335ba7 |
| --- | --- | --- |
| Kestrel: node cores, where a bare relay takes 0.60 to 0.71 | 1.10, 1.13, 1.06 | 1.31, 1.26, 1.15 |
| The same, encrypted | 1.37, 1.47, 1.46 | 1.56, 1.59, 1.41 |
| A quarter of finals day: frames withheld, of about 375,000 | 18, 115, 144 | 0, 0, 0 |
| The same: freeze in ms | 298, 350, 384 | 7.7, 10.1, 9.9 |
| The same: a complete output's longest pause in s | 0.4 | 2.1, 2.5, 1.1 |
| 720 cameras on shared cores: withheld | 93, 80, 80% | 74, 75, 59% |
| The same: saved frames not recorded | 62,906, 67,925, 592 | 0, 0, 0 |
| 1,440 cameras: withheld | 97, 93, 92% | 28, 27, 33% |
| 81 Gbps out: withheld | 59, 48, 50% | 28, 32, 10% |
| Kestrel at 40 ms: frames withheld | 13,823, 14,340, 14,416 | 26, 1,142, 2 |

The old build cannot give nodes cores of their own, so it shared them in the quarter of finals day and with 1,440 cameras. A node of the new build took at most 441 MB for Kestrel, 650 MB at 81 Gbps, and 2.1 GB with 720 cameras.

## What we do not know

With 720 cameras the nodes used only about three cores in all, and did worse than with twice the frames at a lower rate. That show writes the most, and its memory suggests a disk that falls behind. It was not traced.

At 40 ms the new build had a quarter fewer frames judged. That show owes a frame only if all of its GOP so far left the encoder within 8 ms, and its encoders take up to 7 ms, so one generator that wakes 1 ms late excuses the rest of a GOP.
The script has no excuse for clocks, but it does not owe frames from before a camera's `add`. We did not find which of the two it was.

## In the simulator

With both later fixes, all of finals day held on a new seed: none of 3,589,079 timely frames was withheld, the freeze was 3.8 ms, and every frame was recorded.
From 3 nodes to 30, with the same share of the show, a node's messages rise from 7,141 to 12,590 a second, and its bytes by 8%. An agent still keeps a link to every node.
