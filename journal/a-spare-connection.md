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
