# Overload is a slope

## Problem

A show of 962 cameras took 1.15 cores of a node, and lost nothing on two. On one core it released 12% of its timely frames. [The machine](a-nodes-other-cores.md#problem) was busy, and every figure here is rough.

## Why a little too little cost so much

[The earlier design](a-node-short-of-cpu.md) let a short CPU look like a full wire, and left the cure to each output. But every cure for a full wire saves bytes, and spends CPU.

- A shed camera's frames still go as headers. For a small frame that costs nearly as much as sending it, so the node stayed full with nine tenths of the show shed.
- An output in a shortage asks up to three times as often, and asks for padding.
- All outputs shed together, whatever their priority, since all their links had a queue.

## What was chosen

The node knows that it is short, so it decides. Its driver says how long ready work waits, and how long it has been idle. The node is short only while it has no idle time and a backlog stands throughout a review.
It then puts off repair, then recorders and replays, then agents' backlogs. Each keeps one turn in 16, since a reader gives up on a holder that sends nothing for 5 s.

If the backlog still grows, it leaves out streams, by the output's priority, the camera's importance and its place in the output's list. A backlog grows by the share of the work that does not fit, which gives the size of the cut.
A stream that is left out costs one range in each notice. Its frames are not on offer there, so the output turns to the other holder, and names them `shed` if that has no room either.

| One node on one core, three seeds in turn | Before | After |
| --- | --- | --- |
| 962 small cameras: timely frames released | 70, 40 and 48% | 96, 64 and 63% |
| The same: frames that switchers of priority 10 lost, of 553,000 | 3,600, 136,000 and 64,000 | 137, 56,000 and 11,000 |

The later build also has the lanes' changes, though these drills went by TCP. On the seed that had given 12%, three runs of nearly the final code gave 89, 38 and 59%. In the last two, half or more of the operators' cameras were still out 6 s after the first cuts, with a tenth of the core idle.

`scripts/measure-shortages cpu --outputs 24` confines three nodes to one core, with 32 cameras of 16 Mbps. It ran once for each build, and the core's capacity drifted too much to name a peak.

| Outputs | 24 | 30 | 48 |
| --- | --- | --- | --- |
| Useful Gbps, before | 12.3 | 15.3 | 13.0 |
| After | 12.3 | 14.4 | 18.7 |
| Streams that broke, before and after | 0 and 0 | 42 and 563 | 828 and 846 |
| Last missing picture after the end, with its GOP of 1 s, before and after | none | 2.2 and 2.0 s | 2.5 and 2.2 s |

In virtual time, with a CPU that carries 100 streams, at least 85 play unbroken for 20 s at loads of 110, 130 and 200, and all are back within a second of the load's fall.

## What failed

| Attempt | Result |
| --- | --- |
| Cutting by the length of the backlog | It went on cutting while the backlog drained: to 31% of a show of which about 70% fitted |
| Giving out idle time in proportion | A camera that returns costs little until its keyframe, so the room swung between 45 and 86% every 3 s. It now grows by the square of the idle share. |
| Hiding the queue from outputs, and refusing their padding | One run left switchers with under half their cameras. We think that they shed for their own lag, and could then prove no room. The node now says that it is short, and an output begins no shortage of its own meanwhile. |
| Leaving the wire's estimate alone | Frames waited 400 ms at a node with idle time. The estimate is now dropped while the CPU is short. |
| A cut of at most 15% for each review | Reviews are rare when turns are long, and switchers lost frames for 3 s |
| Cutting less just after a cut, and growing fast to 70% of what was too much | 68, 48 and 97% on the seeds above, and a wide show swung more. It was left out. |
| Allowing a backlog of 120 ms in place of 60 | A wide show released 46 and 40%, against 47. It was left out. |

## The first second, and a simulated CPU

Switchers still lost a GOP as a shortage began, and the gaps said `slow_output`. Real runs varied too much to study, so the simulator got the event `slow_cpu`: a node runs for 1 ms, and then stands still for what its traffic cost.
That was far worse than we had thought. A turn does all the work that has gathered, so under overload each turn is longer than the last. Priority meant nothing within a turn, and reviews came too seldom.
Agents then took nodes for stalled, and outputs fetched second copies, which added load.

Now a link may add to the sending that a node has on hand only while that is under 6 ms, or 30 ms for the highest priority. The others wait in line by precedence, with their frames in the queue that goes by deadline.
So turns stay short, and the governor reads the backlog from that line. A node also says that it is short of CPU as soon as a link has waited in line for 15 ms, or its whole process for an eighth of the reader's delay.
Three smaller faults then showed. A frame's stamp counted its wait in line as the link's, an output that had begun to blame itself went on doing so after the node had spoken, and the governor's cuts reached switchers that had no backlog.

Each node needs about 400 Mbps, in and out, for two switchers at 200 ms and ten operators. One seed, with a shortage of 8 s in 16:

| A node's CPU carries, in Mbps | 400 | 300 | 250 | 200 | 150 |
| --- | --- | --- | --- | --- | --- |
| Owed frames withheld, of 61,516, before | 412 | 15,877 | 21,365 | 31,496 | 23,419 |
| With a line that counted what the driver had sent in this turn | 1,299 | 2,650 | 4,423 | 9,081 | 11,978 |
| **With a line that counts what links are given** | 0 | 0 | 0 | 0 | 0 |
| All frames that arrived, before and after | 95 and 100% | 62 and 86% | 51 and 77% | 39 and 69% | 43 and 62% |

The first attempt failed because a lane sends later than it is given a frame. The figures from before are too bad by an unknown part: the first model reported no idle time after the shortage, so cameras came back slowly.

`scripts/measure-shortages simulated-cpu` gives 95 and 98% of the peak's useful output at loads of 1.25 and 2, and the last picture is missing 2.0 and 2.2 s after the end, with a GOP of 1 s.
Many streams of the lower priority break meanwhile, 73 of 128 at 1.25, so the choice of what to leave out is not steady.

The check from outside found that a camera which closed while it was left out never had its last frames named. The entry that ends a run had been left out too. It is now always on offer.

## What was left

[A later entry](what-an-overloaded-node-gives-up.md) puts off saving, and replaces the governor. At this point, taking frames in and saving them was never put off, and is most of the cost of the show above. So leaving streams out has little leverage there, and the cuts are deep.
To spare more, a node would have to tell agents to keep their least important cameras for later. Relays have no such governor.
