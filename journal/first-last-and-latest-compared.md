# The first version, the last release and this one, compared

**Problem.** [Earlier comparisons](three-releases-compared.md) used 240 equal cameras, and a step of a search passed even if the checker had found a wrong answer. The large shows had no files in the repository.

## Method

Each series ran on a fresh 32-core AMD EPYC guest that ran nothing else, with the builds in turn, three times. Each round had a new seed, the same for every build. Cells list the rounds in order. All traffic was TCP on loopback, so none of this measures the lane.

`scripts/bench --from-records` judges every build by one rule, from what its clients got. It also prints the wrong answers that the build's own checker found, and those fail a step.
The show is `scenarios/bench/uneven-failover.toml`: 4 cameras of 60 Mbps, 36 of 12 to 24 and 200 of 2 to 8, picked by Zipf's law, encrypted, with the busiest node losing power. Nodes share the clients' cores, since the old builds cannot do otherwise.
Cores are summed over nodes / agents / outputs, and memory is the largest process of each.

## Freeze, CPU and the lowest delay

    scripts/bench --from-records --program BUILD --seed 94801 --limit 40 --steps 200,120,80,60,40,30,22 plain.toml uneven-failover lowest-delay

`plain.toml` is `scenarios/bench/tls.toml` with `tls = false`. The seeds were 94801 to 94803. In the first round of the two old builds, the guest's cores waited 89 s in all for the host's, and in every other under 4 s.

| | f2c71c9 | e21027e4 | 5afda54d |
| --- | --- | --- | --- |
| Freeze at 1,400 ms, ms; nothing was withheld | 5.7, 6.1, 6.3 | 2.4, 1.8, 3.8 | 2.4, 2.6, 2.3 |
| A recorder's worst pause, s | 0.40, 0.40, 0.44 | 0.10, 0.09, 0.09 | 0.09, 0.10, 0.10 |
| Node cores | 2.48, 2.58, 2.52 | 1.60, 1.48, 1.44 | 1.45, 1.41, 1.38 |
| Agent cores | 2.55, 2.60, 2.62 | 1.39, 1.41, 1.45 | 1.46, 1.43, 1.25 |
| Output cores | 1.79, 1.84, 1.74 | 1.49, 1.57, 1.47 | 1.51, 1.55, 1.47 |
| Node MB | 502, 494, 528 | 699, 699, 700 | 616, 598, 615 |
| Agent MB | 40, 38, 40 | 42, 43, 42 | 44, 43, 44 |
| Output MB | 49, 51, 49 | 153, 159, 155 | 144, 158, 152 |
| **Lowest hitless delay from capture, ms** | 120, 120, 80 | 60, 60, 60 | 40, 60, 40 |
| Withheld of 553,000 at 120 ms | 0, 0, 0 | | |
| At 80 ms | 4,167; 134; 0 | | |
| At 60 ms | 26,500; 16,384; 4,059 | 0, 0, 0 | 0, 0, 0 |
| At 40 ms | | 1,582; 448; 1,384 | 0; 19; 0 |
| At 30 ms | | 8,647; 5,377; 9,261 | 61; 1,933; 70 |
| Node cores at 60 ms | 3.15, 2.82, 2.73 | 2.05, 2.05, 2.05 | 2.10, 2.08, 2.00 |
| Plain, equal cameras, no fault: node cores | 1.47, 1.30, 1.28 | 1.06, 1.11, 1.03 | 0.98, 0.98, 1.05 |
| Its agent cores | 2.14, 1.88, 1.89 | 1.28, 1.41, 1.30 | 1.09, 1.11, 1.15 |
| Its output cores | 1.13, 1.07, 1.04 | 1.27, 1.40, 1.27 | 1.23, 1.26, 1.38 |
| Its node MB | 303, 304, 304 | 418, 418, 414 | 480, 479, 477 |

e21027e4 gave 8 to 102 false reasons in five of its six runs at 30 and 40 ms. No other run had a wrong answer, or an unrecorded frame.
Before each round of 5afda54d, the bare relay took 0.60, 0.58 and 0.62 cores. With `tls`, that build took 1.26, 1.27 and 1.27 node cores, 1.28 to 1.29 for agents and 1.41 to 1.45 for outputs.

## The largest show

    scripts/bench --from-records --program BUILD --seed 94701 --limit 55 --steps 2,2.5,3 largest-show    # 1.5,2,2.5 for f2c71c9

This ran at ae4ba383, five small fixes before 5afda54d, with the seeds 94701 to 94703. A step passes if no live frame is withheld, every saved frame is recorded and no answer is wrong. A recorder's pause does not fail it. `dd` wrote 1.0 to 2.9 GB/s to the one disk, and three times the show writes 1.4.

| Build | Size | Withheld | Freeze, ms | A recorder's worst pause, s | Node cores | Node MB |
| --- | --- | --- | --- | --- | --- | --- |
| f2c71c9 | 1.5 | 0, 0, 0 | 6.4, 6.4, 7.9 | 0.3, 0.3, 0.4 | 3.43, 3.63, 3.56 | 627 |
| | 2 | 57, 58, 62%, and 10 frames unrecorded in the last | 7,399; 7,470; 8,487 | 3.6, 8.4, 9.3 | 5.37, 5.77, 6.52 | 1,232 |
| e21027e4 | 2.5 | 0, 0, 0 | 12.2, 7.6, 7.2 | 4.0, 3.5, 6.0 | 4.18, 3.49, 3.80 | 2,118 |
| | 3 | 4.8, 0.4, 7.1%, most with false reasons | 4,549; 2,384; 6,767 | 12.0, 9.4, 12.7 | 4.32, 4.17, 4.55 | 2,383 |
| ae4ba383 | 2.5 | 0, 0, 0 | 11.4, 7.2, 7.6 | 3.1, 5.0, 2.1 | 3.34, 2.97, 3.07 | 1,890 |
| | 3, the largest tried | 0, 0, 0 | 10.1, 12.6, 8.2 | 6.9, 7.8, 7.8 | 3.82, 3.70, 3.94 | 2,123 |

## The harder shows

    scripts/bench --seed 94601 --limit 55 scenarios/one-frame/kestrel.toml scenarios/large/NAME.toml

Only cb66e739 ran these, by its own verdict, with the seeds 94601 to 94603. The disk gave 2.8, 1.4 and 1.8 GB/s. [The same shows ran at 548f8044](one-day-of-changes-compared.md), on a busier host, so the two cannot be compared closely.

| Show | Held | Withheld | Freeze, ms | Worst pause, s | Acknowledgement at p99, s | Node cores | Node MB | Mismarked |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One frame | None | 287, 144, 135 of 682,000 | 18.8, 18.8, 17.9 | 0.10, 0.09, 0.10 | 0.03 | 2.32, 2.16, 2.20 | 552 | 0 |
| `finals-day-quarter` | The third | 0 | 5.5, 6.9, 7.0 | 2.4, 3.5, 1.7 | 8.9, 11.0, 11.3 | 3.71, 3.08, 3.79 | 1,895 | 0 |
| `720-cameras` | The third | 0 | 66, 25, 47 | 9.8, 8.7, 1.4 | 18.3, 19.9, 18.8 | 3.45, 3.27, 4.04 | 2,119 | 0 |
| `1440-cameras` | The second | 32,517; 0; 0 of 3.9 million | 1,784; 24; 26 | 3.9, 0.5, 4.0 | 12.6, 0.14, 12.3 | 3.95, 4.64, 3.94 | 1,747 | 478; 0; 0 |
| `3000-tracks` | All | 0 | 9.8, 9.6, 12.3 | 0.44, 0.28, 0.45 | 0.13, 0.39, 0.15 | 2.59, 2.67, 2.83 | 602 | 0 |
| `81-gbps` | None | 1.9, 9.4, 20.6% | 3,903; 5,490; 6,853 | 2.4, 2.9, 2.9 | 6.3, 10.5, 14.8 | 7.54, 7.21, 6.88 | 697 | 78,780; 330,638; 1,027,088 |

The mismarked frames may be true `shed` gaps, which that commit's drill could not judge. 35bc97ec taught it to, and we did not run these again. At one frame, each run's first breach was a camera's very first frame.

## The peers

These carry Kestrel's equal cameras to its 42 outputs, unencrypted, and compare every byte. Their load programs are not in this repository. Each ran three times for 12 s, or 20 s with a fault, on another guest, where the relay took 0.60, 0.58 and 0.59 cores.

| System | Cores | Memory in all, GB | Result |
| --- | --- | --- | --- |
| NATS JetStream 2.9.10, three replicas | 13.2, 12.9, 12.5 | 12.7, 12.3, 12.1 | Frames took at most 288, 109 and 95 ms |
| The same, with one server stopped by SIGSTOP | 8.8, 9.2, 9.6 | 14.7, 15.1, 20.8 | A stream was silent for 9.2, 8.3 and 15.3 s |
| libsrt 1.5.1 as one relay, at a tenth of the load | 1.89, 1.91, 1.90 | 0.12 | It saves nothing |

None lost or changed a frame. That NATS is old and does not sync before it acknowledges, and its silences include our client's retries.

## What this shows

- **Against e21027e4, the gains are at the edges.** It carries 720 cameras where that release carried 600, and at 30 and 40 ms it withholds far fewer frames. At the default delay the freeze is the same.
- Node CPU is about 5% lower, and the ranges touch or overlap, so we claim no gain. Agents take 15% less in the plain show, and the same in the encrypted one.
- **Memory is worse than the first version's**: an output takes three times as much. In the plain show, a node takes 60 MB more than e21027e4's.
- Every show that writes over 1 GB/s to the one disk pauses its recorders for seconds, in both later builds. We still take the disk for the cause, and have not traced it.
