# Finals day on separate machines

## The question

Does all of finals day's shape hold through a rack's loss, with its 800 streams, 200 outputs and 12 nodes, when live frames go by the lane between real machines? Where does the time go?

One machine of 32 cores cannot answer that. A quarter of the show takes 11 cores there and goes by TCP, and the lane has only ever run on loopback or through our own packet switch.
The smallest cluster that can has a machine for each node, 24 for the clients, so that each takes in under 4 Gbps, and one for the reference clock.

## The machines

37 cloud guests on AMD EPYC, with 8 cores each, about 3 ms apart. Their traffic goes through a tunnel in each guest, which took 0.75 cores on a node. The hosts stole a further 1.7 to 2.2 cores of each guest's 8, and up to 5.
Bulk TCP from a node to one machine of clients carried 0.8 to 2.6 Gbps, with a median of 1.3, and UDP the same. A survivor of the whole show sends about 11 Gbps. So we kept every stream, output and frame, and **cut the bit rate to 5% of the target**.
The distant sites' delays and the rack's loss were the drill's own imitations. All runs were encrypted.

## Where the time went, at 3657f9a7

One run each. The first has every site near and no fault. The second is the whole scenario, with sites 70 and 140 ms away and a rack lost at 7 s.

| | Near, with no fault | The whole shape | The limit |
| --- | --- | --- | --- |
| Timely frames released | 99.0% | 40.6% | 100% |
| Picture freeze | 2.8 s | 20 s | A timer's lateness, about 1 ms |
| A node's CPU | 0.97 cores | 1.04 cores | 0.3 cores |
| Its loop, in its busiest second | 76 to 98% busy | 77 to 97% busy | |
| Its packets each second, in and out | 34,000 and 38,000 | 56,000 and 59,000 | 9,000 and 9,000 |
| Its traffic in Gbps, in and out | 0.24 and 0.65 | 0.26 and 0.40 | 0.17 and 0.4 |

The limit for packets is one each way on each of a node's 344 links every 40 ms, which delays of 250 ms and more allow. The limit for CPU charges 16 µs for each of those packets, as a small send costs on such a guest, with 1 µs for each frame and 0.5 cores for each GB/s.

| Phase, in ms, near and with no fault | Half | 90% | 99% | The last | The limit |
| --- | --- | --- | --- | --- | --- |
| From the encoder until saved, from 2 to 7 s | 46 | 88 | 228 | 619 | 15: a round trip, half a commit and a sync |
| From due until a switcher's program has it | 0.3 | 2.1 | 10 | 94 | 0.1 |
| Each switcher's worst frame | 15 | 52 | | 94 | |
| From capture until a recorder has it | 10,200 | 16,900 | 20,100 | 21,400 | About 100 |

| A node's machine, of 8 cores | Computing | In the kernel | Waiting for its disk | Stolen by the host | Idle |
| --- | --- | --- | --- | --- | --- |
| Near, with no fault | 0.74 | 1.89 | 0.06 | 1.65 | 3.7 |

Those include the tunnel. The disk was busy for 12% of the time.

**Why the last were last.** No machine was slower than the others in a way that mattered: every node's one loop was nearly full, with seven cores beside it unused. It was full of packets and not of bytes.
Each frame or notice left in a packet of its own, each packet brought a report, and the lane did its socket calls on the loop. For 6,000 sends, the loop also made 7,500 calls to `epoll_ctl`, 4,900 reads and 3,200 to `getsockopt`.
A full node rightly puts off recorders, so they got half of real time. With distant sites it also answered the clocks' probes late, and 455,612 frames went `unsynced`.
The switchers' late frames fit the hosts' stolen time: clients' loops waited for a core for up to 44% of a second.

**What we had guessed wrong.** We expected the tunnel's bandwidth to be the limit. A quarter of finals day on one machine has 86 links to a node, and sends by TCP from other threads, so it showed none of this.

It also found [frames that no gap named](bugs/a-hole-ended-at-a-guessed-instant.md).

## After the changes

We borrowed such machines twice more, and ran the starting build (3657f9a7) on each set first. Each row is one run at 5% of the bit rate, unless it says otherwise. Compare only rows of one set.

1e6d5df1 has the cheaper index, lanes' socket calls on other threads, frames gathered for up to 25 ms, and saving that is put off before cameras.
acaf8625 adds reports that ride on receipts, workers that wake each other, and recorders in step that are put off later.

| Set | Build | Show | Timely frames released | Freeze | Recorded by the end | A node's packets a second, in and out | Its loop, median | Cores stolen, median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 3657f9a7 | Near, no fault | 98.9% | 4.9 s | 97% | 31,000 and 34,000 | About 80% | 0.9 |
| 2 | 1e6d5df1 | The same | 99.8% | 2.2 s | 85% | 22,000 and 24,000 | About 65% | 1.4 |
| 2 | 1e6d5df1 | Near, a rack really cut off, at 1.5% | 99.9% | 2.6 s | 82% | 22,000 and 21,000 | 66% | 1.0 |
| 2 | 1e6d5df1 | The whole shape | 89.6% | 12 s | 47% | 54,000 and 81,000 | About 90% | 1.3 |
| 3 | 3657f9a7 | Near, no fault | 98.1% | 9.0 s | 100% | 27,000 and 27,000 | 85% | 2.6 |
| 3 | acaf8625 | The same | 96.3% | 9.4 s | 98% | 25,000 and 33,000 | 75% | 2.7 |
| 3 | acaf8625 | Near, a rack really cut off | 97.0% | 4.1 s | 87% | 23,000 and 27,000 | 80% | 2.2 |
| 3 | acaf8625 | The whole shape | 50.8% | 20 s | 10% | 53,000 and 65,000 | 88% | 2.5 |

A drill ends 8 s after its capture, so "recorded by the end" says how far behind recorders were. In the last row, 43% of the frames were still in their agents' spools then, and one output had crashed, probably [in a sort](bugs/a-sort-read-the-clock.md).

**The answer is no.** Finals day's shape does not hold on these machines, even at 5% of its bit rate and with no fault. The second set gained, and the third did not: there the new build released fewer frames than the old, and six machines of clients starved where two had.
The changes may well be lost in the hosts' noise, but we cannot show that. Putting off saving also has a cost here: the slowest 1% of acknowledgements went from 0.2 or 0.3 s to between 1.8 and 3.9 s.

**The rack's loss is not what fails.** In the quietest run, a real partition of four nodes added no more gaps than the seconds before it had.

| Phase, in ms, at acaf8625, near and with no fault | Half | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| From the encoder until saved, from 2 to 7 s | 62 | 162 | 1,660 | 5,216 |
| From due until a switcher's program has it | 0.5 | 4.8 | 26 | 1,221 |
| From capture until a recorder has it | 14,100 | 21,400 | 23,400 | 24,500 |

A node's machine then computed on 0.68 cores, spent 1.65 in the kernel, waited 0.08 for its disk, lost 2.7 to its host and left 3.2 idle.

## What stands in the way

- **One loop serves 344 links.** A loop that is busy for 75% of a second, on a core that is stolen for a third, is full. With 9 outputs in place of 200, the same 800 streams and 12 nodes held every promise on one machine, and no node took over 0.21 cores.
  So the cost is in outputs' links. Fewer links for each client, or loops that share the links, would cut it. Neither is built.
- **Waking a thread is dear there.** At 1e6d5df1, a trace showed a loop spending 23% of its time in 960 calls to `futex` a second, to hand tiny batches to seven workers. Workers now wake each other. We did not trace it again.
- **A full node puts recorders off for as long as it is full**, and each recorder has cameras on every node. One full node of twelve may be enough to stop them all, though we did not confirm that.
- **These machines are no venue.** TCP saw round trips of 30 to 300 ms on paths of 3 ms, and processes stalled for up to 1.2 s. A delay of 250 ms cannot hide that. The imitated distance doubles the packets, and we did not find out how much of that is the imitation's own.

## The same day on one machine

32 cores that ran nothing else, by TCP, with three nodes of four cores and one of them lost. One run each, at cd358aed.

| Show | Timely frames released | Freeze | A survivor's cores |
| --- | --- | --- | --- |
| A quarter of finals day | 100% | 6.8 ms | 1.9 |
| 720 cameras | 97.7% | 2.4 s | 2.25 |
| 1,440 cameras | 95.0% | 4.3 s | 2.3 |
| 3,000 tracks of sound | 20.7% | 10.3 s | 1.4 |
| 81 Gbps out | 95.8% | 2.7 s | 2.7 |
| Kestrel, one frame after its encoders | 99.8% | 1.0 s | 0.8 |

No node used its four cores. Each shed cameras when its loop was full, or when it had only fallen behind for a moment.

## With cheaper links

**The question.** In the simulator a node now sends a third to two thirds fewer packets for this shape, and a busy node no longer slows recorders. Do recorders keep up on separate machines, and do live outputs hold? One machine cannot say, since its loopback makes a packet several times cheaper than it is between guests. The cluster is the same as before.

Old is 8c57bc14 and new is 992084d7, run in turn on one set of machines, at 5% of the bit rate. The hosts stole 0.5 to 1.4 of a node's 8 cores, and a bare timer beside the outputs woke up to 38 to 63 ms late in every run.

| Show | Seed | Build | Timely frames released | Freeze | Recorded by the end | A recorder's longest pause: typical, worst | Acknowledgement at p99 | The 12 nodes' cores | A node's packets a second, in and out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Near, no fault | 21 | Old | 99.98% | 1.1 s | 99.0% | 0.8, 2.4 s | 0.10 s | 9.9 | 22,000 and 24,000 |
| | | New | 99.89% | 1.5 s | 100% | 0.09, 0.9 s | 0.12 s | 7.4 | 18,000 and 18,000 |
| | 23 | Old | 99.994% | 1.2 s | 100% | 0.7, 6.0 s | 0.11 s | 9.9 | 21,000 and 24,000 |
| | | New | 99.70% | 2.5 s | 100% | 0.6, 2.4 s | 1.7 s | 9.3 | 20,000 and 22,000 |
| | 25 | Old | 98.76% | 5.8 s | 96.3% | 17.7, 19.2 s | 0.17 s | 10.1 | 22,000 and 25,000 |
| | | New | 99.92% | 1.2 s | 99.7% | 2.6, 5.4 s | 0.35 s | 8.5 | 18,000 and 19,000 |
| Near, a rack lost | 24 | New | 98.3% | 3.6 s | 83% | 7.2, 18.6 s | 9.9 s | 9.1 | 25,000 and 27,000 |
| The whole shape | 22 | Old | 45.8% | 19 s | 21% | 18, 23 s | 21 s | 14.6 | 69,000 and 77,000 |
| | | New | 72.4% | 19 s | 39% | 17, 20 s | 16 s | 12.6 | 54,000 and 79,000 |

**The answer is still no: no run held.** Nodes take 6 to 26% less CPU, and recorders did better on all three seeds. Live outputs did *worse* on two of the three, and so did acknowledgements on all three.
That fits [the change's known cost](what-a-link-costs.md): a crowded node gathers a light link's frames for longer, which leaves less margin for a host's stall. We kept it, since the old build's bad run was far worse than any of the new one's, and the whole shape gained most.

**Our wrong guess** was that the packets would halve, as the lane's sends did in the simulator. They fell by 6 to 26%, and not at all on the way out to far sites. The simulator's count has no packets of TCP, and its paths have none of these hosts' stalls, which bring probes and resends. We did not measure which of those matters.

| Near and with no fault, new, in the middle run of three | Measured | The limit |
| --- | --- | --- |
| A node's CPU | 0.70 cores | 0.3 |
| Its loop in its busiest second, on the median node and the busiest | 60 and 71% | |
| Its machine's 8 cores: computing, kernel with the tunnel, disk, stolen, idle | 0.51, 1.60, 0.07, 1.37, 4.28 | |
| From due until the program has it, at p99.9 and at worst | 19 and 108 ms | The bare timer's 38 ms at worst |
| From the encoder until saved, at p99 | 352 ms | 15 |

What stands in the way is unchanged. With far sites the median node's loop is 97% busy beside four idle cores, so the next step is loops that share a node's links.
Under these stalls every run also had periods with five groups, most had some false reasons for gaps, one handed two groups over 1 and 15 ms past the 1.5 s, and both runs of the whole shape split 1% of their exposures. [The known issues](../docs/known-issues.md) list those.
