# Three releases compared

**Problem.** The verdicts of f2c71c9 and 272142c judge no frame at a short delay, so their "held" cannot be set beside today's. `scripts/bench --from-records` judges any release from its `--record` files, by one rule.
On one drill its live figures equalled the checker's exactly.

Each pair ran in turn on an idle 32-core guest, three times, with the same new seeds. Cells list the three runs in order. All traffic was TCP on loopback, so none of this measures the lane.

## The first whole version

| | f2c71c9 | 3380a62 |
| --- | --- | --- |
| Freeze through a power loss, ms | 6.5, 6.8, 7.5 | 6.4, 5.2, 5.9 |
| Lowest hitless delay from capture, ms | 80, 100, 80 | 40, 60, 40 |
| Largest show, in Kestrels | 1.5, 1.5, 1.5 | 2.5, 2, 2.5 |
| Node cores | 1.24, 1.47, 1.30 | 1.09, 1.07, 1.03 |
| Encrypted | 2.28, 2.67, 2.15 | 1.30, 1.33, 1.25 |
| A node's memory, MB | 310 | 436 |

Both searches bisect a short list, so a figure is only as fine as its steps: 32, 40, 60, 80 and 100 ms, and half a Kestrel. The guest waited long for its host's cores in the last run of 3380a62.

## The last release

These ran on another guest, so compare only within a table.

| | 272142c | 66335ba |
| --- | --- | --- |
| The bare relay, cores | 0.60, 0.62, 0.61 | 0.71, 0.64, 0.63 |
| Node cores | 1.10, 1.13, 1.06 | 1.31, 1.26, 1.15 |
| Encrypted | 1.37, 1.47, 1.46 | 1.56, 1.59, 1.41 |
| A quarter of finals day: frames withheld | 18, 115, 144 | 0, 0, 0 |
| Its longest pause of a recorder, s | 0.40, 0.41, 0.40 | 2.11, 2.46, 1.12 |
| Kestrel at two frames: withheld | 13,823, 14,340, 14,416 | 26, 1,142, 2 |
| Its frames judged, thousands | 581, 653, 672 | 430, 435, 493 |
| 720 cameras: withheld | 93, 80, 80% | 74, 75, 59% |
| Its saved frames that were not recorded | 62,906, 67,925, 592 | 0, 0, 0 |
| 1,440 cameras: withheld | 97, 93, 92% | 28, 27, 33% |
| 81 Gbps: withheld | 59, 48, 50% | 28, 32, 10% |

272142c cannot give nodes cores of their own, so in the quarter and with 1,440 cameras it shared them with the clients. Part of those two gains may be that alone.

A third guest ran the last release against the code after its last fixes.

| | 272142c | 1bc394a |
| --- | --- | --- |
| Freeze through a power loss, ms | 800, 234, 200 | 5.3, 5.4, 5.1 |
| Lowest hitless delay from capture, ms | 300, 300, 300 | 60, 60, 40 |
| Largest show, in Kestrels | 2.5, 2, 2.5 | 2, 2, 2.5 |
| Node cores | 1.11, 1.09, 1.04 | 1.10, 1.11, 1.04 |
| Encrypted | 1.34, 1.40, 1.34 | 1.29, 1.37, 1.29 |
| A quarter of finals day: frames withheld | 70, 144, 0 | 0, 0, 0 |
| Its longest pause of a recorder, s | 0.40, 0.44, 0.40 | 1.99, 2.69, 3.60 |
| Kestrel at two frames: withheld | 7,997, 9,284, 9,753 | 0, 0, 0 |
| Its frames judged, thousands | 681, 681, 680 | 475, 495, 496 |

## What we do not understand

- At two frames, a quarter to a third fewer frames count as timely than before. Frames that are not judged may be missing too, so that row can flatter the new build. The search for the lowest delay owes every frame, and is the safer figure.
- 720 cameras collapse while the nodes use only three cores in all. We had built threads and shedding for a shortage of CPU, and this is not one. The one shared disk is our guess, and is untested.
- Node CPU is no better than in the last release. It was a tenth worse on one guest, and equal on another.

The recorder's pause was traced afterwards to fetches that moved to the dead node. In the simulator, the fix took it from 2.64 to 0.53 s. On real processes it is no shorter, so there is another cause.
