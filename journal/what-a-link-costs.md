# What a link costs a node

## Problem

[On separate machines](finals-day-on-separate-machines.md), finals day's shape failed at 5% of its bit rate. Each node's one loop was full of packets for its 344 links, recorders stood still, and distant sites doubled the packets for a reason that nobody knew.

## What a node sent

We counted every message, packet and call on the nodes' links, in a simulation of the whole shape. Half of it in a real drill gave about the same for each output's link. Cells are for one node and one second, over 2 s of one seed.
A **send** is a turn in which a lane had something to send, so at least one system call. **Far** has the scenario's sites, 70 and 140 ms away, and no fault.

| Links | Frames | Sends, near: before | After | Far: before | After |
| --- | --- | --- | --- | --- | --- |
| 16 switchers at 250 ms | 5,500 out | 1,332 | 744 | 2,443 | 1,474 |
| 100 operators at 400 ms | 9,500 out | 3,654 | 1,551 | 3,753 | 1,877 |
| 28 outputs at 1,400 ms | 1,300 out | 182 | 182 | 851 | 852 |
| 144 agents, of which about 68 send here | 7,300 in | 3,849 | 2,086 | 15,683 | 2,201 |
| **All lanes** | | **9,017** | **4,563** | **22,730** | **6,404** |
| Batches that it read from them | | 13,354 | 10,719 | 25,687 | 16,057 |

Beside those, and unchanged, are 590 clock probes, 800 heartbeats and other small messages by TCP, and 560 polls of recorders with the fetches that follow each. The simulator lets no input gather, so it reads more often than a real node.

So no timer or scan grew with the links. What grew was the number of **rounds**: each link got a send every 13 to 25 ms, however little it carried, and each send drew a report.
The far sites' cost was the product's own, and not the drill's. A frame with little time to spare was followed by probes after 0.5, 1, 2, 4 and 8 ms, since no report could be back yet, and the node answered each.

## Each change

| Change | Its own gain, in sends a second | Its cost |
| --- | --- | --- |
| Past 32 live links, a light one waits up to 80 ms for its next round, and at most a third of what the other holder does not need | 4,986 to 2,295 near, and 6,196 to 3,351 far | Operators have 55 ms less for a stall, and switchers about 20 |
| Past 128 agents, a receipt for every second commit. Reports wait for it, and say so. | 3,849 to 2,086 near | Acknowledgements take 8 ms longer at p99 on real nodes, and an agent sees such a node's death up to 25 ms later |
| Beside such a node, one probe after each train on a far, clean path | With the last, 15,683 to 8,859 | If a path's first loss takes both, the next frame shows it |
| That probe and its frames ask for no report, since a hole is reported at once anyway. Receipts need no probe. | 8,859 to 2,282 | A late report, so only while three quarters of the window are free |

A link is light while a round is under 64 KB, which one call sends, and crosses its path in 2 ms. Frames that have under 132 ms to spare wait no more than they did, and a reader in haste gets a receipt for every commit from its agents' stores.
Rounds begin at multiples of 5 ms, so that they share a wake-up. We did not measure that apart.

## On real processes

`scenarios/large/finals-day-links.toml` gives three nodes 333 links each, a node's share of the frames, and one core each. It ran with 8c57bc14 and these changes in turn, on a 32-core EPYC guest, encrypted and by lanes with Ethernet's packets.

| | Before | After |
| --- | --- | --- |
| Near: the three nodes' cores | 1.57, 1.57, 1.66 | 1.09, 1.22, **1.54** |
| The busiest loop, in its busiest second | 71, 76, 81% | 56, 67, 75% |
| Timely frames released | 100% each time | 100, 100, **99.7%** |
| Far: the nodes' cores | 2.68, 2.71, 2.73 | 1.51, 1.64, 1.90 |
| The busiest loop | 96, 92, 95% | 74, 80, 84% |
| The agents' cores | 6.2, 6.3, 6.4 | 3.7, 4.0, 4.8 |
| Timely frames released | 100% each time | 100% each time |

In the third pair of new runs the host kept the guest waiting for 344 CPU-seconds, against under 3 in all others. The near run then failed, with a freeze of 0.9 s, and the far one froze for 19.5 ms. The old build met no such run, so we cannot say how it would have done.
By the medians, a node takes 0.78 of its old CPU near, and 0.60 far. That is less than the sends' gain, since a send is cheap here, and bytes are dear in small packets.

Two nodes with 134 links each then ran on a shared Xeon guest, where ten busy loops took nine tenths of one node's core. Every timely frame was released in all six runs.

| | Before | After |
| --- | --- | --- |
| The longest pause of any recorder | 4.7, 28.8, 11.4 s | 0.29, 0.29, 0.31 s |
| Of any replay | 4.8, 24.0, 11.7 s | 0.11, 0.10, 0.11 s |

So one full node did stop recorders, though [not for the reason that we had given](bugs/a-live-output-blamed-recorders-for-a-busy-node.md).

## Where the time goes

The same two nodes, with no busy loops, in one run of each build. They have too few agents for the rarer receipts.

| Phase, in ms, before and after | Half | 90% | 99% | The last | The limit |
| --- | --- | --- | --- | --- | --- |
| From the encoder until saved | 26, 28 | 34, 36 | 39, 42 | 47, 62 | 15: half a commit and a sync |
| From capture until a switcher has it | 250.5, 250.4 | 252.2, 251.5 | 253.5, 253.7 | 256.0, 256.4 | 250, its delay |
| From capture until a recorder has it | 473, 473 | 509, 507 | 524, 527 | 534, 537 | 450, by which it trails |
| A node's cores | 0.24, 0.21 | | | | |

We did not trace why the last were last. A node waited for its core for at most 5% of a second, and was otherwise idle for want of work. Its loop, in one profile of each, went to:

| Share of the loop | Before | After the first two changes |
| --- | --- | --- |
| Lanes' sends, in the kernel | 15% | 11% |
| Reading and opening lanes' packets | 9% | 12% |
| Clock probes, which in so small a cluster all go to one node | 14% | 14% |
| Writing by TCP | 9% | 11% |
| Waiting and waking | 9% | 6% |

The second profile had the counters in it, which took about 5%. The limit for the whole shape is one send on each link for each 80 ms that it may wait, or about 3,000 a second by lanes. A node now makes 1.5 times that near, and 2.1 far.

## What failed, and what misled us

- **The whole shape on one machine** measured its clients. They took 23 of 32 cores, and nodes waited for a core for nine tenths of the time. Near, the old build released 0.7, 2.1 and 35% of its timely frames, and the new one 3.5, 72 and 80%. Far, neither passed 3%.
  Those runs did show that agents take twice the CPU once nodes fall silent, and that up to 137,000 far frames go `unsynced` in both builds. We traced neither.
- **Fewer probes on every far path** failed one of 662 scenarios. A throttled output takes its queue for distance, and reads probes as a sign of life. That scenario also fails 2 of 20 other seeds on the old build. A small show gains nothing by the change, so only a crowded node's agents have it.
- **Rarer receipts from 32 agents on** might have spared Kestrel's nodes some sends, but doubled the time to an acknowledgement in a show of 100 machines. Rarer receipts on links that are already read in turns fell out of step with the reads, and made them wait longer still.
- **Loops that share the links** were not built. They would have spread the sends over more cores, and the counts said that half to three quarters of them need not be made.

With every store forced to count as crowded, 120 drawn shows and 59 scenarios of far, lossy and tight paths all held.

## What stands in the way

- **Agents' frames are now most of a node's packets.** Each comes alone, since a switcher waits for it. Only fewer links for each agent, or less time to spare, would gather them.
- **A node still has one loop**, and a link to every client. None of these changes helps a heavy link, so at finals day's full bit rate a switcher's rounds are as before.
- **When every node is full**, saving is put off and recorders wait, as the order of priorities says. But a loop that is full of links is seldom idle, and the governor waits for idle time before it saves again. With five busy loops on each node's core, recorders paused for 1 s in one run, and 9 s in two.
- **Clock probes are still answered on the loop.** With a sixth of a core for each node, far clocks stayed certified throughout in both builds, so we could not repeat the `unsynced` frames in a small drill.
