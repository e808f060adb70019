# Clock figures in full

[The manual](../docs/performance.md#clocks) has the summary. The runs of whole clusters were made before links got their deadline scheduler, and before the simulator ran TCP.

**The estimator alone**, simulated: `build/tests/clock/clock_study --first-seed 110000 --seeds 40`, an hour for each seed and
condition. A row of several shows the worst. It prints more rows; `tests/clock/study/conditions.cpp` defines them. A congested
direction has a floor of 8 to 30 ms under a queue of 20 to 80 ms, and no clean probe. Errors are the worst of any seed while certified.

| Condition | Error, ms | Certified |
| --- | --- | --- |
| Idle LAN | 0.01 | 100% |
| Idle LAN, drift changes by 100 ppm | 0.10 | 100% |
| Virtual machines (1.1 ms round trip), idle or loaded | 0.26 | 100% |
| 30 to 190 ms with 3 ms declared, idle or uplink congested | 1.83 | 97.5% |
| The same with 1 to 5 ms of jitter each way, for ten minutes from 5 s after its start | 1.92 | 100% |
| The same, congested both ways | 1.54 | 6.8% |
| The same, idle, but both delays creep 5 to 50 us a second | 1.47 | 0.6% |
| One direction congested, change of conductor included | 0.86 | 100% |
| Uplink congested, drift changes by 100 ppm | 0.74 | 99.2% |
| Uplink's floor steps or walks | 2.33 | 2.8% |
| Uplink congested on any floor, downlink creeps 2 to 50 us a second | 2.06 | 1.3% |
| Both congested, change of conductor included | 0.36 | 100% |
| Both, drift changes by up to 100 ppm | 0.98 | 97.6% |
| Both, with no sharp floor, or floors that step or walk | 2.02 | 0.9% |
| Floors that step or walk, and 100 ppm | 3.99 | 1.5% |
| Both floors creep oppositely at 2 us a second | 7.28 | 100% |
| The clock steps 5 ms on a clear path (wrong for one reading) | 5.18 | 100% |
| The same under standing queues (wrong for up to 4 s) | 5.45 | 16.7% |

The rows over 4 ms break an assumption in a way that no probe can show, or only until one does. Floors that step or walk can put the truth
outside the bound before the gap begins, and on rare seeds over 5 ms out. [The journal](clock-cases-that-no-probe-can-show.md) has the
argument. A drift change in the first two minutes of congestion gives gaps until those minutes are over.

**The whole cluster**, with `framealign sim FILE --seed N`:

| Scenario | Seeds | Result | Worst error |
| --- | --- | --- | --- |
| `scenarios/starvation.toml`: eight of twelve machines get no clean probe for ten minutes | 1 to 4 | Every promise held, and every camera stayed on air. | 0.47 ms |
| `scenarios/twelve-hours.toml`: seven rates and 86 changes of conductor | 1 | Every promise held, with all 29,251,918 genlocked exposures in one group. | 0.02 ms |
| `tests/scenarios/thirty-nodes-in-a-cloud.toml`: queues come and go on every link, and clocks are slewed | 201 to 216 | 100.00% on air, and 99.5% of exposures in one group. | 1.31 ms |
| `tests/scenarios/sweeps/conductor-cuts-in-a-cloud.toml`: the same with three nodes, and six cuts of the conductor in a minute | 1 to 600 | 98.3% on air, and 97.1% in one group. | 2.19 ms |

No reading in those cloud runs was outside its bound.
Losing the conductor under that cloud's load gives splits or gaps in about half of the 30-node runs.

**Real sockets**, with Kestrel on capped node links for five minutes: `framealign drill scenarios/queued-links.toml`, on a
32-core AMD EPYC machine. Every promise held, and no frame became a gap. Clocks were certified 100.00% of the time, an agent's
restart included. The worst error was 0.034 ms and the widest bound 0.45 ms.
