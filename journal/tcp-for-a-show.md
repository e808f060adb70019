# Driving TCP for a show

## Problem

On loopback a node's death froze nothing. Over real packets, with 0.1% loss and a round trip of 20 ms, a machine's cameras lost 43% of their
frames, and a switcher behind a shallow switch lost 59% with no fault at all. [Datagrams](tcp-or-datagrams.md) were the other way out. This
file is about what kernel TCP needed, on kernels that have no short retransmission timer.

All figures are timely frames withheld over real packets, in one or two runs each on a busy machine, so trust only large steps. "Far failover" is
16 cameras to an output 80 ms away with 2% loss, while a node goes dark. "Hard" is 8 cameras at 100 ms and 10%, and "capped" is 100 ms and 5% on a link
with 1.6 times what they need, both with a node dark too.

## Steps

| Step | Far failover, of 46,080 | Hard, of 19,200 | Capped, of 19,200 |
| --- | --- | --- | --- |
| CUBIC, frames sent 750 ms ahead | 28,790 | | |
| BBR, 8 MB windows, no short timer | 3,622 | 4,404 | |
| Send each frame as soon as a store has it | 361 | 665 | |
| Add shedding, which took slow links for small ones | 2,401 | 3,391 | |
| Pulses on lossy links; silence as the kernel sees it; padding for idle far links | 0, 232 | 977, 606 | 1,571, 783 |
| Shed nothing in slow start; connect while the clock is still being set | 98, 237 | 0, 172 | 2,524, 4,163 |
| Restart BBR every 9 s on far links too; a ceiling on pacing; redial after 300 ms | 0, 0 | 46, 0 | 42, 250 |

**Time in hand was the largest lever.** Frames sat at a store for half a second while the output had only 750 ms to get them. Credit now reaches a second into
the future, so a lost request holds nothing up, and a store batches a frame for at most an eighth of its time to spare. It costs an output 0.6 s more of frames in memory.

**BBR's pause.** Every run that failed after its first second failed at 10 to 11 s. BBR then drops to four packets to measure the round trip, and with loss it takes
0.8 s to get there and back. Switching a socket to Reno and back begins BBR afresh, which postpones that. We first exempted far links, guessing that a restart would cost
them more than the pause. It was the other way round. The same restart lets a link take a dead node's share at twice the rate each round trip, where BBR would add a quarter every eight.

**Restarts on a LAN did harm.** Behind 1 ms of buffer they withheld 8,734 of 58,800 frames, against none without. Under 3 ms, BBR speeds up soon enough by itself.

**A full link.** BBR lost 40 to 50% of its packets for seconds on the capped link, and at that rate some packet always needs eight repairs. Past 18% we cap the socket's
pacing just above what it delivered, and raise the cap by a quarter every two round trips.

**False silence.** A stream that waits for a lost packet gives its reader nothing, and we took 100 ms of that for a dead node. All cameras then moved, the link went cold, and they
moved back. The kernel knows when the last packet came, in order or not, so we ask it. A store on a lossy link also says something every 15 ms, so that TCP finds
a loss from the packets after it and not from a timeout.

**Both holders.** Where noticing, asking and being answered would take longer than a frame has, both holders send everything. Our first rule did so at 80 ms and 2%,
and on the capped link it made the shortage that then cost frames. It now waits for two calm seconds, adds cameras over three, and stops for five minutes at the first sign of a full link.

## What failed

| Attempt | Result |
| --- | --- |
| A large receive window before connecting, against slow cold starts | No change. The window was never the limit: each new recovery costs BBR a round of growth, so it takes nine round trips to reach 200 packets. |
| Counting bytes in flight as a link's queue | A store starved a link that sat behind someone else's 200 ms queue: 29% delivered, in the simulator. Only unsent bytes count now. |
| CUBIC until a near link loses packets (dab0f7b, c47a926) | In the simulator, 1.4 Gbps through a sudden extra 100 ms went from 33% delivered to 99.9%. But a switcher lost frames while previews were shed, and thirty nodes in a cloud withheld 78. Neither was traced. It may yet be the better choice. |

## A count that drifted

We took the bytes in flight from the kernel's totals of sent, resent and acknowledged. But the kernel counts a packet as sent when the machine's own queue drops it, and does not
count its second try as a resend. Behind a local rate limit the figure therefore grew for ever, and once the scheduler waited for it to fall, links stopped for good: 15 of 16 recorders in
the check from outside. Neither the simulator nor a cable that drops packets elsewhere shows this. The count of packets in flight now bounds it.

## Cost

Timed in turn with the build before these changes, on loopback, three runs each: nodes went from 0.86, 0.83 and 0.79 cores to 0.86, 0.91 and 0.94, and outputs from 0.95 to 0.98 to
1.07 to 1.16. With TLS nodes stayed at about 2.0. We did not find which change costs what.

[Far and lossy at once](far-and-lossy.md) takes this further, and corrects what "False silence" says of the kernel.
