# What a lane costs

## Problem

Between machines every live frame goes by [the lane](the-live-lane.md), which had never had a profile of its own. All of its work but sealing large trains was on a node's loop.
The first run of finals day's shape on separate machines showed what that meant: with 344 links and only 0.9 Gbps, each node's loop was 76 to 98% busy beside seven idle cores. It handled 35,000 packets a second each way, about one for each frame or notice, and a report for each.

We used two drills with lanes forced on loopback, at an MTU of 1500. **Bytes** is a third of Kestrel. **Links** has 48 agents of two light cameras and 72 outputs, mostly at 250 and 400 ms.
They ran on a shared Emerald Rapids guest whose speed drifted by a third within minutes. Builds therefore ran side by side, and the test's encoders served as a yardstick. Counts of calls are far surer than the cores here.

## The first profile

| Share of the nodes, in **bytes** | | Could it leave the loop? |
| --- | --- | --- |
| `sendmsg`, of which about half is receipts and reports | 15% | Only large trains did |
| The cipher | 12% | The same |
| Copying cold frames into trains | 6% | No |
| `recvmmsg` | 5% | No |
| One instruction of `PacketSeal::open` | 4%, and 6% of an output | No |
| A record of 100 bytes for each packet | 4% | No |

That instruction read a packet's number, which had been put together from two stores. Such a load waits for all earlier stores, and those were the last packet's bytes on their way to cold memory. So the cost was the copy's, and it could not overlap the cipher.

## The roofline

| GB/s on one core, in packets of 1,446 bytes | |
| --- | --- |
| libgcrypt's OCB from the cache; in records of 16 KB | 7.4; 14.3 |
| Copy a cold frame, and then seal it (before) | 4.5 to 4.7 |
| Copy and seal each packet in turn | 2.9 to 3.9 |
| The same while the next packet loads (now) | 5.4 to 5.5 |
| Open and copy to cold memory (before); while the next place loads (now) | 3.4; 5.2 |
| TCP's records, from and to cold memory | 7.2; 6.7 |

So a lane's bytes were within a fifth to a half of what one core can do. A cipher of our own might save 4% of an output, and we did not write one. Loading further ahead, or into the second cache, gained nothing. What remained was packets and wake-ups.

## Each change

| Change | Its own gain |
| --- | --- |
| Trains point at payloads until they are sealed. Loads run ahead of copies. Packets that are alike share a record, and messages need no allocation. | About 8% of nodes, 12% of agents and 13% of outputs in **bytes**, in one run of each. These were not measured apart, but for the table above. The simulator gave the same results on 60 seeds. |
| A report rides in the room behind a train's last packet | An agent's sends: 556 a second, then 448 |
| An epoll set of our own for lanes. Asio must be asked again after each read. | A node's `epoll_ctl` in **links**: 11,900 a second, then 1,600, with the next row |
| Outputs at 130 to 500 ms get their frames and notices in batches of up to 25 ms | A node's sends in **links**: 16,100 a second, then 7,700. With the rows above, nodes fell by 22% and outputs by 19%. |
| A report waits up to 25 ms for a receipt or a frame to ride with | 7,700 sends, then 5,400. No gain in CPU showed here, where a send is cheap. On the cloud machines each took 10 to 20 µs. |
| Agents gather for 20 ms, not 10, while every frame has 500 ms to spare | 7 to 10% of an agent. Acknowledgements take 60 ms at p99, and took 46. |
| Other threads read lanes, put frames together and hash them, and send even the smallest packets | On separate machines, with the first four rows, loops were 55 to 75% busy, and 99.8% of frames were released where 98.9% had been |
| Workers wake each other | Made for that run, where the loop spent 23% of its time in 960 wake-ups a second. Not measured here, where they are cheap. |

[An earlier try](a-nodes-other-cores.md#lanes-reads-stay-on-the-loop) at reading on other threads had gained nothing, since the loop still copied each packet. Now a link lends its whole receiving end for one batch.
It never lends it while a whole message waits there: the peer may go on by TCP from what it knows has arrived.

## At full size

Kestrel, encrypted, for 8 s on a 32-core EPYC guest, with cd358aed and a later build in turn. That build has other work on the nodes too, and not the last row above. The host was busy, most of all in the first run.

| Cores | cd358aed | After | Medians |
| --- | --- | --- | --- |
| By lanes: nodes | 2.24, 2.24, 1.89 | 2.16, 1.70, 1.74 | 0.78 |
| Agents | 2.34, 2.36, 1.98 | 1.85, 1.48, 1.52 | 0.65 |
| Outputs | 2.09, 2.10, 1.75 | 2.04, 1.68, 1.72 | 0.82, within the noise |
| By TCP: nodes | 1.93, 1.39, 1.45 | 1.49, 1.58, 1.37 | No change |
| Agents | 2.19, 1.69, 1.77 | 1.48, 1.59, 1.37 | 0.84 |
| Outputs | 2.02, 1.55, 1.59 | 1.70, 1.76, 1.55 | No change |
| Every output pulls every camera, by TCP: % released | 31, 62, 49 | 62, 75, 56 | Fails. The nodes waited for a core half of the time. |

The goals were half for agents, three quarters for outputs, and 1.8 times a bare relay for nodes. All were missed. An agent's profile is flat, and cold: after each sleep it finds little in the cache. About 11 to 16% of an output is the drill's own check.

## What failed, and what misled us

- **Skipping a pause that had gathered nothing.** Outputs woke 8% less often, and took the same CPU. It was taken out.
- **Late reports on every path.** Heavy cameras far away then lost a GOP in 4 of 12 failovers, where they had lost none. Only near paths that have lost nothing for 10 s get them, and never an output's requests.
- **The longer gather did nothing at first**, since the drill's links did not pass deadlines on to the driver.
- **It then made frames look late** to the agent's own [watch for dropped frames](bugs/the-agent-took-its-own-wait-for-a-drop.md).
- **We meant to replace Asio's polling for agents.** All of it is 5% of one.
- **One socket for all lanes** would let one call send to many. We did not build it: `sendmmsg` saves only the entry into the kernel, which is little of a packet's cost, and one buffer would serve hundreds of links.
- **A peer with long turns was taken for blocked UDP**, 79 times in one simulation. Waiting longer for a slow answer halved that. The cause was the simulator's, which put an overdue read off to the next period again and again. With that mended there were none, and the longer wait went.

## What is left

The copy for the disk is 4% of a node, and needs a new format for the ring. Receipts for each commit are most of a node's remaining small packets. Time probes are still answered on the loop, for 3% of it.
