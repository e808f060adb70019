# What separate machines showed that loopback and the simulator did not

All runs used cloud machines about 1 ms apart, with TLS, on an overlay network that loses packets under load. The machines
differed from set to set, by up to two times in CPU and ten times in what one path carried. Most rows below are one run, so trust only
large differences. [Sizing](figures-before-the-deadline-scheduler.md#what-held-on-separate-machines) has the last set's results, at c05af9e.

## The lead was too short

Kestrel held with no fault. With a node away, single switchers starved for up to 7 s. Each had to move some 190 Mbps to
a link that had been carrying half of that, within a lead of 250 ms. Four pauses of a node in 44 s:

| | Timely frames withheld |
| --- | --- |
| Lead 250 ms, BBR (the machines' default) | 1,390 |
| The same with CUBIC | 126 |
| BBR, and retransmission after 24 ms in place of 200 | 11,721 |
| That, and a lead of 600 ms | 0 |

The first guess, the retransmission timeout, was not the cause. It stays because a frame that arrives 120 ms before it
is due has no other protection. The longer lead costs a switcher 20 MB. With it, the 125 s run through four real faults
went from 65,730 frames withheld to none.

## BBR

`ss` showed BBR pacing a 384 Mbps link at about 560 Mbps, where CUBIC allowed 1,300 to 1,850. At ten times, on one set of
machines, BBR withheld 41,588 frames and CUBIC 236, and the nodes used 10% less CPU. Links now ask for CUBIC.

## CPU grew with links

A node at ten times has about 750 links, and pays for each read and each answer whatever its size. Only figures from the same machines
can be compared, so ten Kestrels ran side by side on the 30 nodes, in turn with the large show.

| Step | Node CPU per camera at ten times, over Kestrel's |
| --- | --- |
| Outputs renew their credit on every link each 50 ms | 1.39 |
| Each 150 ms, where a link carries few cameras | 1.21, but that run delivered only 94% of its frames |
| The same, once Kestrel itself had become cheaper | 1.31 and 1.27 |
| A store with over 128 agents reads and answers them every other commit (406beb6) | 1.21, and 1.16 with a node away for 6 s |
| That, and credit each 250 ms | 1.24. Dropped: no gain, and less of the lead in hand. |
| At c05af9e, three runs | 1.19 each |

The target is 1.25. The runs at 1.31, 1.27 and 1.24 each had an overloaded machine of clients, and sent 2 to 3% more bytes, so the
gain from every other commit is nearer 3% than the 6% that the table suggests. It costs large clusters one commit in acknowledgement time: p99 goes from
27 to 52 ms in `sim` with a 25 ms commit, and is 42 ms with today's 20. No live frame waits for it. On the real machines p99 was 143 to 210 ms
at ten times and 57 to 185 at Kestrel's size, so the network counts for more.

## Handshakes that never finished

Some outputs got nothing from some nodes for a whole show, and everything the moment that capture ended. Those nodes
had hundreds of connections in CLOSE-WAIT. A node gave handshakes 0.5 ms of each turn, oldest first, and a handshake
needs two turns in that queue. Once the wait passed a second, each client gave up at 2 s and queued again.

Giving handshakes a quarter of the loop's time did not cure it: at 2 Mbps, 111,267 frames were still withheld and most
recorders stood still. Serving the newest first did: 10,832, all in the first 4 s, and every recorder complete. Those 4 s
remain, when 420 outputs open 11,000 TLS links within one second of the first frame.

## Two hops to the time

Above five nodes an agent asks any node for the time, and its bound includes that node's. Under load on these machines
that passed 2 ms now and then: 185 exposures split and 96 frames `unsynced` in the best run. Sending agents to the
conductor above 2.5 ms of width (commit e7dfe5f) left no frame `unsynced` on the next set of machines. On a slower set
the conductor was then answering 20,000 probes a second, and was one of the nodes that could admit nobody. It was taken
out again. [The causes](two-hops-in-a-cloud.md) were found later.

## Overload is a cliff

On a slow set, ten times at the full rate delivered 62% of its frames in one run and 12% in another. Agents resend
to a third store and outputs fetch second copies just when there is no room for either.

To use fewer machines, we then put 14 outputs and 20 agents on each of thirty. Each needed 2.7 Gbps in, and could take 3 to 7 when
it did nothing else. Of five runs, one held every promise through a power loss, with a freeze of 4.5 ms, and one withheld 459 frames. In the
other three, one or two machines fell behind in the first seconds and stayed behind, taking in about a fifth more than they needed: 129,000
to 268,000 frames withheld. With half as many clients on a machine, the worst of six runs withheld 4,770.

## Kestrel through four faults

A power loss, a partition, a pause and a replaced machine, on 4-core nodes:

| Build | Timely frames withheld | Picture freeze |
| --- | --- | --- |
| With the longer lead | 0 | 43 ms |
| About 793c961; the record was not kept | 0 | 4.7 ms |
| b880def | 934 | 1.1 s |
| c05af9e, with [the changes for lossy paths](lossy-paths.md), three clusters at once | 257, 1,419 and 537,946 | 0.9, 1.3 and 19 s |

Each row had its own machines, so it says as much about them as about the build. The 537,946 had one machine on paths of 0.57 Gbps. The
other two lost their first frames with a node away, when each survivor sent 4 to 4.7 Gbps. Bulk TCP out of such a machine reached 3.8 to 5.6.

## Pacing is not the cause

Links had [stopped being paced](cpu-for-a-show.md) before that last row, so their bursts were a suspect. Two Kestrel clusters ran 7568ee8 with and
without pacing, in turn, each time with a node killed for 8 s of 24.

| Cluster | Bulk TCP from a node to one machine of clients | Unpaced | Paced |
| --- | --- | --- | --- |
| First | 2.3 Gbps | 5 of 5 held; freeze 3.5 to 14.1 ms | 5 of 5 held; 4.4 to 13.8 ms |
| Second | 0.78 Gbps, where 0.67 is needed with a node down | 1 of 5 held; 451 to 3,780 frames withheld | 2 of 5 held; 579 to 3,262 |

Every failing run first lost frames at that one machine's outputs. So the path decides, and a sixth to spare is too little to catch up after a failure.
Pacing cost the first cluster's nodes 9% more CPU.

## What was unexplained

On the last set, the larger shows lost a few hundred frames in most runs, with or without a fault, and at half the bit rate too. In nearly every case
that we could look at, one machine of clients was retransmitting 80 to 900 packets a second, where it usually resent under 30, and it often sent a
fifth more as its agents turned to third stores. So its network faltered in both directions. But it still took in over 90% of its usual bytes in that second,
and a lead of 750 ms ought to cover that. Our guess is that a few of its connections stall for most of the lead, and that the second copy
is asked for too late, over a link in the same state. We had no log of those links, and did not run an older build on that set, so a
regression is not ruled out.

The next things to try are a log of each link's lag beside `ss`, which is what explained the lossy paths; asking both holders at once when half
the lead is gone; and a congestion window in the simulator, so that this can be explored there.

Plain clients lost frames in all five of their runs, in four of them from the first frames of the show. Each takes its whole show over one
connection that has been idle until then, so slow start is the first suspect. The same shows hold in `sim`. That guess was not needed: with [frames sent ahead](sending-frames-ahead.md),
four runs of four held on three nodes, at 86412c3.

## With the deadline scheduler

The stalls above did not come back once links were [scheduled by deadline](a-queue-behind-a-switch.md). Clocks are now what fails first. These are all the runs that we checked of
2,400 cameras at 4 Mbps, in order, over two hours, on 30 nodes and 60 or so machines of clients with four cores each. Single paths carried 1.7 to 4.2 Gbps.

| Build | Faults | Timely frames withheld | Freeze, and a bare timer's worst |
| --- | --- | --- | --- |
| 1ebe508 | None | 0 | 29 ms, 43 ms |
| 1ebe508 | Four | 0 | 58 ms, 48 ms |
| 36ff69b | None, three runs | 0, 0 and 6,804 | 59 and 27 ms in the first two; 20 and 21 ms |
| 69acf1f | Four, three runs | 29,605, 141,633 and 212,208 | Over 2 s |
| The same with less padding | Four | 3,225,788 | 38 s |
| ff356c6 | None | 772,768 | 25 s, 26 ms |
| 1ebe508, straight after | None | 5,828,482 | 38 s, 29 ms |

We first blamed the changes between the builds, and padding above all. Taking that out did not help, and then the build that had held failed worst of all. That is one pair of runs, so a smaller regression could hide in it.
The machines had changed under us. In the run with 3.2 million withheld, hosts took up to 0.57 of a core from a machine on average, and 1.2 at times. Nearly every withheld frame was `unsynced`,
from before the first fault. Agents logged two causes: their own round trips were too long to vouch for (938 times), and the nodes that they asked were unsure themselves (1,686 times).

No wrong time was certified: the worst spread stayed at 0.05 ms. So the bound is honest, and it is too wide, since above five nodes it is the sum of two hops that each wait for a busy host.
We did not mend this. Two things to try are more probes while the bound is wide, and letting a machine whose rate is well known coast for longer.

The nodes used 17.6 to 18.8 cores in the runs at 36ff69b. Ten Kestrels on the same nodes used 1.24 each, so a camera costs 1.46 times as much in the large show, where it was 1.19.
We have not profiled the difference. Encryption became cheaper for each byte and not for each link, which would have this effect. The full 8 Mbps did not fit these machines even for Kestrel.

## With clocks that allow for busy hosts

The same show on another set of 30 nodes and 60 machines of clients, after [the clock's changes](two-hops-in-a-cloud.md). Single paths carried 0.4 to 2.1 Gbps, most of them under 0.8, so cameras sent 2 Mbps.
These are all the runs, in order. The first seven are of 235e495 with a draft of [the wire's window](a-queue-behind-a-switch.md#one-window-for-the-wire), and the last two of c4f4fcc.

| Faults | Timely frames withheld | Freeze, and a bare timer's worst | Node cores |
| --- | --- | --- | --- |
| None | 0 | 28 ms, 12 ms | 12.8 |
| None, at 1 Mbps | 0 | 26 ms, 16 ms | 10.9 |
| None | 0 | 22 ms, 16 ms | 12.8 |
| None | 0 | 23 ms, 18 ms | 13.3 |
| Four | 0, but one recorder stood still for 3 s | 54 ms, 52 ms | 0.44 each |
| Three; the fourth came too late | 0 | 25 ms, 28 ms | 0.43 each |
| Only a node that joined late | 0 | 44 ms, 26 ms | 0.40 each |
| Four | 44 of 41 million: one camera was called `late` at one output, as a node's partition ended | 734 ms, 42 ms | 0.55 each |
| Four | 0 | 37 ms, 26 ms | 0.55 each |

No frame was `unsynced` in any of them. But we did not run the older build on this set, so that does not show by itself that the changes were the cure.
We did not find out whether the last two runs' CPU is the build's doing or the hosts'.

Ten Kestrels on the same nodes used 0.88 cores each, so a camera still costs 1.47 times as much in the large show. Going from 1 to 2 Mbps added only 2 cores to 10.9, so about 9 of the 13 go with links and messages, not bytes.
A node has ten times Kestrel's links, each with a tenth of the frames. The cure is fewer links: placing a machine's cameras together, or one gateway for a room's outputs. Neither is built.

Kestrel at 3 Mbps, through the same four faults, withheld nothing in ten runs of ten on 4-core nodes before these changes, with freezes of 7.3 to 12.0 ms in nine and 20.4 ms in one. At 03b151f it held in four of four on 8-core nodes, with 9.5 to 14.5 ms.
