# Who gives way when something is too small

## Problem

Every shortage was a cliff. An output with 78% of the link that it needed lost 74% of its frames, and no camera played unbroken.
Sixteen replays on links that were 47% full cost switchers 16%. All of a node's links share one wire, TCP shares it evenly, and a
frame that is late spoils the rest of its GOP.

## Choice

- **A node schedules.** Little is queued on any link, so the node still chooses what goes next: live frames by deadline, and the rest
  within an allowance a little under what its wire has been seen to carry.
- **The output sheds, not the node.** Only it sees all of its links, and its own ranking. A node merely holds back outputs of lower
  priority, which then shed as if their own link were narrow. So there is one mechanism for both shortages.
- **Room is found with padding**, not with trial frames, so a failed trial never flickers.

How an output measures its link has since [changed](shedding-by-trials.md), so some rows below describe rules that are gone.

## What failed

All of these are from the simulator.

| Tried | Result | Now |
| --- | --- | --- |
| A queue is the bytes undelivered | A store starved a link behind someone else's 200 ms queue: 29% delivered | Bytes unsent |
| Capacity is what all links carried | 13 of 16 cameras shed when one node trickled | A link with room counts for what it was given |
| Replays time out a fetch after 30 ms | 51,736 frames fetched twice, and switchers lost 1.3% | A longer wait: none |
| Shed only at 400 ms of queue | Uneven links overflowed: 82% on air | Also for a lasting queue of 100 ms: 88.9% |
| The wire's rate is the mean over 300 ms | Each burst of live frames lowered the allowance. On links 84% full, nodes sent 2,234 Mbps of the 2,700 needed, and recorders fell out of the history | All links are measured together over the 25 ms in which they were queued: 2,704 Mbps |
| Outputs balance by a store's whole load | Recorders fled the fuller node, and live outputs moved onto it: 3,550 against 2,600 Mbps of live frames. Recorders stood still for 7.1 s | Live outputs see live load only: 2.6 s |
| Fetches are served in the order asked, 32 frames at a time | A recorder needs all its cameras, so it still stood for 2 to 3 s | Oldest first, and 3 at a time on a full wire: under 2 s |
| A recorder asks again wherever a link shows no queue | An idle link to a full node shows none: 35,403 frames came twice | Only where the wait is far shorter: about 9,000, with the row above |
| That holds wherever one store's wire is full | A store that lacked the frame, or trickled ones that had come from elsewhere, kept a recorder for 2 to 3.6 s beside an idle one: 20 of 160 runs of four shows | Only if the other holder's wire is full too, and a repeat is no progress: none of 400. On tight links 4,978 frames come twice, against 4,198 |
| Every wire is full, so the source keeps its turn | An output's own congested link makes them all seem full. A recorder waited up to 70 s for a source that lacked the frame | A link with no queue has no such excuse |
| The allowance falls to 80% and grows 2% in 50 ms | Recorders got 200 of 500 spare Mbps | 88%, and slower growth |
| 88%, with 200 ms queued for each replay | That queue never drained, and a live link got one share in eleven | 25 ms on a full wire |
| Probe half as often after each relapse | Cameras stayed out for up to 9.1 s after the shortage | Probe steadily, and distrust only modest or contended room: about 3 s |
| Shed nothing while TCP is speeding up | A full link is restarted often, so this hardly ended. Mending it alone gained nothing | Only for some round trips |
| Only unsent bytes are a queue | TCP filled a deep buffer with up to 1 s, where the store could not see it: 59% on air with 90% of the link | Delay on the path past 120 ms counts too, and past 200 ms it bounds what is sent: 91% |
| Always shed to 94% of what is carried | Behind a deep buffer the backlog outlasted the deadlines: 72% of the peak at 150% load | 80% until it has drained, and no padding or second copies meanwhile: 75 to 87% there, as builds vary |
| Room must last 150 ms, which is also the time between reviews | With a slightly quick clock, a camera never returned: 6 seeds of 24 | 130 ms, and a longer probe: none |

## Wrong guesses

We blamed live outputs for the frames that came twice on full wires. They had 1,492 of the 35,403.

We blamed the order of subscribing when a new output lost its first frames. That was part of it. The rest was that the store took the
output's first instant to be due already, and so dropped what had 150 ms to spare.

We expected a node with half the CPU that it uses to fail. Most of its cost is for each turn and each write, and falls as batches
grow, so it carried twice the outputs on the same share of a core.
