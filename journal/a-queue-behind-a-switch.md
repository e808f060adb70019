# A node's full wire, when the queue is not in its sockets

## Problem

Kestrel on tight links held in `sim` with a node cut off, and failed on separate machines. Those carry about 3 Gbps in and out together, so we scaled the show
to a quarter: 2 Mbps cameras, and node links shaped to 900 Mbps. With a node cut off for 8 s, two runs withheld 65,862 and 32,668 live frames, and in one 61,581 were `unsynced`.

A trace of the scheduler showed why. It called its wire full when bytes waited unsent in its sockets. But the shaper held 50 ms, and TCP's windows let the whole backlog out into it.
For 15 s of recorders' catching up, the wire was never empty, the sockets mostly were, and the allowance drifted to twice the wire's rate. No clock probe found a short round trip.
In `sim` the windows are small, so the same backlog stays in the sockets.

## What shows such a queue

| Signal, over a node's busy links | Calm, 77% full | Full |
| --- | --- | --- |
| Share of live traffic with bytes unsent for 30 ms | 0 | 0 to 0.6 |
| TCP's smoothed round trip, median | 20 ms, against a least of 1.2 | 50 to 57 ms, and half a second late |
| Age of the oldest byte not acknowledged, median | 0 to 4 ms | 40 to 110 ms |

We took the last. One output's narrow link does not move a median, and a queue on the node's own wire does.

## Steps

Two runs each. The first two rows have the shedding rules of 1ebe508.

| Step | Live frames withheld | Also |
| --- | --- | --- |
| A median over 20 ms means full; the allowance does not grow while the queue drains | 2,815 and 75 | None `unsynced`. But a round of credits makes a burst of 25 ms, which counted too, so recorders stood still for up to 8 s. |
| The queue must stand for 70 ms; recorders always get a fiftieth of the wire | 10,383 and 16,030 | Recorders never stood still for 2 s. What was withheld was shed by switchers, for a queue that would have drained in time. |
| Shedding by trials | 8,905 and 5,529 | Live links that had lost packets left allowance unused, and recorders took it. |
| Recorders get only their trickle while live links are behind in a common queue; a contended output waits longer before it sheds | 673 and 3,007 | |
| Lossy links get a spare connection | 40,743 and 42,483 | The full wire's own losses made every link move to its spare and send its backlog again: 1.55 Gbps offered, 40% resent. |
| No spare where the path has a queue | 0 and 0 | In one run recorders stood still for 2.5 s, so the trickle became a thirtieth. |

The explorer then found the cost of the new signal. Others' traffic on a node's link looks the same, and a yielding link's window shrank to nothing under a delay that it had not made.
So the wait that all links share is not counted against any one link's window. Only the allowance answers it, and that grows again if half a second of holding back has not helped.

## Padding

Outputs that have shed ask for padding to find room. In `sim` it had to pass the allowance, or an allowance from a shortage hid the room after it.
On the machines the same rule kept the wire full. The same show, up to ten clusters side by side:

| The highest priority's padding passes the allowance | Live frames withheld | In `sim` |
| --- | --- | --- |
| Always (fd8fece) | 29,000 to 40,000 in each of nine runs | Holds |
| Once the wire has had no queue for a second | 0, 0, 80, 1,207, 1,267 and 4,932 | Two tests fail: cameras return late |
| Whenever the last review found no queue | 0 in five runs, 54 and 289 | Holds |

We kept the last. Only two of its seven runs kept every promise. In four, recorders stood still for over 2 s (up to 3.8 where we looked) or a picture did, and one of those split 439 exposures.

## One window for the wire

The most important live links were never held back. At full size, on 8-core nodes shaped to 3.6 Gbps, a node's loss still made switchers shed. With one node gone live frames need 3.1 Gbps,
and the shaper passes about 3.55, so the backlog of 200 to 300 ms that a failover makes should drain in about a second.

A trace every 100 ms showed why it did not. Thirty-six links pushed their backlogs into the shaper together, the common wait rose to 100 or 200 ms, and up to 6% of the packets were lost.
TCP gives each link an equal share, so a switcher, which is three times as wide as an operator, fell 600 ms behind while operators had caught up. Then it shed.

Now equal links share one window of 30 ms while the wire is full, and the frame that has waited longest goes first. A window needs no estimate of the wire's rate, where holding these links to the allowance would have cost an eighth of it.
We halved the show and the links, since the machines' own network could not be trusted with more. Each run cut a node off for 8 s.

| At 4 Mbps a camera and 1.8 Gbps a node | Every promise held | Common wait while draining | Links that their outputs had begun to pace |
| --- | --- | --- | --- |
| No window | 1 of 3. One run withheld 500 frames, and recorders stood still for 2.6 s in two. | 50 to 100 ms | 4 to 10 |
| A fixed window, alternated with those | 3 of 3 | 30 to 60 ms | 0 |
| A window that opens, with a bug that doubled it at once | 5 of 5 | 40 to 80 ms | 0 to 6 |

The fixed window failed four tests in `sim`. Others' traffic on the path, or a path that grows longer, uses it up too, and the links then get a fraction of a wire that has room.
So it opens by 1% at each review in which a link waited for it, and doubles if the wire is not kept busy. No frame waits over 150 ms for it. A lone top link takes no turns: that only upset the links that it outranks.
On another set of machines, at 03b151f, four runs of five held and one withheld 179 frames as `slow_output`.
On 3,000 drawn shows 6 failed with it and 7 without, and on 200 with `--paths`, 11 and 10.

**At full size it proves nothing.** Runs that withheld nothing were 5 of 10 without a window and 3 of 14 with one; of those that were alternated, 2 of 5 and 2 of 4. In each run that withheld over 10,000 frames and that we traced,
a node's wire fell for a time to between 1.1 and 2.6 Gbps, with or without the window, and that grew more common during the hour. We put it down to the machines' hosts, but did not measure them apart from the show.
