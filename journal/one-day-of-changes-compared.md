# One day of changes, compared

**Problem.** The work on [a frame's cost](a-frames-cost.md), [overload](what-an-overloaded-node-gives-up.md), [recorders](recorders-that-never-stand-still.md) and [short delays](failover-at-one-frame.md) was mostly measured in parts, on a shared machine.
Here cd358aed ("old"), from before all of it, meets 548f8044 ("new") at full size.

## Method

The builds ran in turn on a 32-core AMD EPYC guest that ran nothing else, with `framealign drill SHOW --seed N` and the seeds 7001, 7002 and 7003. Cells list those runs in order, from each build's own verdict.
All traffic was TCP on loopback, so none of this measures the lane. A drill was ended after 60 s. It then gave no verdict, which is a dash below.

**The guest was idle, but its host was not, and all three nodes shared one disk.** Each round of shows began with a direct write of 1 GB by `dd`, and 10 s of the bare relay.

| Round | Old | New |
| --- | --- | --- |
| Its length, s | 275, 343, 350 | 350, 393, 376 |
| The guest's cores waited for the host's, s in all | 34, 567, 908 | 197, 952, 614 |
| The disk, GB/s | 2.4, 1.0, 1.0 | 1.6, 1.4, 1.5 |
| The bare relay, cores | 0.62, 0.60, 0.65 | 0.59, 0.59, 0.70 |

Only the new build reports a complete output's pause, and which processes starved for cores. Its rounds had two more shows.

## Kestrel with no fault

This is `scenarios/kestrel.toml`, for 20 s. Every run kept every promise.

| | Old, encrypted | New, encrypted | New, plain |
| --- | --- | --- | --- |
| Node cores | 1.48, 1.66, 1.24 | 1.22, 1.42, 1.50 | 1.04, 1.08, 1.28 |
| Over that round's relay | 2.39, 2.77, 1.91 | 2.07, 2.41, 2.14 | 1.76, 1.83, 1.83 |
| Agent cores | 1.86, 2.04, 1.50 | 1.28, 1.83, 1.59 | 1.19, 1.50, 1.71 |
| Output cores | 1.55, 1.71, 1.29 | 1.37, 1.51, 1.63 | 1.31, 1.28, 1.54 |
| The largest node, MB | 667, 450, 440 | 480, 556, 507 | 479, 563, 580 |
| Freeze, ms | 6.1, 11.8, 4.4 | 2.7, 10.5, 10.5 | 5.2, 5.9, 23.0 |
| Acknowledgement at p99, s | 3.4, 0.06, 0.12 | 0.06, 8.5, 0.54 | 0.59, 6.8, 8.2 |
| A complete output's worst pause, s | | 0.1, 0.7, 0.2 | 0.2, 1.1, 2.6 |

Each new median of CPU lies within the old range, so these runs show no gain. The goals of 1.4 and 1.8 times the relay are missed, as are those of half an agent's CPU and three quarters of an output's.

## Through a power loss

Every show is encrypted, and its busiest node loses power. Each node has four cores of its own, except at 81 Gbps. Every run with a verdict saved and recorded all its frames.

| Show | Its shape |
| --- | --- |
| One frame | Kestrel at 17 ms after its encoders, for 15 s. The node is back after 4 s. "Late" is the same with late references: `scenarios/one-frame/kestrel.toml`. |
| A quarter of finals day | 100 pictures of up to 250 Mbps and 100 tracks of sound (5 Gbps), to 50 outputs at delays from 100 ms, for 14 s |
| 720 cameras | Three times Kestrel, for 14 s |
| 1,440 cameras | 1,428 of 1 to 4 Mbps and 12 of 60, to 126 outputs, for 14 s |
| 81 Gbps | 42 outputs each pull all of Kestrel's cameras, for 16 s. The node is back after 5 s. |
| 3,000 tracks | Sound in packets of 10 ms beside 24 pictures, to 28 outputs at 200 ms, for 12 s |

| Show | Build | Held | Timely frames released, % | Withheld | Freeze, ms | Acknowledgement at p99, s | A complete output's worst pause, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One frame | Old | 0 | 99.19, 96.06, 99.69 | 3,891; 2,212; 1,623 | 984; 1,884; 1,000 | 0.03, 3.6, 0.03 | |
| | New | 0 | 99.17, 99.04, 99.02 | 3,427; 4,807; 2,263 | 967; 1,000; 1,018 | 2.3, 0.04, 0.05 | 0.8, 0.1, 0.1 |
| | New, late | 0 | 99.96, 99.94, 97.89 | 247; 365; 9,086 | 19; 34; 637 | 0.03, 0.04, 5.5 | 0.1, 0.1, 1.0 |
| A quarter | Old | 0 | 100, 99.91, 100 | 0; 305; 0 | 9.5; 983; 11.2 | 8.1, 23.6, 14.0 | |
| | New | The first | 100, 100, 100 | 0; 0; 0 | 16.0; 21.4; 7.5 | 17.7, 29.0, 24.1 | 2.0, 7.1, 5.2 |
| 720 cameras | Old | 0 | 99.77, -, - | 4,283; -; - | 1,702; -; - | 16.1, -, - | |
| | New | 0 | 100, -, - | 0; -; - | 32; -; - | 21.5, -, - | 6.3, -, - |
| 1,440 cameras | Old | 0 | 100, 46.06, - | 0; 2,087,509; - | 22; 13,900; - | 11.0, 22.0, - | |
| | New | 0 | -, 100, 100 | -; 0; 0 | -; 56; 63 | -, 22.0, 20.4 | -, 12.3, 9.5 |
| 81 Gbps | Old | 0 | 93.19, 72.95, 10.26 | 564,150; 2,242,961; 7,443,166 | 4,672; 10,668; 16,000 | 0.14, 0.20, 0.38 | |
| | New | 0 | 97.98, 34.47, 99.37 | 167,032; 5,435,026; 51,909 | 2,401; 15,933; 1,268 | 9.7, 18.3, 4.6 | 1.8, 4.4, 1.9 |
| 3,000 tracks | Old | 0 | 46.09, 51.35, 19.98 | 1,983,233; 1,791,401; 2,940,927 | 9,191; 7,070; 11,920 | 0.52, 4.0, 1.6 | |
| | New | The first | 100, 87.05, 99.88 | 0; 476,630; 4,298 | 15.0; 4,060; 144 | 0.40, 14.0, 11.8 | 0.6, 6.0, 7.6 |

Runs that withheld nothing and still failed did so for outputs that stood still, and one for a mismarked frame too.

| Show | Build | Node cores | Agent cores | Output cores | The largest node, MB | Starved for cores |
| --- | --- | --- | --- | --- | --- | --- |
| One frame | Old | 2.30, 2.90, 2.06 | 2.47, 2.85, 2.40 | 2.34, 2.98, 2.23 | 621; 729; 625 | |
| | New | 2.45, 2.22, 2.62 | 2.56, 2.37, 2.59 | 2.62, 2.39, 2.62 | 540; 548; 541 | None |
| | New, late | 2.43, 2.37, 3.25 | 2.56, 2.40, 3.20 | 2.62, 2.46, 3.40 | 540; 542; 529 | None |
| A quarter | Old | 4.60, 3.61, 4.14 | 3.19, 3.40, 3.09 | 3.60, 3.68, 3.86 | 2,118; 1,920; 2,118 | |
| | New | 3.58, 3.47, 3.22 | 3.63, 3.46, 2.76 | 3.67, 3.39, 3.16 | 1,913; 1,780; 1,883 | None |
| 720 cameras | Old | 3.92, -, - | 7.35, -, - | 5.57, -, - | 2,119; -; - | |
| | New | 3.38, -, - | 6.27, -, - | 5.10, -, - | 2,120; -; - | Clients, in the last two |
| 1,440 cameras | Old | 4.26, 3.56, - | 5.69, 6.32, - | 5.79, 4.81, - | 2,119; 2,118; - | |
| | New | -, 3.80, 4.14 | -, 6.02, 6.45 | -, 5.83, 6.36 | -; 1,717; 1,636 | Clients, in all |
| 81 Gbps | Old | 7.21, 5.93, 2.30 | 2.39, 2.18, 2.45 | 11.60, 10.06, 4.26 | 658; 675; 669 | |
| | New | 6.70, 3.68, 7.24 | 2.37, 3.00, 2.22 | 10.85, 7.41, 11.38 | 627; 681; 565 | Nodes in all, and outputs in the second |
| 3,000 tracks | Old | 3.08, 3.01, 2.91 | 4.37, 4.51, 5.29 | 3.44, 3.41, 2.38 | 789; 805; 905 | |
| | New | 2.93, 2.48, 2.70 | 4.98, 6.06, 5.77 | 4.94, 4.45, 4.96 | 600; 585; 589 | Clients, in all |

## What this shows

- **No show held in all three runs**, which was the goal, with a freeze under 16.7 ms. The new build held in 2 of its 15 runs of the five large shows, and the old in none.
- **Small frames are the clear gain.** The new build's worst run released more than the old one's best.
- **In the quarter, and with 720 and 1,440 cameras, the new build withheld nothing** in its six runs with a verdict. The old one withheld frames in three of its six.
- **Saving is later.** At 81 Gbps it went from under 0.4 s to 4.6 s or more, as a node that is short now puts it off. It was later in each pair of the quarter too, and in two pairs of the 3,000 tracks.
- **One frame's delay is no better without late references.** With them, two runs froze for 19 and 34 ms in place of a second. None was hitless.

## What we do not know

- How much of each failure is the machine's. The quarter writes 1.25 GB/s and 720 cameras 1.4, which is about all that `dd` got, and even Kestrel's 0.5 GB/s was acknowledged seconds late in some runs of both builds. We take the disk for the cause of the recorders' pauses, but did not trace them.
- Why six drills, three of each build, took over 60 s. We guess that they were still saving their backlogs.
- Whether 81 Gbps gained. Each build's worst run fell in its round with the longest wait for the host.
- When the frames at one frame's delay were withheld. Earlier traces put them at [the opening](failover-at-one-frame.md#the-opening-burst), and we kept only each run's totals.
- Why only 56,000 to 525,000 frames were timely in that show without late references, and 432,000 to 679,000 with them. A late encoder probably excuses the rest of its GOP only in the first. So the counts of withheld frames are of different wholes.
