# What separate machines showed that loopback and the simulator did not

All runs used 4-core cloud machines about 1 ms apart, with TLS, on an overlay network that loses a few packets in a
thousand under load. The machines differed from set to set: the Kestrel show cost its nodes 1.6, 1.9 and 2.5 cores on
three of them. Most rows below are one run, so trust only large differences.

## The lead was too short

Kestrel held with no fault. With a node away, single switchers starved for up to 7 s. Each had to move some 190 Mbps to
a link that had been carrying half of that, within a lead of 250 ms. Four pauses of a node in 44 s:

| | Timely frames withheld |
| --- | --- |
| Lead 250 ms, BBR (the machines' default) | 1,390 |
| The same with CUBIC | 126 |
| BBR, and retransmission after 24 ms in place of 200 | 11,721 |
| That, and a lead of 600 ms | 0 |

The first guess, the retransmission timeout, was not the cause. It stays because a frame that arrives 120 ms before it
is due has no other protection. The longer lead costs a switcher 20 MB. With it, the 125 s run through four real faults
went from 65,730 frames withheld to none.

## BBR

`ss` showed BBR pacing a 384 Mbps link at about 560 Mbps, where CUBIC allowed 1,300 to 1,850. At ten times, on one set of
machines, BBR withheld 41,588 frames and CUBIC 236, and the nodes used 10% less CPU. Links now ask for CUBIC.

## CPU grew with links

A node at ten times has about 750 links, and every output renewed its credit on each 20 times a second. Above five
nodes it now does so a third as often.

| Node CPU per camera, over Kestrel's on the same machines | Three times | Ten times |
| --- | --- | --- |
| Credit every 50 ms | | 1.39 |
| Every 150 ms | 1.05 | 1.21 |

The target is 1.25. The 1.21 flatters: that run delivered only 94% of its frames, because of the next fault. At 2 Mbps,
where bytes count for less, the ratio was 1.36.

## Handshakes that never finished

Some outputs got nothing from some nodes for a whole show, and everything the moment that capture ended. Those nodes
had hundreds of connections in CLOSE-WAIT. A node gave handshakes 0.5 ms of each turn, oldest first, and a handshake
needs two turns in that queue. Once the wait passed a second, each client gave up at 2 s and queued again.

Giving handshakes a quarter of the loop's time did not cure it: at 2 Mbps, 111,267 frames were still withheld and most
recorders stood still. Serving the newest first did: 10,832, all in the first 4 s, and every recorder complete. Those 4 s
remain, when 420 outputs open 11,000 TLS links within one second of the first frame.

## Two hops to the time

Above five nodes an agent asks any node for the time, and its bound includes that node's. Under load on these machines
that passed 2 ms now and then: 185 exposures split and 96 frames `unsynced` in the best run. Sending agents to the
conductor above 2.5 ms of width (commit e7dfe5f) left no frame `unsynced` on the next set of machines. On a slower set
the conductor was then answering 20,000 probes a second, and was one of the nodes that could admit nobody. It was taken
out again. [The causes](two-hops-in-a-cloud.md) were found later.

## Overload is a cliff

On the slower set, ten times at the full rate delivered 62% of its frames in one run and 12% in another. Agents resend
to a third store and outputs fetch second copies just when there is no room for either. No frame was misaligned,
altered or repeated.
