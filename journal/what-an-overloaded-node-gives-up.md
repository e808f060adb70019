# What an overloaded node gives up

## Problem

With one of three four-core nodes lost, three large shows shed cameras while their nodes averaged 2.3 to 2.7 cores, and while frames had a second in hand. The machine was shared throughout, so every real figure here is rough.

| Show | Frames shed | When |
| --- | --- | --- |
| 720 cameras | 28,669 | From 0.4 s after the loss, and in another run also 1 s into the show |
| 1,440 cameras | 147,287 | From 3 s after the loss, just after the recorders had paused for 2 s |
| 81 Gbps | 219,253 | All in the first 5 s, before any fault |

We read each thread's time and its wait for a core twice a second, beside the governor's reviews. There were three causes.

1. **New memory.** A page costs this guest 3 ms a megabyte on its first use. The heap was warmed a third ahead of its use, by four threads of the usual priority. At the start of 720 cameras they took two of the four cores, the loop waited for a core up to 48% of the time, and cameras were out within 0.5 s.
   At the loss they warmed 540 MB more, of which only about 115 were needed. The rest was the next reserve. [A node's memory](a-nodes-memory.md#ready-for-a-failover) has the cure. We infer the same for 81 Gbps, which we did not trace.
2. **Recorders that catch up.** They read the disk on twelve threads. On a node of one core those took half of it, and the loop's turns grew from 20 to over 100 ms.
3. **The governor took 60 ms for an emergency**, whatever frames had to spare, and went from backlogs straight to cameras. So both of those short spells cost a GOP or more of many cameras.

## What was chosen

**The line goes by deadline.** Links of one priority had taken turns, each of up to 6 ms. With a hundred links, a deep backlog would have cost every frame that had less than 600 ms. Now the link with the earliest frame goes first, and sends what is due within 100 ms of the next link's.

**Two backlogs, each against its own limit.** All frames wait for a long turn alike, so turns may take a quarter of what the most hurried tenth of the streams have to spare, and at most 80 ms. In the line only the patient frames wait, so it may take half of the median, and at most 500 ms.

**The agent puts off saving, and not the node.** The node only says that it is short. The agent knows its spool, marks a live frame as for outputs only, and sends it again later, to a node that has time if there is one. An agent of an earlier release never marks a frame, so its frames are always saved.
We passed over the slow disk's `SavingLine`. A store that says that it cannot save loses its cameras to the others, which would be a failover onto nodes that are nearly full themselves.

A shortage may never end, and a debt must be paid in the end. So an agent waits 20 s at most, once in each shortage, and then pays at a third of real time. Paying at real time would double what a short node takes in.

**A camera that is left out only pauses.** Its frames had been named `shed` as they arrived, which is over a second before they were due, so no camera could be back within a GOP and 1 s. Now they wait until 400 ms before.

**The room is what the node is seen to carry.** While frames wait in line, the live bytes that leave are its capacity, so no integrator is needed. It keeps the same streams unless the backlog leaves a band.

## What each change gained

`scripts/measure-shortages simulated-cpu` gives three nodes 400 Mbps each. The simulated CPU now also pays for what is written, so these figures are not comparable with [the earlier ones](overload-is-a-slope.md). Its load of 100% fits only without saving. One seed:

| Each on top of the last | Useful Mbps at 150% | Streams unbroken, and broken, of 192 | Last missing picture, after the end |
| --- | --- | --- | --- |
| The line, the limits, saving put off and the pause, with cuts by the backlog's growth | 770 | 26 and 166 | 1.4 s |
| The room is what it carries | 981 | 68 and 120 | 1.2 s |
| An output does not fetch a paused camera from a node that is leaving others out | 1,047 | 107 and 46 | 1.4 s |

The last row took fetches in a shorter run from 1,463 to 142, and frames that were simply missed from 4,627 to none. Until then the nodes passed their cameras to and fro, and each one's room swung between 30 and 95% every 2.4 s.
At loads of 125 and 200% the output is 100 and 98% of the peak, and the highest priority loses nothing.

On real processes, `scripts/measure-shortages cpu` confines three nodes to one core. It ran once for each load, with a shortage of 8 s.

| Outputs of 512 Mbps | 16 | 32 | 40 |
| --- | --- | --- | --- |
| Useful Gbps | 8.2 | 16.4 | 19.6 |
| Saved Mbps, of 512 | 513 | 326 | 0 |

With 64 outputs it gave only 12.5 Gbps, twice. A trace showed turns of 10 ms: the line let a millisecond's work through at each poll, and one machine's nearly late frames kept every link at its head, so we infer that writes were small. An overloaded node now waits until it has little on hand, and then sends 20 ms at once. We did not time that change by itself.

Then cd358aed and b733dabf ran in turn, three times each, on an idle 32-core EPYC guest. Its core carries about 29 outputs. One output has a higher priority, and the three loads ran at once on separate cores. Other work on the node lies between those builds too.

| Outputs, and load | Useful Gbps before | After | Last missing picture before, s after the end | After | Runs that withheld owed frames, before and after |
| --- | --- | --- | --- | --- | --- |
| 32, 1.1 | 10.1, 11.3, 11.1 | 14.9, 14.9, 14.9 | 2.1, 2.2, 2.4 | 1.6, 2.0, 0 | 1 and 0 |
| 43, 1.45 | 8.1, 8.6, 9.6 | 14.9, **10.1**, 15.9 | 2.9, 3.1, 2.9 | 2.1, 2.4, 1.6 | 1 and 0 |
| 69, 2.35 | 6.2, 7.2, 6.6 | 11.0, 10.8, 10.6 | 3.1, 4.4, 4.1 | 4.4, 4.4, 4.1 | 3 and 3 |

So the goal of 90% of the peak was met in two runs of three at 1.45, and missed at 2.35, with 72%. The goal of 2 s was met in four of the six lighter runs. Every frame was saved in all of them. The old build saved during the shortage, and the new one only afterwards.

The show of 81 Gbps gained nothing there: 80, 75 and 87% of its timely frames before, and 82, 78 and 87% after. That machine is too small for it, and the nodes waited for a core half of the time. Putting off saving then only made acknowledgements 11 to 17 s late, in place of 0.2.
In one of those runs the drill captured 240 frames fewer than usual, which we did not trace.

1,440 light cameras on nodes of one core released every timely frame in three runs of three, one of them with two thirds more outputs. An earlier build had withheld 2 to 63% on another guest. Saving was put off for some seconds in each, so recorders paused for 3 to 4.5 s.

## What failed

| Attempt | Result |
| --- | --- |
| Turns of up to 150 ms, since frames had the time | Agents took the node for dead 158 times in 7 s, and their lanes for blocked. Both then sent everything again. An agent now allows a node that is short 300 ms more, which left 1 to 21. |
| Letting all backlogs in as soon as the node was calm | Each agent sends three times its rate, so turns went to 366 ms and cameras went again. Agents are now let in a few at a time, by the idle time. |
| Trying to save again as soon as no backlog stood | The node went round the whole ladder every 2 s. It now waits for idle time, and twice as long after each failure. |
| Putting off saving at the first long turn | It suited the simulator: 99.8 to 100% arrived at 88 to 120 Mbps, against 78 to 100% now. But on real nodes a recorder's burst looked the same, and cost the recorders seconds. |
| Putting off all recorders at the first standing backlog, and saving after two long turns | On cloud machines whose hosts stole a core, loops that were 55 to 75% busy gave recorders half of real time, and put off saving. A recorder in step now goes on as long as saving does. Saving goes on while the node has lately had idle time, unless turns grow steeply twice in a row. |
| Holding frames only until they are due, to need less memory | Not built. A block of 512 KB holds many cameras, and is free only when its youngest frame is. |

## What is left

- Taking frames in is never put off. Where that alone nearly fills the loop, turns pass 100 ms and even the highest priority loses frames. In the simulator, 24 small cameras whose live work is about 90% of the CPU gave 65 to 97% of their frames, from build to build. Sending only one live copy would halve that work.
- A recorder's burst can still make a node of one core put off saving for a second or two, when pausing the recorder would have done.
- Saving that was put off costs the node the frame's transfer twice, and recorders then read it from the disk.
- One starved stream does not move the mean that the governor reads, so its gaps say `missed`, and not `shed`.
