# What an agent sends next

## Problem

After a cut of 60 s on a link that two copies filled to 72%, the agent dropped 4,454 frames. At 80% it was still losing live frames
minutes later. On an uplink with room for one copy, 79% of frames were lost. The agent wrote each live frame to its sockets at
once, and paced the backlog at a multiple of the show's rate, whatever the link could carry.

No pacing alone can pass. At 72%, a backlog sent twice drains at 0.39 times real time. It takes 154 s, and by then the recorder is
further behind than the history is long. Sent once, with live frames sent once too, it drains at 1.8 times.

## Choice

One sender serves live frames by deadline, then missing copies, then the backlog. A frame goes only if its socket has under
100 ms of the show unsent, or 10 ms if it is not live. Unsent bytes are the signal because holding a frame behind them costs nothing.
We did not use a window clocked by receipts: on a lossy path receipts stall behind a retransmission while TCP could still send.

| In `sim`, a cut of 60 s | Before | Now |
| --- | --- | --- |
| Link 72% full: frames never saved | 4,454 | 0 |
| Link 80% full: never saved, and timely frames withheld | 3,603 and 348 | 0 and 0 |
| Link 80% full: acknowledgement, p99 | 202 s | 61 s |

## One copy for every machine?

It would halve each agent's traffic. We forced it on, for 48 cameras of 8 Mbps and three outputs, with a node losing power every 12 s:

| | Two copies | One copy always |
| --- | --- | --- |
| Withheld, with encoders that buffer up to 1.25 s | 0 of 172,800 | 262, and a freeze of 433 ms |
| The same, up to 0.2 s | 0 | 0 |
| Out of each node | 395 Mbps | 520 Mbps |
| Messages a second at each node | 6,835 | 8,879 |
| Acknowledgement, p99 | 168 ms | 189 ms |

A frame whose only copy went to the dead node waits 250 ms or more for the agent to notice. Nodes' outbound links are also the scarce
ones in a failover. So two copies stay the rule, and one is for an uplink that has shown that it is full.

The second store confirms a relayed frame to the agent itself. Passing its word back through the first store would have needed
a second way to count disks. The relay promises nothing: after 2 s with no word, the agent sends that copy directly.

## Wrong guesses

- **"A socket that is not empty at each tick is full."** The tick is three frame periods, so it always caught the same moment of a
  burst. One copy was turned on 39 times in a run at 72%. Asking whether the same bytes are still there a tick later made it 2.
- **"Slow encoders need no rule of their own."** Behind a long backlog their new frames reached the recorder too late. Then, classed
  with missing copies, they queued behind 93 s of those after a full disk. Now only recent entries count as missing copies.
- **"Polling every 2 ms is often enough."** With real processes on a busy machine, a small show's backlog drained at about half the rate that
  `sim` gave, and the agent took its own lateness for a full uplink. The 10 ms now stretches to 80 while a socket keeps running empty. The next run
  drained at the full rate, though the machine was less busy then.
- **The simulator hid the queue.** A stream put each small write straight into its lane's queue, so nothing was ever unsent.
- **The backlog swamped disks that had just recovered.** With 5.8 Gbps on two disks that were slow for 20 s, stores stopped saving
  71 times, and acknowledgements took 42 s. A receipt now says whether the disk has room to spare, and the backlog waits for that: 3 times, and 20 s.
  (Stores also came to hold more in memory between those two runs.)

## Leaving cameras out

If live frames have waited through four spans of 250 ms, and none carried nothing, the agent keeps the cameras that fit in 90% of what
was carried. A span that carried nothing is an outage, after which all may still be in time. The others' backlog fills the rest of the link, and so
keeps measuring it: a camera returns, at a keyframe, when it fits in 80%. The backlog pauses 120 ms a second for clock probes.

## A queue on a narrow uplink

Over real packets, cameras that fitted lost frames with 375 to 640 ms to spare. Simulated runs that failed, of 40:

| Step | Slow encoders on 0.75 of the need | On 1.25 | 100 ms away, deep buffer |
| --- | --- | --- | --- |
| Before | 16 | 14 | 3 |
| A retry of two copies ends at the first sign of a queue, on the path too | 16 | 11 | 0 |
| A socket holds 50 ms, or 25 with one copy, in place of 100 | 6 | 8 | 2 |
| A show's start counts as such a try | 2 | 2 | 0 |
| Two ticks with a queue are a sign, and a frame that has waited 50 ms is sent once | 0 | 0 | 0 |

- Counting one link's queue, or the round trip at the start, put agents on one copy for a slow node's sake. Neither counts now, and the start is only half a second.
- The left-out cameras' backlog kept a real link full, with 15% loss and live frames 150 to 340 ms behind. It now waits until all links together are nearly idle.
  Doing that at all times kept a camera out for 16 s after the shortage, since the backlog then drained at little over the show's rate. So it applies only while packets are being lost.
- A camera was left out in the middle of a bundle, so frames were acknowledged in time and could not be shown. It now goes between bundles.

## Left

A queue inside the network is seen only once it backs up into the socket. With CUBIC and a deep buffer that was late: on a real 50 Mbps
path nothing was withheld, but acknowledgements took up to 0.8 s. We did not use the round trip as well, since it also grows when the nodes' own links are full, and relaying would add to that.

## By the size of the uplink

| The uplink has room for | The agent |
| --- | --- |
| Two copies | Sends both, so a node's death costs no time. |
| One copy | Sends one, which that store **relays**. A frame with under about 0.5 s in hand can miss its time if that store dies. |
| Less | Keeps as many cameras live as fit, in the order of their names. The rest wait as backlog. |

At most 50 ms of the show waits in a socket.
