# A spare connection

## Problem

With a delay of 250 ms and 2% loss on a LAN, one show in three to five lost a GOP, even with both holders sending. We sampled each socket's `TCP_INFO`
every 20 ms, and found links that stood at a window of one packet for 205 ms, about once in 15 s each.

As a repair begins, BBR cuts its window to what is in flight. If the lost packet was nearly the last of a burst, that is one packet. If the resend is lost
too, nothing may follow to reveal it, and Linux sends no tail probe during a repair. So the socket waits for its timer. Our earlier cure, a pulse every 15 ms,
only joined the queue behind it.

## Options

| Option | Why not, or the result |
| --- | --- |
| A short retransmission timer | Debian 12 and 13 let no program ask for one. |
| Another congestion control, or a restart | By the kernel's source, all leave the window at one packet, and none raises it without an acknowledgement. Not tried. |
| Fewer, larger bursts | It would make this rarer, and add delay where there is least to spare. Not tried. |
| A second subscription at the same store | It would not help agents, and every rule that counts holders would need an exception. |
| **A second connection under the link** | In the simulator, 5 of 40 shows lost frames before, and none after. |

## Choice

`PairedLink`. A link that sees loss on a near path opens a spare. Messages are numbered by counting, so they carry nothing more. A sender that has a queue and no progress for two round
trips and 15 ms moves to the other connection, names the number that it resumes from, and sends again what the peer's kernel has not acknowledged. The receiver drops what it has
had. It needs no acknowledgements of its own, and a clean network pays for none of it.

Both connections are sometimes stuck at once, so this makes a stall about ten times rarer, and does not abolish it. The other holder covers the rest.

## What went wrong

The first version also moved to a spare whose shortest round trip was twice the other's, since BBR starves on a path that has grown longer and a new connection does not. In the simulator
that cured a sudden 60 ms with 1% loss (0 of 16 shows lost frames; 23 of 40 do without it). But a full wire looks just the same. On separate machines, survivors of a failure then offered 1.55 Gbps
to a wire of 0.9, and 41,000 frames were withheld in place of 700 to 9,000. So that move is gone, a link with a queue on its path stays where it is, and an output asks for a spare only if its
frames have under 600 ms in hand.

Past 25 ms an idle connection takes as long to speed up as the timer takes to run out, so far links get no spare.

## Outages

After an outage TCP waits for its next timer, 200 or 600 ms after the first loss, so a frame with the outage and 120 ms to spare was lost in 39 or 40 simulated runs of 40.
A spare did not help: the link moved to it during the outage, both then waited, and both sent the same backlog afterwards.

| Option | Why not, or the result |
| --- | --- |
| Keep raising `TCP_USER_TIMEOUT`, which also bounds the timer | A process that is 40 ms late loses its connection. Not tried. |
| Connect afresh, as after a node's death | An output would be sent again all that it has in hand, and an agent would send again all that is not yet due. Not tried. |
| **While nothing is acknowledged, dial every 25 ms, and move to the first connection that opens** | 0 of 24 on a LAN, for agents and outputs, at 250 and 500 ms. On an uplink of 1.5 times the need, from 17 of 40 to 0. |

So every link of an agent or an output now keeps what is unacknowledged, and gets its token before the Welcome. Moves go only to newer connections. That lets each side tell alone that an older one is
done with, and reset it, so that it sends no repeats. Each direction moves by itself, or a stall of the credits would cost the frames their warm window.

A new connection starts cold. At 50 ms on a tight link, 25 of 40 agents and 6 of 40 outputs still lose frames (37 and 5 before), and 3 outputs at 100 ms (19 before).

The case that spares were built for may have paid for this. With a delay of 250 ms and 2% loss, 3 of 12 runs over real packets lost 10 to 27 frames, where none of five had before. The machine was busier, and we did not trace them.
Our best guess is that a link now needs a new spare after each move, and asks for one at most once a second.
